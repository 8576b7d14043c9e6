"""A dark ship deletes nine counters of a document, its disk fails, and its writes leave by courier, as the manual says.

Every depot then loses all increments of the document's other counters, also those that depots had confirmed long before.
`control` lets the disk fail five seconds later, when the store has the deletion.
"""

import json
import sys
import time

from rig import IS_CONTROL, Cluster

with Cluster(depots=2, ships=1).allow_stalls() as cluster:
    ship, depot = cluster.client("s0"), cluster.client("d0")
    depot.ask("JSON.SET", "{a}tally", "$", json.dumps({"total": 0, "today": {f"n{n}": 0 for n in range(9)}}))
    depot.ask("JSON.NUMINCRBY", "{a}tally", "$.total", 1000)
    depot.ask("JSON.NUMINCRBY", "{a}tally", "$.today.*", 1)
    depot.ask("WAIT", 2, 5000)
    cluster.settle()
    cluster.cut("s0")
    time.sleep(5)
    ship.ask("JSON.DEL", "{a}tally", "$.today")
    time.sleep(5 * IS_CONTROL)
    cluster.fail_disk("s0")
    cluster.say("the next write:", ship.run(("SET", "{a}other", 1)))
    cluster.say("pack:", cluster.courier("pack", "s0"))
    cluster.say("unpack:", cluster.courier("unpack", "d0"))
    cluster.kill("s0")
    (cluster.folder / "stall-s0.fail").unlink()
    cluster.heal()
    cluster.spawn("s0")
    time.sleep(3)
    cluster.settle()
    shown = {cell: cluster.client(cell, "LOCAL").ask("JSON.GET", "{a}tally") for cell in cluster.cells}
is_right = all(json.loads(it) == {"total": 1000} for it in shown.values())
print("OK" if is_right else "BUG the total was 1000, and all cells are level:", shown)
sys.exit(not is_right)
