"""Cluster clients wait in XREAD BLOCK 0 at a stream's leader. Another depot comes back from a clean restart, and leads again.
Each stream then gets one entry, and its reader must wake (P92). With `control` the readers come after that restart."""

import select

from rig import *

net = Net(3, relayed=["depots"], delay=0.002)
first, COUNT = net.leader("{a}"), 100
other = next(d for d in net.depots if d != first)


def restart():
    net.start(first)
    net.level()
    until(lambda: all(net.leader("{a}", d) == first for d in net.depots))
    time.sleep(5)


net.stop(first)
until(lambda: net.leader("{a}", other) != first)
if CONTROL:
    restart()
readers = [Conn(net.cluster[net.leader("{a}", other)]) for _ in range(COUNT)]
until(lambda: readers[0]("XLEN", "{a}0") == 0)
for i, c in enumerate(readers):
    c.s.sendall(encode(["XREAD", "BLOCK", 0, "STREAMS", f"{{a}}{i}", "$"]))
time.sleep(1)
if not CONTROL:
    restart()
writer = Conn(net.cluster[first])
for i in range(COUNT):
    assert not isinstance(writer("XADD", f"{{a}}{i}", "*", "n", i), Err)
    time.sleep(0.03)
time.sleep(65)
woken = [c.read() for c in readers if select.select([c.s], [], [], 0)[0]]
assert all(isinstance(x, list) for x in woken), woken
verdict(len(woken) == COUNT, f"{COUNT - len(woken)} of {COUNT} readers still wait, over a minute after their entry")
