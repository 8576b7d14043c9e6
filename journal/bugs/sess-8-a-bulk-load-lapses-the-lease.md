# sess-8: a bulk load on thin links between depots makes leaders refuse cluster clients

Found by testing sessions. The fix of [sessions-3](sessions-3-an-old-leader-answers.md) caused it.

**How it showed.** With 1 Mbit/s between depots and one client loading in bulk, a `GET` on a cluster port got `BEHIND` for over half of the time.

**Cause.** The link's queue held about a second, and a lease or a takeover needed its answers within 1 s of the question.

**Fix.** A leader asks for a term of three times its slowest round of the last 10 s, from 1 s to 4 s. A home that consents to more than 1 s counts as naming the next leader only that much later.
A home that has just started assumes that it consented to the longest. A lease of 4 s for all was rejected, since every failover would then outlast a request's wait.

**Tests.** In the `sessions` tests, `leaders::a_leader_whose_homes_answer_slowly_keeps_its_lease` and `leaders::a_long_lease_ends_before_the_next_leader_begins`.

**Cost.** A failover takes up to 4 s in place of 1 s after slow answers, and if a home starts while the leader is silent. A claim on the forwarding lane has its term.

**The first clients.** A leader that has met no slow round lately asks for 1 s first, so its takeover needed two rounds in turn, and its first requests got `BEHIND` at round trips of over 1.3 s.
A takeover that is unanswered after half of its term is now asked again at once, for the longest. `leaders::a_leader_whose_homes_answer_slowly_serves_its_first_client` shows that.
Asking sooner would make failovers slow after any takeover on a busy machine.

Where the distance itself is long, the first question already asks for a long term: `leaders::a_leader_whose_homes_are_nearly_a_requests_wait_away_…`.

**Open.** The reproducing bulk load still had one read of about 500 refused in two of three runs on a busy machine, as in one of two with 0.4.0. That was not traced.
If queues make round trips take over 2.1 s, the second question is too late. From 2.6 s on no fix is possible, since a takeover needs one round trip, and that is a request's whole wait.
`leaders::a_leader_whose_homes_need_nearly_a_requests_wait_serves_its_first_client` is expected to fail. A lease that it has does not lapse at steady round trips of up to 3 s, as had been thought: three real cells answered 1,451 reads of 1,451 at once, at 2, 2.5 and 3 s.
Starting from the handshake's round trip was not tried, since a slow handshake would bring back [closing-2](closing-2-a-slow-takeover.md).
