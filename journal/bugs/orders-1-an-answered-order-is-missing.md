# orders-1: an answered order is missing from the last read

**Not a bug of the cells: the tests read too soon. Fixed in the tests.** Two tests of `tests/clients/test_cluster_mode.py` failed in one run on `b5e2ca8e`, on a busy machine.

| test | failure |
| --- | --- |
| `test_homes_die_and_come_back` | One order under `MESH ONCE` had been answered, and was not in its hash when all cells had said that they were caught up. |
| `test_moves_splits_and_a_drain` | The counts at that point were not those of the answered orders, and no order had failed. |

## Lost or late?

A copy of both tests read the hashes twice: once every cell said `caught_up`, and again once every cell said `level`.

| the clients stop | runs | the first read lacks orders | the second read, at any depot |
| --- | --- | --- | --- |
| all at once | 47 | 0 | 0 |
| one after another, as in the tests | 16 | 3, of one or two orders | 0 |

In each of the three, some depot was not `level` at the first read, and the orders were there 10 to 20 ms later.
The first try hid it, since Python takes longer to exit than a write takes to cross. In the tests, ioredis stops last and exits at once. The order that was first missed was of that client too.

The manual promises nothing else. The orders go to each slot's leader, and the tests read at another home with a default read, which may lack a minute's writes.
`caught_up` lets a link trail steady writes by 3 s, and `level` is what to wait for after a load. No runbook gives up data on `caught_up`: `retire` has its own proof, and a disk is said to lose what only it had.

## The change

`LocalCluster.wait_until_level` waits for that field, with no timer. The clients' tests call it wherever their writes have stopped. What they assert is unchanged.
