"""P153, and "any cell can go back" of upgrades.md. A leader that runs the new program, before the upgrade is finished, puts back a large pop.
It is stopped with SIGTERM meanwhile, and started with $CELLMESH_OLD. With `control` it is started with the new program again."""

import rig
from rig import *

NEW, OLD, COUNT = BIN, os.environ["CELLMESH_OLD"], 40000
rig.BIN = OLD
net = Net(3, [["{other}"]], relayed=["ships"], delay=0.15)
leader = net.leader("{q}")
net.stop(leader)
PROGRAMS[leader] = NEW
net.start(leader)
net.level()
until(lambda: net.leader("{q}") == leader)
depot = net.c(leader)
depot.pipe([("RPUSH", "{q}jobs", *range(first, first + 1000)) for first in range(0, COUNT, 1000)])
net.level()
net.ok("s1", "LPOP", "{q}warm")
worker = net.c("s1")
worker.s.sendall(encode(["LPOP", "{q}jobs", COUNT]))
until(lambda: depot("LLEN", "{q}jobs") == 0, 10)
worker.close()
ends_at = now() + 20
while not depot("LLEN", "{q}jobs") and now() < ends_at:
    time.sleep(0.002)
net.stop(leader)
PROGRAMS[leader] = NEW if CONTROL else OLD
net.start(leader)
net.level()
time.sleep(15)
lengths = [net.ok(name, "LLEN", "{q}jobs") for name in net.depots]
verdict(lengths == [COUNT] * 3, f"the depots have {lengths} of {COUNT} jobs, none of which a client was given")
