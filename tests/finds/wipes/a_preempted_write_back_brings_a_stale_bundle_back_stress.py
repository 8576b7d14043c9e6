"""A lead, since it needs gdb: it holds the write-back's thread just after `stored_epoch.fetch_add`, as a preemption would.

A ship's backlog of counters meets a depot's own increments. `control` holds the thread one instruction sooner. It needs x86-64 and symbols.
"""

import collections
import random
import re
import subprocess
import sys
import time

from rig import IS_CONTROL, PROGRAM, Cluster

KEYS, HOLD_SECONDS = [f"{{a}}{n}" for n in range(60_000)], 0.5
start, size, symbol = re.search(r"(\w+) (\w+) t (\S+9store_cut\S+)", subprocess.getoutput(f"nm -S {PROGRAM}")).groups()
code = subprocess.getoutput(
    f"objdump -d --no-show-raw-insn --start-address=0x{start} --stop-address={int(start, 16) + int(size, 16)} {PROGRAM}"
)
offset = int(re.search(r"(\w+):\s+lock xadd.*\n\s*(\w+):", code)[1 if IS_CONTROL else 2], 16) - int(start, 16)

with Cluster(depots=1, ships=1, copies=1, memory="64MiB") as cluster:
    (cluster.folder / "hold.py").write_text(f"""import time
class Hold(gdb.Breakpoint):
    def stop(self): print('held', flush=True); time.sleep({HOLD_SECONDS})
Hold("*(char *)'{symbol}' + {offset}")""")
    gdb = subprocess.Popen(
        ["gdb", "-q", "-nx"],
        stdin=subprocess.PIPE,
        stdout=open(cluster.folder / "gdb.log", "w"),
        stderr=subprocess.STDOUT,
        text=True,
    )
    settings = "set debuginfod enabled off\nset auto-solib-add off\nset confirm off\nset pagination off\nset non-stop on\nset language c"
    for order in (
        settings,
        f"attach {cluster.processes['d0'].pid} &",
        f"source {cluster.folder}/hold.py\ncontinue -a &",
    ):
        print(order, file=gdb.stdin, flush=True)
        time.sleep(3)
    counts: collections.Counter[str] = collections.Counter()

    def add(client, keys: list[str]) -> None:
        replies = client.run(*(("INCR", key) for key in keys))
        counts.update(key for key, reply in zip(keys, replies) if isinstance(reply, str))

    depot = cluster.client("d0", "LOCAL")
    for _ in range(3):
        cluster.cut("s0")
        ship = cluster.client("s0", "LOCAL")
        for at in range(0, len(KEYS), 1000):
            add(ship, KEYS[at : at + 1000])
        cluster.kill("s0")
        cluster.heal()
        cluster.spawn("s0")
        ends = time.monotonic() + 8
        while time.monotonic() < ends:
            add(depot, random.choices(KEYS, k=200))
            depot.run(*(("GET", key) for key in random.choices(KEYS, k=600)))
        cluster.settle()
    for cell in cluster.cells:
        client = cluster.client(cell, "LOCAL")
        shown = [
            it for at in range(0, len(KEYS), 1000) for it in client.run(*(("GET", key) for key in KEYS[at : at + 1000]))
        ]
        wrong = [(key, counts[key], it) for key, it in zip(KEYS, shown) if it != str(counts[key])]
        cluster.say(cell, "has", len(wrong), "wrong counters after", counts.total(), "increments:", wrong[:3])
    gdb.kill()
print("BUG confirmed increments are lost" if wrong else "OK")
sys.exit(bool(wrong))
