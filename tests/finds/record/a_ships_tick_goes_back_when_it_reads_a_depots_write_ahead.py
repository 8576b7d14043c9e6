"""P150, P151. Two ships hold one tag, and are no neighbours. Ship 1 returns on a thin link to a backlog, in which a depot has changed 40 keys. Ship 2 keeps writing another key.
Ship 1 writes nothing, so MESH SENT must give 1 for those keys throughout, also just after it has read them. With `control` ship 2 writes nothing."""

from rig import *

net = Net(3, [["{a}"], ["{a}"]], relayed=["ships"], delay=0.05)
keys = [f"{{a}}order{i}" for i in range(40)]
depot, ship = net.c("d1"), net.c("s1")
ship.pipe([("SET", k, "by the ship") for k in keys])
net.level()
until(lambda: ship("MESH", "SENT", *keys) == [1] * 40)
net.cut("s1")
for part in range(10):
    depot.pipe([("SET", f"{{a}}bulk{part}.{i}", os.urandom(1000)) for i in range(500)])
depot.pipe([("SET", k, "by a depot") for k in keys])
time.sleep(5)


def other_ship():
    c = net.c("s2")
    while True:
        c("INCR", "{a}count")
        time.sleep(0.2)


CONTROL or spawn(other_ship)
net.lines["s1"].rate = 100_000
net.heal()
until(lambda: any(l["up"] for l in net.status("s1")["links"]))
time.sleep(2)
ship("MESH", "READS", "STRICT")
back = []
for k in keys[:20]:
    before, value, after = ship.pipe([("MESH", "SENT", k), ("GET", k)]) + [ship("MESH", "SENT", k)]
    t = now()
    if (before, after) == ([1], [0]):
        listed = k in json.loads(ship("MESH", "UNSENT", 0))["keys"]
        until(lambda: ship("MESH", "SENT", k) == [1])
        back.append(now() - t)
        print(f"{k}: 1, read {value!r}, then 0 for {back[-1]:.1f} s. Listed as unsent: {listed}", flush=True)
    time.sleep(0.5)
verdict(
    not back,
    f"{len(back)} of 20 ticks went from 1 back to 0 with no write at that ship"
    + (f", for up to {max(back):.1f} s" if back else ""),
)
