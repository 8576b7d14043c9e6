"""The same loss with no script: the joining home has a large cache and little processor time, as in the storm.

Six depots cache five million small keys. They and two ships take GETs and INCRs of one tag, which has four homes and moves again and again.
During each move the first home's links to the other homes are capped, and the joining home shares one processor with four busy programs.
Half of the INCRs are sent in MULTI, which always merges a fetched key, so that more of the wrong answers become lasting.
`control` gives the depots a `sync_limit` that is too high to slow anything, so that a new home is swept and not filled. All else stays.
"""

import rig

o = rig.options(
    __doc__,
    **dict(
        depots=6,
        homes=4,
        ships=2,
        dark=1,
        memory="3GiB",
        pieces=1,
        step=1,
        counters=300,
        zipf=0,
        still=0,
        resets=0,
        bulk=30,
        cached=5_000_000,
    ),
    **dict(depot_writes=400, transactions=0.5, churn=10, reads=4000, readers=20, ship_reads=0, seconds=150, settle=10),
    **dict(lagging_home=1, rate="100kbit", lead=4, spell=12, busy=4),
)
o.sync_limit = "10000mbit" if o.control else o.sync_limit
rig.run(o)
