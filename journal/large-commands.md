# A command that does not fit in memory is undone and refused

## Problem

With `--memory 256MiB`, `COPY` of a set of 500,000 took a cell to 345 MiB, and `DEL` of 500,000 counters to 435 MiB. An `MGET` could
gather 256 MiB. A write is one log entry, and each member of it is in the cache, the log's block, history, the store's batch and the
journals at once: 500 to 750 bytes.

A second fault had the same root. A cell refused a frame over max(`--memory`, 272 MiB), so a saved value could miss a replica for good.

## Options

| option | verdict |
| --- | --- |
| Run a large write as many small ones, with its key held | No refusal, but a crash leaves half a `DEL` or `COPY`. That trades an overrun for a wrong answer. |
| Keep the change encoded, and apply it in steps | About 400 bytes a member in place of 600. It moves the limit, and the store must then trail the log inside one entry. |
| Have each command foresee its size | `SET` over a hash, `EXPIRE` in the past and a transaction all delete, from code that cannot fail. |
| Count as the command runs, and undo it | Chosen. It covers every command, also those not yet written. |

An open key keeps the versions that it replaces, which only delays their drop. The command is stopped by unwinding its stack. Letting it
run on against a key that ignores writes was the other way, but a loop such as "pop until empty" would then never end.

The largest single thing that a command holds is not counted, so one value can always be read and written, on any cell.

An expired key has no client to refuse. What it holds is hidden already, so the keeper deletes its counters 4,096 at a time.

## Large values

A receiver now takes any frame that a log entry can hold. The old limit kept no hostile peer out, since smaller frames can grow one
document without end. Writers are held to 512 MiB a value. Concurrent edits can merge to more, and such a value can still shrink.

## Wrong guesses

- Evicting as much as a command takes did not keep the resident size down: 286 to 296 MiB. The allocator keeps freed pages for a second, and
  a command's thread cannot use those of other threads. Near the budget, pages now go back as they are freed: 223 to 238 MiB.
- The first undo kept every deleted value, so `DEL` of 600 keys of 1 MB took 647 MiB. A key that was read from the store for this
  command alone is now restored by forgetting it.

## Result

With 1 GiB, `COPY` of a million members peaks at 897 MiB and `DEL` of a million counters at 972 MiB. The price is that `DEL` of
more counters than that is refused.
