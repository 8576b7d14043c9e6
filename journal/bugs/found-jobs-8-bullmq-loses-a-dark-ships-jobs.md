# found/jobs-8: BullMQ loses the jobs that a dark ship adds

**Open. No fix is known that keeps the ship writable.** A model tester added 20 jobs at a dark ship and 20 at a depot. After the merge 20 ran twice, and 20 never.

**Cause.** BullMQ's script takes `INCR queue:id`, writes the hash `queue:<that number>`, and pushes the number. Both sides count from the same value.

**Why the ship cannot avoid it.** Start with the counter at 0, and cut the link.

1. Only the ship adds a job. Its `INCR` is the only one, so it must give 1.
2. The depot adds one too. The ship has seen just what it saw in the first history, so it gives 1. By the same argument, so does the depot.

Both producers have then been told that their job is number 1, and `queue:1` can show only one of them. The other's fields are in `MESH CONFLICTS`.

| option | why not |
| --- | --- |
| Refuse `INCR` in the dark | A dark cell must take writes. |
| Have `INCR` give each cell numbers of its own | It would no longer be the count, which rate limits and tallies read. |
| Renumber at the merge | The store cannot tell which bytes of other keys are that number, and the producer has it already. |
| Run the ship's scripts again at the merge | Their replies would differ from those already given. |
| Undo a script that names a key by its `INCR`'s reply, and run it again with a random number | The reply would be false: it is neither the count nor what `GET` then gives. A script that also compares it with a limit would go wrong in silence. |
| Make that reply true, by adding a random amount | The counter would no longer be the sum of its increments. |
| Refuse only such a script, where the cell decides by itself | It is truthful, but a dark ship could then add no job, also when no other cell adds any. A dark cell must take writes to what it holds. |
| Send such a script to the leader while the ship is linked | It ends only the collisions within a window of sync. Those in the dark are the ones that were found, and a held write would wait for a link. |
| Keep both hashes, and show the loser under a new number | The queue has the old number twice, and only the library knows what that element means. |

These were weighed on paper, the last five after 0.7.0, and none was built. The two histories leave only a false reply or a refusal.

**What works.** A `jobId` of the producer's own, as `docs/libraries.md` says.

**Tests.** `tests/clients/test_bullmq.py` has that recipe, and its `test_each_job_that_bullmq_numbers_runs_once` is expected to fail.

**A second model's verdict.** The histories hold, since the interface judges `INCR`'s reply on what its cell has seen. A linked ship that holds the queue also decides by itself, so by that rule its ids can collide too, within a window of sync.
