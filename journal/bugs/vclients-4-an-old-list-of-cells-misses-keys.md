# vclients-4: a cluster client with an old list of cells lists and flushes only a part of the keys

**No whole fix is possible, and Redis Cluster does the same, so the manual defines it.** Found by testing clients.

**How it showed.** redis-py learnt its list while a depot was down. When that led again, `DBSIZE`, `KEYS` and `SCAN` gave 219 of 300 keys, and `FLUSHALL` left 81, all with no error.

**Cause.** A cluster port covers what its cell leads now. These commands have no key, so no `MOVED` tells the client of the cell that it lacks. Redis does the same after slots have moved to a new node.

**Why no fix is possible.** On a new connection, a client with an old list sends the same bytes as one with a fresh list. The first needs a count that includes the missing cell's keys, and the second one that does not.
To refuse the first is to refuse both, and so every listing.

Neither of these partial ways was built:

| way | why not |
| --- | --- |
| Cover what the cell has led since the connection began | A client that has the fresh list and an old connection then counts those keys twice, which is as wrong. |
| Refuse an old connection's first listing | Only `CLUSTERDOWN` or a closed connection makes redis-py fetch the list, and either makes a client send a whole pipeline again. Clients that are right would be refused after each restart too. |

**Fixed for `FLUSHALL`, after 0.7.0.** That argument does not hold for a command whose parts may overlap. A flush at a cluster port now walks the whole ring, and each step goes to its leader, since only that is sure to have
what cluster clients were answered. A client that asks n ports pays for n walks, of which all but the first find little. A flush fails while its cell has no link to some leader, since writes are not passed round a cut.

**Tests.** `scans::a_flush_by_an_old_list_of_cells_deletes_the_keys_of_one_that_has_returned` and `scans::a_flush_at_one_cluster_port_deletes_what_another_leader_has_just_answered` in `sessions`.
