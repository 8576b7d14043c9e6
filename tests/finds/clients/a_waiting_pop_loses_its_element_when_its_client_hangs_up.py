"""A worker at a ship waits in BLPOP, and closes its connection while its cell asks the leader. The element must go back (P153).
The line has a round trip of 60 ms. With `control` it has one of 160 ms, and the worker leaves at the same point of the exchange."""

import select

from rig import *

DELAY, COUNT = 0.08 if CONTROL else 0.03, 20
net = Net(3, [["{other}"]], relayed=["ships"], delay=DELAY)
leader = net.c(net.leader("{q}"))
net.ok("s1", "LPOP", "{q}warm")
read = 0
for i in range(COUNT):
    worker = net.c("s1")
    worker.s.sendall(encode(["BLPOP", f"{{q}}{i}", 0]))
    time.sleep(1)
    assert leader("RPUSH", f"{{q}}{i}", "job") == 1
    until_at = now() + 1  # The leader has just popped, so its answer needs DELAY more to reach the ship.
    while leader("LLEN", f"{{q}}{i}") and now() < until_at:
        time.sleep(0.001)
    read += bool(select.select([worker.s], [], [], 0)[0])
    worker.close()
time.sleep(10)
lost = sum(net.ok("d1", "LLEN", f"{{q}}{i}") == 0 for i in range(COUNT)) - read
verdict(lost <= 0, f"{lost} of {COUNT - read} jobs are gone, whose worker had hung up before any reply")
