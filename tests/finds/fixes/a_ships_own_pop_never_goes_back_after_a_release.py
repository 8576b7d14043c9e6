"""P153. A worker at a ship that holds the queue is slow to read, the hold is released, and the worker hangs up.
The core refuses the ship's return with NOPERM, again and again. With `control` the hold stays."""

import contextlib

from rig import *

JOBS = 1000
net = Net(2, [["{q}"]], copies=2)
for first in range(0, JOBS, 100):
    assert isinstance(net.ok("s1", "RPUSH", "{q}", *[f"{first + n}|" + "x" * 10_000 for n in range(100)]), int)
time.sleep(3)
net.level()
worker, given = net.c("s1"), 0
worker.s.sendall(encode(("LPOP", "{q}")) * JOBS)
time.sleep(3)
if not CONTROL:
    assert net.ok("d1", "MESH", "RELEASE", "s1", "{q}") == "OK"
    time.sleep(4)
worker.s.shutdown(socket.SHUT_WR)
time.sleep(1)
with contextlib.suppress(ConnectionError):
    while True:
        reply = worker.read()
        given += reply is not None and not isinstance(reply, Err)
with contextlib.suppress(TimeoutError):
    until(lambda: given + net.ok("d2", "LLEN", "{q}") >= JOBS, 20)
queued, refusals = net.ok("d2", "LLEN", "{q}"), net.log("s1").count("NOPERM")
verdict(given + queued == JOBS, f"of {JOBS} jobs, {given} were given and {queued} are queued; {refusals} NOPERMs")
