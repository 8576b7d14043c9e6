"""A ship drops a released tag, goes dark and saves a write, and its disk fails. `courier pack` then refuses all of its writes.

`control` lets the disk fail five seconds after the drop, when the store has that.
"""

import sys
import time

from rig import IS_CONTROL, Cluster

with Cluster(depots=1, ships=1, copies=1, holds='["{a}", "{b}"]').allow_stalls() as cluster:
    ship = cluster.client("s0")
    ship.ask("SET", "{b}old", 1)
    time.sleep(5)
    cluster.call("MESH", "RELEASE", "s0", "{b}")
    time.sleep(0.5)
    cluster.cut("s0")
    time.sleep(5 * IS_CONTROL)
    ship.ask("SET", "{a}order", "saved")
    cluster.fail_disk("s0")
    ship.run(("SET", "{a}other", 1))
    packed = cluster.courier("pack", "s0")
    cluster.courier("unpack", "d0")
    shown = cluster.client("d0", "LOCAL").ask("GET", "{a}order")
print("OK" if shown == "saved" else f"BUG the saved write cannot leave: {packed}")
sys.exit(shown != "saved")
