"""A ship has a disk of 250 MiB, so its last 25 MiB are for its own clients (P182). It holds documents that a depot has written, and has
over half of its disk free. A client of the depot makes an index on them. The ship then goes dark, and must still take 3 MB of its own.
The control makes no index. With FIRST=1 the index is made before the documents are written."""

import contextlib
import random

from rig import *

DISK, COUNT, FIRST, rnd = (
    int(os.environ.get("DISK", 250)) << 20,
    int(os.environ.get("COUNT", 60_000)),
    os.environ.get("FIRST"),
    random.Random(1),
)
net = Net(
    depots=2,
    copies=2,
    ships=[["{east}"]],
    disk=lambda n: DISK if n == "s1" else None,
    flags=lambda n: ("--memory", os.environ.get("MEMORY", "256MiB")),
)
words, least = [rnd.randbytes(4).hex() for _ in range(20_000)], [DISK]


def index():
    CONTROL or print(
        "FT.CREATE:",
        net.ok(
            "d1",
            "FT.CREATE",
            "reports",
            "ON",
            "JSON",
            "PREFIX",
            1,
            "{east}report:",
            "SCHEMA",
            "$.text",
            "AS",
            "text",
            "TEXT",
        ),
    )


def ask(*cmd):
    try:
        return net.ask("s1", *cmd)
    except OSError as e:
        return Err(repr(e))


def watch():
    with contextlib.suppress(OSError):
        while True:
            least[0] = min(least[0], net.free("s1"))
            time.sleep(0.05)


spawn(watch)
if FIRST:
    index()
net.load(
    "d1",
    (
        ("JSON.SET", f"{{east}}report:{i}", "$", json.dumps({"text": " ".join(rnd.choices(words, k=150))}))
        for i in range(COUNT)
    ),
)
if not FIRST:
    net.level(t=200)
    time.sleep(15)
    print("the ship has merged all, and has", net.free("s1") >> 20, "MiB free")
    index()
for _ in range(6):
    time.sleep(10)
    print(net.free("s1") >> 20, "MiB free")
net.cut("s1")
refused = []
for i in range(60):
    if isinstance(r := ask("SET", f"{{east}}own:{i}", os.urandom(50_000)), Err):
        refused.append(r)
    time.sleep(0.5)
print("DEL of a document:", ask("DEL", "{east}report:1"))
if os.environ.get("DROP"):
    net.heal()
    print(net.ok("d1", "FT.DROPINDEX", "reports"))
    for _ in range(9):
        time.sleep(10)
        print(net.free("s1") >> 20, "MiB free;", ask("SET", "{east}a", 1), ask("DEL", "{east}report:2"))
verdict(
    not refused and least[0] >= DISK // 10,
    f"the ship had {least[0] >> 20} MiB free at the least, and refused {len(refused)} of 60 own writes of 50 kB {set(refused) or ''}",
)
