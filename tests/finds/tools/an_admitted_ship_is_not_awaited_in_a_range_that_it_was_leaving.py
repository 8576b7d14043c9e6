"""A dark ship is released from a tag, retired by force and admitted again at once. Collection no longer waits for it there.

It returns after more than the horizon, which is 5 s here. Its write then beats a MESH FINAL, and a key
that it had made lasting is gone. With `control` it is only released.
"""

from cells import *

m = Net(2, [["{east}"]], head='horizon="5s"')
c = m.c("depot-1")
c.pipe([("INCRBY", "{east}rice", 5), ("SADD", "{east}roads", "A7"), ("SET", "{east}permit", "yes", "EX", 8)])
m.sync(key="{east}sync")
m.cut("ship-1")
assert m.c("ship-1").pipe(
    [("INCRBY", "{east}rice", 3), ("SADD", "{east}roads", "A7"), ("PERSIST", "{east}permit")]
) == [8, 0, 1]
orders = [("RELEASE", "ship-1", "{east}"), ("HOLD", "ship-1", "{west}")] + [
    ("RETIRE", "ship-1", "FORCE"),
    ("ADMIT", "ship-1"),
] * (not CONTROL)
for order in orders:
    assert m.ok("depot-1", "MESH", *order) == "OK"
c.pipe([("INCRBY", "{east}rice", 7), ("MESH", "FINAL", "SREM", "{east}roads", "A7")])
time.sleep(45)
m.heal()
m.restart("ship-1")
m.sync(key="{west}sync")
time.sleep(10)
got, due = c.pipe([("GET", "{east}rice"), ("SMEMBERS", "{east}roads"), ("GET", "{east}permit")]), ["15", [], "yes"]
verdict(got == due, f"the counter, the roads and the permit are {got}, and should be {due}")
