"""A dark ship with an unsent write is released, retired by force and admitted again. RETIRE without FORCE then takes it.

With `control` it is only released, and RETIRE refuses.
"""

from cells import *

m = Net(2, [["{east}"]])
m.sync(key="{east}sync")
m.cut("ship-1")
assert m.c("ship-1")("SET", "{east}delivery", "done") == "OK"
for order in [("RELEASE", "ship-1", "{east}")] + [("RETIRE", "ship-1", "FORCE"), ("ADMIT", "ship-1")] * (not CONTROL):
    assert m.ok("depot-1", "MESH", *order) == "OK"
time.sleep(5)
reply, status = m.ok("depot-1", "MESH", "RETIRE", "ship-1"), m.status("depot-1")
verdict(
    isinstance(reply, Err),
    f"RETIRE gave {reply!r}; the core has {m.c('depot-1')('GET', '{east}delivery')}, and lost_disks has {[d['cell'] for d in status['lost_disks']]}",
)
