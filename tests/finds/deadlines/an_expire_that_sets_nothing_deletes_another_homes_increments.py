"""A counter has expired, and another depot has started it anew, with no deadline. A transaction then writes something, and has an
EXPIRE or GETEX that sets no deadline. The new count must stay. `control` gives the counters no earlier life."""

from rig import *

net = Net(3)
first, second = net.c("d1"), net.c("d2")
idle = {"{a}xx": ("EXPIRE", 100, "XX"), "{a}gt": ("EXPIRE", 100, "GT"), "{a}getex": ("GETEX",)}
for key in [] if CONTROL else idle:
    assert (first("INCR", key), first("PEXPIRE", key, 300)) == (1, 1)
time.sleep(1)
for key in idle:
    assert second("INCRBY", key, 100) == 100
time.sleep(1)
for key, (name, *options) in idle.items():
    assert (first("GET", key), first("TTL", key)) == ("100", -1)
    replies = first.pipe([("MULTI",), ("INCR", "{a}other"), (name, key, *options), ("EXEC",)])
    assert replies[-1][1] in (0, "100"), replies
time.sleep(1)
shown = {key: [net.ask(depot, "GET", key) for depot in net.depots] for key in idle}
verdict(all(it == ["100"] * 3 for it in shown.values()), f"each counter must be 100 at each depot: {shown}")
