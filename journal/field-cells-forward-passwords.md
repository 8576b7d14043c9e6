# How a field cell forwards keys that it does not hold

**Problem.** Two promises collide. Every cell answers for every key. And a field cell's certificate opens only the ranges
that the map grants it, because field cells get stolen.

| option | result |
| --- | --- |
| Field cells forward only what they hold | Safe, and breaks the first promise: a laptop on a ship could not look up a depot's shipment. |
| The certificate opens everything to forwarded requests | A thief reads the whole cluster, one `SCAN` at a time. |
| The map lists what each field cell may forward | One more setting, whose useful value is "everything". |
| **The field cell passes on its client's password, and the core checks it** | Chosen. |

The certificate alone then opens the cell's own ranges. With a password it opens what that user could do at any core
cell's client port, so the thief gains nothing from the cell. Changes to the map go the same way.

It needs two things. A cell's folder holds only hashes of passwords. And a password goes only to core cells, never to a
neighbour, which may be the stolen one.

It does not help if the cell is taken while running, since the passwords of its clients are in memory. Nor does it in a
cluster with no password, where the core's client ports are open too. Probes and `WAIT` questions are answered without a
password. They show version vectors, and no keys or values.
