"""A ship has a disk of 170 MiB, so its last 17 MiB are for its own clients (P182). A depot's client adds members of 1,500 bytes to one
sorted set that the ship holds. The ship then goes dark, and must still take 3 MB of its own. The control spreads them over 100 keys."""

import contextlib

from rig import *

DISK, COUNT, SIZE = (
    int(os.environ.get("DISK", 170)) << 20,
    int(os.environ.get("COUNT", 40_000)),
    int(os.environ.get("SIZE", 1500)),
)
net, least, refused = (
    Net(depots=1, copies=1, ships=[["{east}"]], disk=lambda n: DISK if n == "s1" else None),
    [DISK],
    [],
)


def watch():
    with contextlib.suppress(OSError):
        while True:
            least[0] = min(least[0], net.free("s1"))
            time.sleep(0.02)


spawn(watch)
net.load("d1", (("ZADD", f"{{east}}schedule{i % 100 if CONTROL else ''}", i, os.urandom(SIZE)) for i in range(COUNT)))
time.sleep(25)
print("others' writes have left", net.free("s1") >> 20, "MiB free")
net.cut("s1")
others = least[0]
for i in range(60):
    try:
        reply = net.ask("s1", "SET", f"{{east}}own:{i}", os.urandom(50_000))
    except OSError as e:
        reply = Err(repr(e))
    refused += [reply] * isinstance(reply, Err)
    time.sleep(1)
verdict(
    not refused,
    f"others' writes left {others >> 20} MiB at the least, and the dark ship refused {len(refused)} of 60 own writes of 50 kB {set(refused) or ''}",
)
