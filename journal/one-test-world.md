# One simulated world for all tests

## The problem

Five test suites each ran their own cluster in one process: the simulator, the scenarios, and the tests of `mesh`, `sync` and
`session`. Each opened replicas, polled state machines and carried messages in its own way, and four kept their own record of writes.
A change to a driver's contract had to be made five times, and the copies had drifted:

- The mesh's links moved knowledge without data.
- The sessions' and the links' worlds polled homes and reading ahead at every tick, so they could not show a missed wake-up.

## What we chose

The simulator's `World` became a library with three timings: by chance (seeds), on ticks, and by hand. A suite leaves out the
parts that it does not test by holding their tasks. The same means gives a stuck disk, a clogged cell, a slow home and a starved
reader, which had been four mechanisms.

| option | why not |
| --- | --- |
| Write every test as a script of the simulator | Most assert bytes, times or replies in the middle of a run, which the script language cannot say. |
| Run every part in every test | The session tests need data that does *not* move, and the link tests need spans that no map would give. |
| Rewrite the tests for the new world's own names | Nobody could have seen from the diff that they were as strict. Each suite keeps its words, as a layer over the world. |

So the line count did not fall: the four suites lost 390 lines, and the simulator gained 470. What went is the second to
fifth copy of how a cell is driven.

## How we knew that nothing was lost

- The traces of seeds 0 to 199 were the same, byte for byte, before and after the simulator became a library.
- No limit in any test changed.
- Old and new binaries ran under each planted bug. No test that both have failed only in the old one. For the scenarios the counts
  were equal (61, 65, 55 and 3 scripts for four bugs), and so they were for the mesh and the links. The slowest seeded tests and
  those of reading ahead were left out of this comparison.

One test did not survive the move, and was wrong. `a_block_that_matches_falsely…` added 1 to one byte of many blocks, and waited for
a false match "one in 65,536". The hash is linear, so that change matches in all blocks or in none, and only the seed decides. The
seed comes from the clock, and the old world happened to reach a lucky one. The test now makes random changes.

## Two slow tests

**The drop before a handover** took 233 to 270 s of its 300. The planted bug loses a write only if the map's change and the drop
outrun the sync of that write, and on loopback the sync nearly always wins. The `removal` round puts a minute's backlog in front
of it. On 2 cores, six runs of six then showed 611 to 1,215 lost writes in the first round, in 45 to 92 s. Without the bug the round passed.

An hour of changes later the same round stalled on 2 cores, with the bug or without it: the sweep to a joining home never ended. So the
test now also fails when a drain does not finish. We left its load as it is, since that fault was the product's.
Once sweeps kept their journal leaves open and sampled a backlog only once, three runs of three passed on 2 cores, in 38 to 50 s.

**`reads_ahead_show_just_what_was_fetched`** took 11.5 CPU-minutes. Its STRICT bound is 50 ms, so a cell works out its goals 200 times a
second instead of twice. Every fetched key cuts knowledge into more stretches. In the seeds with one frame in flight that lasts for 6
simulated seconds, at several milliseconds a poll, and these few seeds take most of the time.

| tried | result |
| --- | --- |
| Poll reading ahead only when it asks, as the server does | Kept. Alone it gave little: 482 s against 534 s on 2 cores, beside other tests. |
| Knowledge in shared blocks, made for other reasons | With it the test takes 5.0 CPU-minutes, and 51 s on 8 cores of a loaded machine. |
| Give each seed a job of its own, not a fixed share of a thread | Kept. It shortens the wait, not the CPU time. |
| Copy knowledge instead of rebuilding it in `join`, `over` and `lacked` | 49 s against 50 s for 8 seeds. Dropped. |
| A longer bound, or fewer turns while the links catch up | Not done: it would reach fewer orders of events. |

## The real world

Tests in Rust have one launcher and one relay, in the harness. Scripts in Python have one launcher, in `examples`. These stay apart:

- `cellmesh up` is the product: it keeps its folders, and stops cells cleanly.
- The Python launcher shows users plain `provision` and `serve`, and needs only the program.
- `scripts/packets.py` loses real packets, which a TCP relay cannot, and needs root, which the harness must not.
- `tests/clients/relay.py` drops only the replies to a stock client, and caps one link, for tests that are in Python.
