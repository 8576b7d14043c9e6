# Leads that nobody has followed

**Open.** Model testers saw each once or twice. None has a test.

- `MESH ONCE … BRPOP` over two tags got `CROSSSLOT` while depots were killed. It did not repeat in 7,240 jobs with kills and moves.
- After a core went back by its backups and was upgraded again, the return of a ship that had the finish listed all three depots as `restored` anew, after their `MESH ACCEPTLOSS`. A second script did not repeat it.

## Lost jobs

To trace these, 200 Celery chords of three parts and 200 RQ jobs were queued at three depots. Workers at two of them ran these over 40 ms round trips, while the leader was paused six times for 3.2 to 4.8 s and killed twice.
Each row is one run. There was no ship, and no BullMQ.

| program | RQ jobs `queued` in no queue | parts that never ran, and were not in `unacked` | chords that never ran though all their parts had |
| --- | --- | --- | --- |
| 0.7.0 | 2 | 5 | 5 |
| with [returns](../returning-popped-elements.md) | 0 | 0 | 4 |
| the same, with no fault | 0 | 0 | 0 |

| lead | verdict |
| --- | --- |
| An RQ worker's connection was closed when another depot was killed, and its job stayed `queued`. | [deciding-11](deciding-11-plain-pops-that-lose-their-answers.md): a lost `BLPOP` closed its connection. The same outcome came on 0.7.0, and not with returns. |
| With kills and pauses, 2 of 321 chords never finished, each for want of one part. | Most likely the same, by the second column. If that part had run, it is the next case. |
| A chord whose parts have all run never finishes. | [chords-1](chords-1-an-uncertain-join.md). |
| In that run of 321 chords, 2 tasks ran twice. | Not traced. No task ran twice here. |
| A Celery client at a ship never heard of a chord that had run. | Not traced. A lost message would explain it, such as [P74](P74-messages-go-with-their-client.md) or [causes-2](causes-2-messages-after-many-writes.md). |
| Behind a backlog, one or two of BullMQ's delayed jobs ran twice. | Not traced. [cclients-7](found-cclients-7-a-finished-job-is-marked-failed.md) fits: a refused script leaves a finished job to be retried or found stalled. |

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
the evened counts of [known-27](known-27-a-resting-scan-misses-keys.md),
the `BEHIND` of [dcore-3](found-dcore-3-a-far-leaders-return-loses-popped-jobs.md), the scripts of [P74](P74-messages-go-with-their-client.md), the `OOM` of `DEL` in [vtools-6](vtools-6-damage-costs-a-whole-key.md),
the multiplied entries of [guards-8](guards-8-floods-on-two-lanes.md) and the full size of [storm-2](storm-2-words-are-late-in-a-large-merge.md) have none.
