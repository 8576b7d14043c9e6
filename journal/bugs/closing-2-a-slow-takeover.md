# closing-2: a cluster client's read is refused while a leader takes over

**Found by** `test_homes_die_and_come_back` in the clients' tests. The fix of [sess-8](sess-8-a-bulk-load-lapses-the-lease.md) caused it.

**How it showed.** After most deaths of a home, some orders ended in `BEHIND this key's leader has not taken over yet`.

**Cause.** A home that has just started cannot know whether its last run consented to a lease of 4 s, so it let nobody take over from a silent leader for that long. The test kills each home just after the last one has come back, and a request waits only 2.6 s.

**Fix.** A leader gives up its leases when a link to one of their homes comes up, and greets that home only then. So the 4 s now hold only against a leader that the new run has not heard.

Answering `MOVED` to the same cell when the wait runs out was considered and dropped: the resent part of a long pipeline could run after the rest.

**Tests.** In the `sessions` tests, `leaders::a_leader_that_dies_just_after_another_homes_start_is_replaced_within_a_requests_wait`, and `a_long_lease_that_restarted_homes_have_forgotten_ends_before_the_next_leader_begins` for what must stay.

**Cost.** A takeover's answer names the cells heard, within 4 s of a start. A takeover still outlasts a request's wait where a long lease may really be running: after slow answers, with two homes, or if a home starts while another is down.
