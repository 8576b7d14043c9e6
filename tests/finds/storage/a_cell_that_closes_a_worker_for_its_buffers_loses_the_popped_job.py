"""Two depots with `--memory 256MiB` have a list of 20 jobs of 400 kB. At d1, 700 clients each ask for 10 photos of 100 kB and read too slowly.
A worker there pops jobs one by one, reads each reply at once, and connects again if it is closed. Each job must reach it or stay (P153).
The control has no slow clients. With HOW=ship there are none either: a ship of 64 MiB pops one job of 66 MiB from depots of 1 GiB."""

from rig import *

SHIP = os.environ.get("HOW") == "ship"
COUNT, SIZE, CELL = (1, (30 if CONTROL else 66) << 20, "s1") if SHIP else (20, 400_000, "d1")
if not SHIP:
    open("/proc/sys/net/ipv4/tcp_wmem", "w").write(
        "4096 16384 131072"
    )  # As on a slow line, and only in this namespace.
net = Net(
    depots=2,
    copies=2,
    ships=[[]] * SHIP,
    flags=lambda n: ("--memory", "64MiB" if n == "s1" else "1GiB" if SHIP else "256MiB"),
)
net.load(
    "d1",
    [("SET", "photo", os.urandom(100_000)), *(("RPUSH", "jobs", b"%02d" % i + bytes(SIZE)) for i in range(COUNT))],
    1,
)
time.sleep(2)
net.level()
slow, given, closings = [], [], 0
for _ in range(0 if CONTROL or SHIP else 700):
    slow.append(c := net.c(CELL))
    c.s.sendall(encode(("GET", "photo")) * 10)
    time.sleep(0.01)
time.sleep(2)
worker = None
for _ in range(COUNT):
    try:
        worker = worker or net.c(CELL)
        reply = worker("BLPOP", "jobs", 10)
        given.append(reply[1][:2]) if isinstance(reply, list) else print(reply)
    except OSError:
        worker, closings = None, closings + 1
for c in slow:
    c.close()
left = lambda: [net.ok(n, "LLEN", "jobs") for n in net.depots]
try:
    until(lambda: left() == [COUNT - len(given)] * 2, 70)
except TimeoutError:
    pass
verdict(
    left() == [COUNT - len(given)] * 2,
    f"of {COUNT} saved jobs the worker got {len(given)}, and the depots' lists have {left()}; it was closed {closings} times",
)
