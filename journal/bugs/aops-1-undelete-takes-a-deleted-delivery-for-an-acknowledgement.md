# After `undelete`, unacknowledged entries passed for done

**Found by** a model tester, on real cells. 0.6.0 did not have it.

**How it showed.** A worker read three entries after the backup. A ship heard of that, went dark and read a fourth. After `DEL`, `undelete` and the ship's return, the three were neither pending nor new.

**Cause.** The deletion removed their deliveries, which is all that `XACK` does, and the ship's progress had them as given.

**Fix.** Each version of a progress notes what was pending before it, in up to three spans of ids. A birth names each undelete. A side that has missed one gives back the entries in its spans of which it has no delivery.

**Rejected.** A trace that the deletion leaves would be exact. But every way of deleting would have to write it, and it could be collected before the undelete.

**Cost.** A group's read looks into the index up to nine times more, and writes 2 bytes more, and up to 32 for each span. A dark `XACK` of an entry within those spans is undone, like a dark cell's other removals, and the entry comes again.

**Tests.** `random_revivals::a_job_that_nobody_has_acknowledged_is_pending_or_comes_again` and `revival_edges::jobs_that_a_dark_worker_has_finished_…` in `types`.
