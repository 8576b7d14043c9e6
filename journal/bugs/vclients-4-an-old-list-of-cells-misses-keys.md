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

**Test.** `scans::a_flush_by_an_old_list_of_cells_leaves_the_keys_of_one_that_has_returned_and_the_ordinary_port_does_not` in `sessions`, which shows the limit.
