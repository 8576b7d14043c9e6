# rolling-1: `NOREPLICA` around a clean restart

**Found by** the check of the promises ([check-19](check-19-the-check-of-0.6.0.md)), and by rolling restarts of four depots with two copies and ships at a round trip of 600 ms.

**How it showed.** A cell refused keys of running homes in the first seconds after its own start. A ship refused them when a depot stopped just after the one before it had come back.

**Cause.** A link counted as out of reach once 1 s and five round trips had passed since it was first wanted.

- A cell that has just started knows no round trip, so it waited 1 s. A ship's dial takes about 2 s.
- The time was never renewed. A ship whose dials to the first depot had failed paused for up to 1.5 s, took the second for the last home, and let it go at once.

**Fix.** A request that has no other replica waits for a first dial for up to 3 s, unless its cell has long had no link at all.
When a home says that it stops, every missing link is dialed at once, and that home serves until those dials have had their time. A depot whose link has ended without a stop waits 1 s for the next, since after a pause it finds all its links closed. Checks, fences and the choice of a leader do not wait any longer, since the cell may be dead.

**Tests.** `clean_restarts::a_cell_that_has_just_started_…`, `…::a_depot_whose_links_…` and `…::a_home_that_stops_serves_until_the_one_…` in `sessions` fail without the fix.

**Cost.** In those moments a truthful `NOREPLICA` comes after up to 2.6 s. A last home's stop takes up to 1 s and five round trips longer.

**Not a bug.** Pipelines over two tags were reported to get `NOREPLICA` with two copies and one depot stopped. redis-py sends a pipeline as `MULTI` by default, and that needs a running home of all its keys.
`clean_restarts::only_a_transaction_over_two_tags_needs_their_common_home` shows that a plain pipeline is served. The first record is gone, so this is inferred.
