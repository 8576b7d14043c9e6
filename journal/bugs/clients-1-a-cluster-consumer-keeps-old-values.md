# clients-1: a cluster client that follows changes keeps old values

Found by testing stock clients.

**How it showed.** With no fault, a consumer of `MESH CHANGES` kept old values for up to 76 of 300 keys, and a subscriber for up to 195.

**Cause.** Both heard of a change from the cell that they had asked, and read the key at its leader, which might not have it yet.

**Fix.** On the cluster port, each step of the feed runs at the leader, and subscriptions listen there and follow it when it changes. Refusing both on that port would have broken ioredis, which subscribes there.

**Test.** `leaders::a_cluster_client_hears_of_a_change_only_once_it_can_read_it` in the `sessions` tests.

**Cost.** Such a feed and such events cross a link. While the asked cell has no link to a leader, that leader's keys are `unreached`, and their events wait. A subscriber is closed when a leader dies.
