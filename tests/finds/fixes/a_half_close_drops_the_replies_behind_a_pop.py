"""A client sends LPOP and SPOP in turn, closes its side 0.3 s later, and then reads to the end. The cell cuts its output at the first unsent LPOP,
so the members that the SPOPs behind it have taken reach nobody. With `control` the client closes its side at once."""

import contextlib

from rig import *

COUNT = 100
net = Net(3)
leader = net.leader("{t}")
net.ok(leader, "LPOP", "{t}warm")
depot, worker = net.c(leader), net.c(leader)
depot.pipe([("RPUSH", "{t}list", *["x" * 100000] * COUNT), ("SADD", "{t}set", *[f"member{i}" for i in range(COUNT)])])
net.level()
worker.s.sendall((encode(["LPOP", "{t}list"]) + encode(["SPOP", "{t}set"])) * COUNT)
time.sleep(0 if CONTROL else 0.3)
worker.s.shutdown(socket.SHUT_WR)
time.sleep(0.3)
given = 0
with contextlib.suppress(ConnectionError):
    while True:
        given += str(worker.read()).startswith("member")
time.sleep(2)
lost = COUNT - given - depot("SCARD", "{t}set")
verdict(not lost, f"{lost} of {COUNT} members are neither in a reply nor in the set")
