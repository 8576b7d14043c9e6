"""A ship's orders have their ticks. While the ship downloads a backlog, a depot updates them and a second ship writes another key of the tag. The first ship
reads its orders, and goes dark. MESH SENT must still give 1, and MESH UNSENT list none. In `control` the second ship writes nothing."""

from rig import *

net = Net(2, [["{a}"], ["{a}"]], copies=2)
d, s1, s2 = net.c("d1"), net.c("s1"), net.c("s2")
keys = [f"{{a}}order:{i}" for i in range(50)]
s1.pipe([("SET", k, "placed") for k in keys])
until(lambda: s1("MESH", "SENT", *keys) == [1] * len(keys))
net.level()
net.thin("s1", 800)
net.cut("s1")
for i in range(0, 8000, 100):
    d.pipe([("SET", f"{{a}}photo:{i + j}", os.urandom(2000)) for j in range(100)])
time.sleep(6)
net.heal()
until(lambda: net.ask("s1", "GET", "{elsewhere}") is None)
time.sleep(3)
CONTROL or s2.pipe([("SET", "{a}other", 1), ("WAIT", 2, 5000, "CORE")])
d.pipe([("SET", k, "packed") for k in keys])
time.sleep(4)
until(lambda: s1("MGET", *keys) == ["packed"] * len(keys), 90)
net.cut("s1")
time.sleep(15)
ticks, listed = s1("MESH", "SENT", *keys), json.loads(s1("MESH", "UNSENT", 0))["keys"]
assert d("MGET", *keys) == ["packed"] * len(keys)
verdict(
    all(ticks) and not listed,
    f"15 s into the blackout, {ticks.count(0)} of {len(keys)} orders that a depot wrote last have no tick, and {len(listed)} are listed as unsent",
)
