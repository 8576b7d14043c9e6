# aclients-5: a listed id comes before its job

**Found by** a model tester.

**How it showed.** RQ lost 126 to 356 of 600 jobs that a ship had scheduled behind a backlog. BullMQ lost delayed jobs likewise.

**Cause.** A scheduler lists the due ids of a sorted set, and removes those that have no job. The set crossed first, and only a pop made reads wait.

**Fix.** A replica notes the members that it shows of a collection that is ahead of its hash tag. A read of a missing key that one of them names fetches that key first. Making the whole tag wait would have stalled every reader of a ranked list.

**What is left.** The read gets `BEHIND` if the link is too slow. In the tester's script 373 of 600 jobs had not run at its end, probably since that error ends RQ's scheduler. All 373 were still in its registry.
Only the replica that listed knows the members. It forgot all but the last 4,096 to 8,192, and now keeps a digest of the last word of 100,000 more. Only beyond those does it keep their writes for whole tags.

Going to whole tags at once was tried first. One listing of a large set then made every read of a missing key in its tag wait for the backlog, in its first minute too. Both runs of `make faults` failed for that in their round of `long-backlog`,
and a log showed that each refused key had waited there.
A read whose backlog is out of reach is not refused: a read must answer at once without what lies beyond a link that is down, and a ranked list would have its members' missing keys refused for days. A job that is out of reach is [causes-1](causes-1-jobs-that-a-pop-does-not-wait-for.md).

**Test.** `the_job_of_a_listed_id_is_fetched_…` in `sessions/causes.rs`.

**Expected to fail.** `slow_links::a_scheduler_can_read_the_job_of_each_id_that_it_has_listed` in `sessions`.
