# found/finder-1 and specs-2: a cluster client's query missed its own writes

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** a fifth of redis-py's cluster queries lacking the last write, or showing a deleted key. `FT.DROPINDEX DD` left such keys behind.

**Cause.** The cell that was asked answered from its own replica, though the key's leader had answered the write.

**Fix.** On a cluster port a query is cut by leaders and asks them, by way of a third cell if a link is cut. No other home stands in for a leader that lacks the index,
since the client's next read would go to the leader. `DD` deletes each key at its leader. `SCAN` and `MESH CHANGES` asked leaders already.

**Cost.** A cluster client's query takes a round trip to the other leaders.

**Tests.** `queries::a_cluster_clients_query_…` in `sessions`, and `cluster_clients::dropping_an_index_with_its_keys_…` in `cells`.
