# Undelete and import dropped pending entries beside a worker

**Found by** a model tester, on real cells.

**How it showed.** 3,002 of 11,000 pending entries were neither pending nor given again, and the tool reported success.

**Cause.** The group was written before its pending rows, which were skipped once it had been read.

**Fix.** An undelete writes births last. An import sends a group and its records in one command, so all of a group's pending rows must fit one request.

**Test.** `revival::a_group_shows_only_with_all_that_is_pending_in_it` in `types`, and `a_worker_beside_an_import_misses_no_pending_entry` in `transfer`.
