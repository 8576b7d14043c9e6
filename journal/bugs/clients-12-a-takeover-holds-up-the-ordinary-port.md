# clients-12: one cluster client makes a depot forward writes to held keys

Found by testing stock clients. The first fix of [sessions-4](sessions-4-a-cluster-client-goes-back-after-a-move.md) caused it, and no release had it.

**How it showed.** A depot was behind another's backlog. After one read by a cluster client it forwarded its ordinary clients' writes, and closed their connections when the link dropped.

**Cause.** A takeover gave all that the other homes knew to the router, whose debts bind every session.

**Fix.** In the ranges that the leader answers for itself, the debt stays with the lead, and only requests on the cluster port are checked against it.

**Test.** `leaders::what_a_new_leader_lacks_holds_up_only_cluster_clients` in the `sessions` tests.

**Cost.** None.
