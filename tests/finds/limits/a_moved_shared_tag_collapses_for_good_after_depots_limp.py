#!/usr/bin/env python3
"""The tag that all ships write is moved while depots limp. The limping ends, and the fleet goes on collapsing at a load that it had served.

12 depots, 6 homes and 96 ships, of which 24 are dark. From 10 to 85 s eight depots are stopped for 70% of the time, in bursts of about 40 ms.
At 11 s the tag is split and moved as in the storm. Clients keep no backlog. It judges the last 20 s, from 55 s after the limping has ended.
`control` leaves out the limping, the move and the darkness. Other options are those of rig.py. It needs root, 12 processors and about 4 minutes.
"""

import os
import sys

import rig

o = rig.options(
    __doc__,
    depots=12,
    homes=6,
    ships=96,
    ship_processors=5,
    depot_rate=9000,
    seconds=160,
    settle=70,
    plan="2:dark,10:limp=8x0.7,11:move,85:heal",
)
rows, settled = rig.run(o)
calm, last = rows[1], rows[-4:]
good, lag = sum(it["good"] for it in last) / sum(it["sent"] for it in last), last[-1]["lag"]
is_bad = good < 0.95 or lag[1] > 10 or settled is None
print(
    f"{'BUG' if is_bad else 'OK'} in the last 20 s {good:.0%} of the load was served, and the tag lagged by {lag[0]:.0f} s (median) to {lag[2]:.0f} s;"
    f" a depot took {last[-1]['depot_ms']:.0f} ms a second, against {calm['depot_ms']:.0f} in the calm;",
    f"the replicas {f'agreed {settled:.0f}' if settled else f'still differed {o.settle:.0f}'} s after the load",
)
sys.stdout.flush()
os._exit(is_bad)
