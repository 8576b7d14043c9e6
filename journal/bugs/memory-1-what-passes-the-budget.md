# memory-1: large values, replies, scripts and queries passed `--memory`

**Fixed for what clients ask, for links and for a start. Found by** the list of promises (X76). [The manual](../../docs/storage.md#memory) lists what is left.

**Showed as** these peaks of a depot with 256 MiB and two threads, in one run each on a busy machine. The later build has about 20 MiB more code.

| MiB | before | after |
| --- | --- | --- |
| one `SET` of 64 MiB | 319 | 65, refused |
| `APPEND`s up to 80 MiB | 524 | 171, refused beyond 16 |
| six clients set 14 MiB each | 519 | 237 |
| 24 clients get 14 MiB each | 450 | 219, some refused |
| 16 clients get 21 values of 1 MiB each | 283 | 210, some refused |
| four scripts with replies of up to 100 MB | 537 | 132, refused beyond 26 |
| four queries of up to 60 MB | 697 | 228, refused beyond 26 |
| two requests with 2 million keys | 1,702 | 67, refused |

**Cause.** Each use had a ceiling of its own, whatever the budget. A command's largest value was never charged, so that a small replica could always read it.

**Fix.** All of them borrow from one room (`replica/src/loan.rs`), and wait while other work or ready replies hold it. Nothing waits for a request, since two would wait for each other.
A script borrows as it grows, and is tried again if it leaps. No value may outgrow its key's smallest replica, which [shortcuts-3](shortcuts-3-stranded-keys-overrun-memory.md) made known.

**Wrong turns.** Holding ready replies to the room too closed connections whose reads had just been let in. And while reads borrowed only for their replies, the 24 clients still took 320 MiB.
A table of the keys that waited did not help, since the disk's threads loaded them anyway. Both now borrow by the size in the key's head row.
A script that waited woke its own home by being undone, and ran in a loop. A home now rests for as long as such a try took.

**Cost.** Small cells take smaller values, requests, scripts and queries, and a small holder lowers the limit on values in its ranges. With the default memory, a document ends at 128 MiB instead of 512.

**Links.** A depot unpacked the next large value while the last was still on its way to the store, and each link kept the value that it sent in memory until that had crossed.
Now a link borrows before it reads or unpacks one (`sync/src/borrower.rs`), and what leaves waits in a file once the links' share is used. After 3 s a link goes ahead of clients, who could otherwise starve it.
Making links take turns for the whole crossing was rejected: one slow ship would hold up all others. They do so only on a disk that is short of room.

| MiB, with values of 33 MiB | before | after |
| --- | --- | --- |
| six ships bring two each | 297 | 221 |
| eight ships are sent two each | 471 | 159 |

**A start on a full disk** kept all that it replayed. It now writes back once the room is used, and stops with an error if the disk refuses that.

**Left.** Fills do not borrow. They have a fixed part of the budget, and leave rows of over 4 MiB to frames. A command on several keys, or on a collection of many rows, loads a value before it borrows for it.
Overload on a small budget was not worked on, but for [its spare threads](check-19a-spare-threads-fill-the-memory.md).

**Test.** `memory::` of the cells and of the sessions, the replica's `loans::`, and the links' `oversize::a_large_value_waits_…` and `oversize::values_beyond_the_senders_memory_…`.

**Expected to fail.** The links' `oversize::a_value_that_was_written_before_a_small_cell_held_it_…`. Overload and restarts pass the budget only in resident memory, which simulated time does not have.
