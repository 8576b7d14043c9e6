"""P153. A worker pipelines pops and is slow to read. Its depot gets SIGTERM and starts again. The worker then reads to the end.
The jobs whose replies never left the cell are gone. With `control` the worker closes its side and reads before the stop.
With `ship` the worker is at a ship that holds the queue."""

import contextlib

from rig import *

JOBS = 1000


def read_to_the_end() -> int:
    count = 0
    with contextlib.suppress(ConnectionError):
        while True:
            reply = worker.read()
            count += reply is not None and not isinstance(reply, Err)
    return count


net = Net(2, [["{q}"]], copies=2)
cell = "s1" if "ship" in sys.argv else "d1"
for first in range(0, JOBS, 100):
    assert isinstance(net.ok(cell, "RPUSH", "{q}", *[f"{first + n}|" + "x" * 10_000 for n in range(100)]), int)
time.sleep(3)
net.level()
worker, given = net.c(cell), 0
worker.s.sendall(encode(("LPOP", "{q}")) * JOBS)
time.sleep(3)
if CONTROL:
    worker.s.shutdown(socket.SHUT_WR)
    given += read_to_the_end()
net.stop(cell)
net.start(cell)
given += read_to_the_end()
net.level()
with contextlib.suppress(TimeoutError):
    until(lambda: given + net.ok("d2", "LLEN", "{q}") >= JOBS, 20)
queued = net.ok("d2", "LLEN", "{q}")
verdict(given + queued == JOBS, f"of {JOBS} jobs, {given} were given and {queued} are queued")
