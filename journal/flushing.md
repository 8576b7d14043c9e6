# Flushing is off beyond loopback

**Problem.** `password` makes one user with all rights. With it, Django's `cache.clear()` at one linked ship sent `FLUSHDB`, and erased 1,000 of 1,000 keys
of every region. No log had a line about it.

**Decision.** `MESH FLUSH ON` or `OFF` is an entry in the cluster's table of settings ([flush-1](bugs/flush-1-a-crash-goes-back-one-map.md)). Until it is set, a cell allows a flush only if every address in its copy of the cluster file, and every
`peer` address in its map, is on loopback. So trials and libraries' own test suites work unchanged, and a deployed cluster is safe from its upgrade on, with no step by an operator.

| option | why not |
| --- | --- |
| A line in the cluster file | It needs `provision --update` and a restart of every cell, and cells would disagree meanwhile. |
| Writing the default into the first map | An upgraded cluster has no first map to write, and a trial that grows onto other hosts would stay open. |
| Taking the commands out of `+@all` | It departs from Redis' rules, and leaves out clusters with no users. |

Each step of a flush names the revision of the switch that its cell goes by, and the home goes by the later of the two. To check only at the first cell would let a
returning ship flush after `OFF`. To check only by the home's own table would fail a flush half way if it was sent right after `ON`.

A refusal is logged whatever its cause: the switch, a user's rules, or a transaction. Clients that have not signed in are left out, since they could fill the log.

**Limits.** It guards against accidents: a user who may flush may also `SCAN` and `DEL`. A dark cell that last heard `ON` still flushes what it holds.

**Tests.** `flushing::` in `sessions` and in `cells`.
