# orders-1: an answered order is missing from the last read

**Open, and not traced.** Two tests of `tests/clients/test_cluster_mode.py` failed in one run on `b5e2ca8e`, beside the tests of real cells and the short runs of faults.

| test | failure |
| --- | --- |
| `test_homes_die_and_come_back` | One order under `MESH ONCE` had been answered, and was not in its hash when all cells had said that they were caught up. |
| `test_moves_splits_and_a_drain` | The counts at that point were not those of the answered orders, and no order had failed. Its output does not show whether one was missing or doubled. |

Both then passed in six runs on an idle machine, and they had passed on the code of `bbed6450`. Either a write is lost, or a cell says `caught_up` while it trails by the last writes, and the test reads too soon.
A cell does say so under steady writes, and the tests' Python helper does not wait that out as the Rust one does. That makes the second likelier, but nothing shows it.
