"""A list has 260 jobs of 1 MiB, on two depots. One `LPOP key 260` asks for a reply over the limit of 256 MiB.
The client gets no job, so all must be in the list again (P153). The control pops 100."""

from rig import *

COUNT = 260
net = Net(depots=2, copies=2)
c = net.c("d1")
for i in range(COUNT):
    assert net.ok("d1", "RPUSH", "jobs", b"%06d" % i + bytes((1 << 20) - 6)) == i + 1
until(lambda: net.ask("d2", "LLEN", "jobs") == COUNT)
net.level()
reply = c("LPOP", "jobs", 100 if CONTROL else COUNT)
given = len(reply) if isinstance(reply, list) else 0
print("reply:", reply if not given else f"{given} elements")
left = lambda: [net.ok(n, "LLEN", "jobs") for n in net.depots]
try:
    until(lambda: left() == [COUNT - given] * 2, 70)
except TimeoutError:
    pass
verdict(
    left() == [COUNT - given] * 2, f"of {COUNT} saved jobs the client got {given}, and the depots' lists have {left()}"
)
