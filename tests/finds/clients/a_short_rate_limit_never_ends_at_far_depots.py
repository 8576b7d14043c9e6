"""A client sends INCR, which gives 1, and 30 ms later PEXPIRE 250. A client of another depot counts 2 before that deadline has come there.
The depots are linked, with round trips of 300 ms, and there is no fault. The counter must end (P158). With `control` its life is 2 s."""

from rig import *

net = Net(3, relayed=["depots"], delay=0.15)
LIFE, COUNT = 2000 if CONTROL else 250, 20
first, second = net.c("d1"), net.c("d2")


def count_second(key):
    while second("GET", key) is None:
        time.sleep(0.001)
    second("INCR", key)


for i in range(COUNT):
    other = spawn(count_second, f"limit:{i}")
    assert first("INCR", f"limit:{i}") == 1
    time.sleep(0.03)
    assert first("PEXPIRE", f"limit:{i}", LIFE) == 1
    other.join()
    time.sleep(0.3)
time.sleep(4)
net.level()
left = sum(first("PTTL", f"limit:{i}") == -1 for i in range(COUNT))
verdict(not left, f"{left} of {COUNT} counters have no deadline, so their INCR never gives 1 again")
