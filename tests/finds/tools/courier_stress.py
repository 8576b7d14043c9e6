"""Courier files with large keys: cut short, twice, late, at any depot, beside a thin link, moves and kills. Keys must show whole, and count once.

`control` makes no moves, `mixed` begins on the last release, `wipe` unpacks at a depot that is refilling, and `backups` reads backups too.
"""

import random

from cells import *

seed = int(next((a for a in sys.argv[1:] if a.isdigit()), 1))
r = random.Random(seed)
N = 20000
OLDS = "mixed" in sys.argv
m = Net(4, [["{a}", "{b}"]], direct=True, memory="256MiB", program=OLD if OLDS else NEW)
wrong, files, is_over, t0, top = [], [], False, time.time(), 0


def bug(*a):
    wrong.append(a)
    print("WRONG", *a)


FIELDS = [0, 9999, 10000, N - 1]  # In the order of their writes, which is not that of their names.
is_whole = lambda values: (v := [int(x or 0) for x in values]) == sorted(v, reverse=True)


def backups():
    while not is_over:
        n = r.choice(m.depots)
        o = m.cli("backup", "--dir", m.home(n), "--to", f"{m.dir}/b-{n}", "--keep", 1)
        f = m.dir + "/e.jsonl"
        if o.returncode or o.stderr:
            print("   backup:", o.stderr.strip()[:150])
        elif not m.cli("export", f, "--backup", f"{m.dir}/b-{n}", "--match", "{a}h").returncode:
            has = {x["member"]: x["value"] for x in map(json.loads, open(f))}
            if not is_whole([has.get(str(i)) for i in FIELDS]):
                bug("part of a key in a backup", n)


def reader():
    while not is_over:
        time.sleep(0.05)
        try:
            n = r.choice(m.depots)
            c = m.c(n)
            c("MESH", "READS", "LOCAL")
            for t in ("{a}", "{b}"):
                v = c("HMGET", t + "h", *FIELDS)
                if not isinstance(v, Err) and not is_whole(v):
                    bug("part of a key", n, t, v)
                    time.sleep(2)
        except OSError:
            pass


m.sync(key="{a}sync")
m.cut("ship-1")
[threading.Thread(target=f, daemon=True).start() for f in [reader] + [backups] * ("backups" in sys.argv)]


def unpack(f, n):
    o = m.cli("courier", "unpack", f, "--dir", m.home(n), program=m.program[n])
    print("  ", n, (o.stdout + o.stderr).replace(m.dir, "").split("\n")[0][:170])
    return o.returncode == 0


while time.time() - t0 < 100:
    top += 1
    s = m.c("ship-1")
    for t in ("{a}", "{b}"):
        s.pipe(
            [("HINCRBY", t + "h", i, 1) for i in range(N)]
            + [("SET", f"{t}v{i}", f"{top}." + os.urandom(40000).hex()) for i in range(20)]
        )
    if r.random() < 0.5:
        for l in m.links("ship-1"):
            l.rate = 100000
        m.heal()
        time.sleep(r.uniform(1, 5))
        if r.random() < 0.6:
            m.cut("ship-1")
    f = f"{m.dir}/f{top}"
    more = ["--changes"] * r.randrange(2)
    m.must("courier", "pack", f, "--dir", m.home("ship-1"), *more, program=m.program["ship-1"])
    files.append(f)
    print(top, more)
    for _ in range(r.randrange(3)):
        data = open(f, "rb").read()
        open(f + "cut", "wb").write(data[: r.randrange(len(data))])
        unpack(f + "cut", r.choice(m.depots))
    if r.random() < 0.5:
        p = m.locate(r.choice(["{a}", "{b}"]))
        homes = [h for h in p["replicas"] if h in m.depots]
        for to in sorted(set(m.depots) - set(homes)) if not CONTROL else ():
            print("   move")
            m.ok("depot-1", "MESH", "MOVE", p["slot"], r.choice(homes), to)
    if r.random() < 0.5:
        job = threading.Thread(target=unpack, args=(f, r.choice(m.depots)))
        job.start()
        time.sleep(r.uniform(0.05, 0.6))
        n = r.choice(m.depots)
        m.restart(n, r.choice([OLD, NEW]) if OLDS else NEW, True)
        job.join()
        time.sleep(2)
    at = r.choice(m.depots)
    if "wipe" in sys.argv and r.random() < 0.6:
        m.wipe(at)
        until(lambda: m.status(at)["map_version"], 30)
        print("   wiped", at)
    for _ in range(8):
        if unpack(f, at):
            break
        at = r.choice(m.depots)
        time.sleep(1.5)
    else:
        bug("never taken", f)
    unpack(r.choice(files), r.choice(m.depots))
    m.cut("ship-1")

    def is_right(n):
        c = m.c(n)
        return all(
            c("HVALS", t + "h") == [str(top)] * N
            and all(str(v).startswith(f"{top}.") for v in c.pipe([("GETRANGE", f"{t}v{i}", 0, 9) for i in range(20)]))
            for t in ("{a}", "{b}")
        )

    for n in m.depots:
        try:
            until(lambda: is_right(n), 40)
        except TimeoutError:
            bug("not merged", n, top, [m.c(n)("HMGET", t + "h", 0, N - 1) for t in ("{a}", "{b}")])
is_over = True
for l in m.links("ship-1"):
    l.rate = None
m.heal()
m.sync(key="{a}sync")
if not all(map(is_right, m.p)):
    bug("the end")
print([m.status(n)["staged_bytes"] for n in m.p])
verdict(not wrong, f"{top} files, {len(wrong)} wrong")
