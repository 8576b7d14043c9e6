# A cell listens to one replica for each part of a topic

**Problem.** 0.2.0 announced only what a cell held ([why](notifications-from-history.md)). A subscriber at a depot that was
no home heard nothing, and one whose slot moved away went silent with its connection open. A script showed both: ten events
before a move, none after, and `PING` still answered. Each cell is meant to look like one server with every key, so this was
a wrong answer, not a limit.

The hard part is the change of replica. Events must not fall between the old one and the new.

| option | gaps | cost |
| --- | --- | --- |
| Listen to every home at once | none while one home lives | each event three times, and three times the link bytes |
| Send all of a range's events, and filter at the subscriber's cell | as below | `PSUBSCRIBE __keyspace@0__:user:*` at a ship pulls the whole cluster's 300,000 events a second; a field cell would also see keys that its user may not read |
| Replicas send their knowledge every second, so that any other can carry on | none while history reaches, which is seconds at peak | a vector of 280 actors for each range, each second: about 450 kB/s for a pattern over 100 ranges, more than a ship's link |
| **A replica sends its knowledge once, when it stops. After a broken link the subscribers are closed** | none in a move; a lost home closes | nothing while all is well |

The costs are estimates; only the last was built. Closing is what a Redis subscriber meets when its server dies, so clients
already handle it. They are closed when another replica *begins*, not when the link breaks. Otherwise a screen on a ship would
be closed on going dark, subscribe again, and be closed a second time on return.

The new replica walks its history backwards until the old one's knowledge covers the state before, and announces what it
passed. One trap: a swept frame names only the removals of what its receiver had. If the listener had heard of more than that,
a removal could be missing, so that counts as a gap.

`SUBSCRIBE` now answers only once the replicas have begun. Without that, a write made just after the reply could reach its home
before the request to listen did.

**Memory.** Each subscriber used to get its own copy of each message, up to 32 MiB, so one `MSET` with 1,000 subscribers took
1.9 GiB. Events now wait once, in one queue of the cell, and are written out only as a connection has room.
