"""A move loses a counter's SET and confirmed increments for good. A ship that was dark often keeps them, and then differs for good.

Six depots and two ships take plain GETs and INCRs of one tag, which has four homes and moves again and again. During each move the first
home's links to the other homes are capped, so sessions that turn to it wait there, and it asks the joining home for their keys.
That one runs read-only scripts of about 0.5 s on an unrelated key, which lengthen the moment in which it answers that a counter is empty.
`control` gives the depots a `sync_limit` that is too high to slow anything, so that a new home is swept and not filled. All else stays.
"""

import rig

o = rig.options(
    __doc__,
    **dict(
        depots=6, homes=4, ships=2, dark=1, memory="2GiB", pieces=1, step=1, counters=1000, still=0, resets=0, bulk=10
    ),
    **dict(depot_writes=400, churn=10, reads=4000, readers=20, ship_reads=0, seconds=170, settle=10),
    **dict(lagging_home=1, rate="100kbit", lead=4, slow_disks=1, sync_ms=60, read_ms=0, script=100_000_000),
)
o.sync_limit = "10000mbit" if o.control else o.sync_limit
rig.run(o)
