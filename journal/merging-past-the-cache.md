# Merging a backlog past the cache

**Problem.** Every merged key became a decoded cache entry. One thread then found each again, encoded it, and found it once more to evict it, with none of it in the processor's cache.
That took 2.4 µs a key, so no home could merge more than about 400,000 keys a second, however many cores it had. And a piece held up to 256 locks for all of its merge.

**Decision.** A sweep's keys that are small and not cached are [spliced](splicing-rows.md) into their rows at once, with no key locked. Their rows are kept as one *bundle* for each piece, until the epoch's batch takes it as it is.
The piece then locks its keys only to check that none was cached or stored meanwhile, and to log itself. If one was, the piece goes through the cache. A command that opens such a key takes it from its bundle.

| option | result |
| --- | --- |
| Write the rows straight to RocksDB | It tripled the rate in a trial, but the store would no longer stand for one place in the log. Snapshots would have rows that their knowledge lacks, and the journals would miss them. |
| Sorted files that are ingested, and no log | Leaving merges out of the log saved two thirds of the disk's bytes in a trial, but no processor time. A client's write that builds on such a merge could then be logged before it, so a crash would need a second kind of recovery. Only [large payloads](stowing-payloads.md) go so. |
| Bundles (chosen) | The log, the epochs, the journals and recovery are as they were. |

Large keys, and the windows of a live link, still go through the cache. Their keys are likely to be used or changed again.

**Gain by itself.** One run each of a ship's return to three homes on five shared cores, with `--memory 256MiB`.

| backlog | µs an item at a home | of that, the one thread that writes back | clients' p99 |
| --- | --- | --- | --- |
| a million new counters | 10.8 → 7.7 | 2.4 → 0.8 | 21 → 15 ms |
| the relief mix | 19.5 → 15.9 | 3.0 → 1.5 | 24 → 15 ms |

**Tests.** The simulator, the model of `replica` and the random faults of links all bundle from one key on. `threads::a_merge_past_the_cache_hides_no_write_that_is_made_beside_it` has the race.

## What then held a backlog back

While clients write, a backlog yields to them whenever the log is *crowded*. That began at 128 KiB of unpublished log in a small cell, which one batch exceeds. So a cell merged one batch for each commit and publication.
What delays a client is the size of its own commit, so a backlog now yields at 768 KiB of that, or at half of the limit on what is unpublished, which is doubled. A merge that finds the disk behind tries again in 2 ms instead of 50.

In one pair of runs on a busy machine, a return of documents to three homes went from 124 to 175 MB/s. Rates there varied twofold from run to run, so that size is uncertain.
