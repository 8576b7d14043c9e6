# Leads that nobody has followed

**Open.** Model testers saw each once or twice. None has a test.

- `MESH ONCE … BRPOP` over two tags got `CROSSSLOT` while depots were killed. It did not repeat in 7,240 jobs with kills and moves.
- Behind a backlog, one or two of BullMQ's delayed jobs ran twice. In later runs only those that BullMQ reported as stalled did.
- An RQ worker's connection was closed when another depot was killed, and its job stayed `queued` and did not run.
- A Celery client at a ship never heard of a chord that had run, near a clean restart and a pause of a depot. Ten more clean restarts did not show it.
- In a run with kills and pauses of up to 5 s, 2 of 321 Celery chords from a ship never finished, each for want of one part, and 2 tasks ran twice.
- After a core went back by its backups and was upgraded again, the return of a ship that had the finish listed all three depots as `restored` anew, after their `MESH ACCEPTLOSS`. A second script did not repeat it.

## Listed bugs with no marked test

Each file says what was tried, if anything was.

| bug | why |
| --- | --- |
| [trims](trims-a-trim-keeps-more-than-a-lone-cell.md) | It was seen once, and is not traced. |
| [faults-3](faults-3-a-move-that-did-not-end.md) | It was seen once, and has not repeated. |
| [deciding-12](deciding-12-two-finds-of-a-stress.md), the false report | The same. |
| [faults-5](faults-5-the-suite-on-a-crowded-machine.md) | Its timeouts have not repeated, its late replies are not traced, and the simulated case of its early refusals passes. |
| [cops-1](cops-1-an-old-ship-brings-the-finish.md), with an old depot | It is known only from the code. Simulated cells are all of one release and run no Raft, so it takes real cells. No such test was written. |
| [cclients-2](found-cclients-2-a-ships-dependent-job-never-runs.md), the delay at depots | No test was written. |

Two have only a test of real cells that `may_fail`, which passes either way: the late values at 400 kbit/s of [merges-6](merges-6-forwarded-reads-collapse.md), whose slowed link has a marked test,
and the copy by `rsync --inplace` of [tvalues-4](tvalues-4-a-restore-by-rsync.md).

Some rows have a marked test for only a part: the overload of [memory-1](memory-1-what-passes-the-budget.md), some waits of [held-1](held-1-writes-to-held-keys-wait-for-links.md), the late replies of [overload-3](overload-3-late-refusals.md),
the evened counts of [known-27](known-27-a-resting-scan-misses-keys.md), the backlog and dead home of [deciding-11](deciding-11-plain-pops-that-lose-their-answers.md),
the `BEHIND` of [dcore-3](found-dcore-3-a-far-leaders-return-loses-popped-jobs.md), the scripts of [P74](P74-messages-go-with-their-client.md), the `OOM` of `DEL` in [vtools-6](vtools-6-damage-costs-a-whole-key.md),
the multiplied entries of [guards-8](guards-8-floods-on-two-lanes.md) and the full size of [storm-2](storm-2-words-are-late-in-a-large-merge.md) have none.
