"""Exports of data that stands still, beside moves, splits, holds and restarts. Each must fail, or have exactly the first one's rows."""

import random

from cells import *

r = random.Random(int(next((a for a in sys.argv[1:] if a.isdigit()), 1)))
m = Net(4, [["0-4000"]], direct=True, memory="256MiB")
c = m.c("depot-1")
wrong, results = [], []
c.pipe([("SET", f"k{i}", i) for i in range(15000)] + [("SADD", f"{{t}}s{i}", i) for i in range(4000)])
for k in range(3):
    c.pipe(
        [
            q
            for i in range(0, 12000, 100)
            for w in [range(i, i + 100)]
            for q in (
                ("SADD", f"s{k}", *w),
                ("RPUSH", f"l{k}", *w),
                ("ZADD", f"z{k}", *[x for j in w for x in (j, j)]),
                ("MESH", "FINAL", "SREM", f"s{k}", *w[::7]),
            )
        ]
    )
m.sync(key="sync")
c("DEL", "sync")


def rows(f):
    return sorted(
        json.dumps({k: v for k, v in x.items() if k != "row"})
        for x in map(json.loads, open(f))
        if x["type"] not in ("replaced", "deleted")
    )


m.must("export", m.dir + "/first.jsonl", "--port", m.port["depot-1"])
due = rows(m.dir + "/first.jsonl")
end = time.time() + 110


def exporter(i):
    time.sleep(2.5 * i)
    while time.time() < end:
        n, f, more = r.choice(list(m.port)), f"{m.dir}/{i}.jsonl", ["--since", 0] * r.randrange(2)
        o = m.cli("export", f, "--port", m.port[n], *more)
        results.append(o.returncode)
        if o.returncode:
            print(n, more, o.stderr.strip()[:200])
            time.sleep(1)
        elif (got := rows(f)) != due:
            wrong.append(n)
            print(
                "WRONG",
                n,
                more,
                len(got),
                len(due),
                "lacks",
                sorted(set(due) - set(got))[:3],
                "more",
                sorted(set(got) - set(due))[:3],
            )


threads = [threading.Thread(target=exporter, args=(i,)) for i in range(8)]
[t.start() for t in threads]
while any(t.is_alive() for t in threads):
    time.sleep(0.3)
    act = r.choice("move move move move split hold hold".split() + ["restart"] * (r.random() < 0.3))
    d = r.choice(m.depots)
    place = m.locate(r.choice(["{t}", "s0", "s1", "l0", "l1", "z0", "z2", f"k{r.randrange(9999)}"]), d)
    homes = [n for n in place["replicas"] if n in m.depots]
    if CONTROL:
        continue
    if act == "move":
        [m.ok(d, "MESH", "MOVE", place["slot"], r.choice(homes), to) for to in set(m.depots) - set(homes)]
    if act == "split":
        m.ok(d, "MESH", "SPLIT", place["slot"])
    if act == "hold":
        a = r.randrange(12000)
        m.ok(d, "MESH", r.choice(["HOLD", "RELEASE", "RELEASE"]), "ship-1", f"{a}-{a + 4000}")
    if act == "restart":
        m.restart(d, kill=r.random() < 0.5)
        m.ok(d, "GET", "x")
verdict(not wrong, f"{results.count(0)} of {len(results)} exports passed, and {len(wrong)} of those were wrong")
