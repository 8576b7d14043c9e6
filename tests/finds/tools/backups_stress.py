"""Nightly backups beside writers and kills. Each must have every write that was answered before it began."""

import random

from cells import *

m, r, acked, is_over, bad = Net(1, [["*"]], memory="128MiB"), random.Random(1), [], False, []


def writer(n, w):
    i = 0
    while not is_over:
        try:
            c = m.c(n)
            while not is_over:
                i += 1
                u = f"{w}.{i}"
                pad = os.urandom(r.choice([4, 4, 300, 3000, 20000])).hex()
                q = r.choice(
                    [("SET", "s" + u, pad), ("HSET", f"h{i % 3}", u, pad), ("SADD", "set", u), ("RPUSH", "list", u)]
                )
                if not isinstance(c(*q), Err):
                    acked.append((n, q[0], q[1], u))
                time.sleep(0.004)
        except OSError:
            time.sleep(0.2)


for w, n in enumerate(list(m.p) * 2):
    threading.Thread(target=writer, args=(n, w), daemon=True).start()
end, count = time.time() + 100, 0
while time.time() < end:
    n = r.choice(list(m.p))
    due = [a for a in acked if a[0] == n]
    count += 1
    if r.random() < 0.15:
        m.stop(n, True)
    o = m.cli("backup", "--dir", m.home(n), "--to", f"{m.dir}/b-{n}", "--keep", 2)
    if n not in m.p:
        m.start(n)
        m.ok(n, "GET", "x")
    if o.returncode or o.stderr:
        print(n, o.stderr)
        bad += [o.stderr] * bool(o.returncode)
        continue
    if count % 3:
        continue
    m.must("export", m.dir + "/e.jsonl", "--backup", f"{m.dir}/b-{n}")
    has = {
        (x["key"], x["value"] if x["type"] == "list" else x.get("member", x["key"][1:]))
        for x in map(json.loads, open(m.dir + "/e.jsonl"))
    }
    if lacks := [a for a in due if a[2:] not in has]:
        print(n, "lacks", len(lacks), lacks[:3])
        bad.append(n)
is_over = True
verdict(not bad, f"{count} backups beside {len(acked)} writes, {len(bad)} failed or lacked a write")
