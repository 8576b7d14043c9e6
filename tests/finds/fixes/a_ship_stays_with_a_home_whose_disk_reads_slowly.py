"""P58, P128, P150. A ship's home gets a disk whose reads take $READ_MS (300), while all other cells edit cold hashes.
The ship reaches two sound homes, and yet its writes take over 10 s to get there. With `control` the disk stays quick."""

import random
import re

from rig import *

net = Net(3, [["{a}"]] * 2, stalls=True, flags=lambda _: ("--memory", "64MiB"))
NOISE, KEYS = [os.urandom(1500).hex() for _ in range(500)], 30_000
filler = net.c("d1")
for first in range(0, KEYS, 200):
    filler.pipe([("HSET", f"{{a}}k{first + n}", "x", random.choice(NOISE)) for n in range(200)])
net.level()
net.c("s1").pipe([("SET", f"{{a}}w{n}", it) for n, it in enumerate(NOISE)])
time.sleep(3)
sent = re.findall(r"127\.1\.4\.(\d+):\d+\s+[^\n]*?bytes_acked:(\d+)", subprocess.getoutput("ss -tinH"))
home = net.cells[int(max(sent, key=lambda it: int(it[1]))[0]) - 1]
sound = next(depot for depot in net.depots if depot != home)


def load(cell: str) -> None:
    client = net.c(cell)
    client("MESH", "READS", "LOCAL")
    while True:
        client.pipe([("HSET", f"{{a}}k{random.randrange(KEYS)}", "f", random.choice(NOISE)) for _ in range(30)])
        time.sleep(0.1)


for cell in set(net.cells) - {home}:
    spawn(load, cell)
writer, reader = net.c("s1"), net.c(sound)
reader("MESH", "READS", "LOCAL")
time.sleep(4)
net.stall(home, 0 if CONTROL else int(os.environ.get("READ_MS", 300)), "read")
written_at: list[float] = []
lag, end = 0.0, now() + float(os.environ.get("RUN_S", 36))
while now() < end:
    assert writer("INCR", "{a}probe") == len(written_at) + 1
    written_at.append(now())
    time.sleep(0.2)
    lag = max([lag] + [now() - it for it in written_at[int(reader("GET", "{a}probe") or 0) :]])
verdict(lag < 10, f"the ship's writes took up to {lag:.1f} s to reach {sound}, while {home} read slowly")
