"""Short streams, lists and sorted sets are filled at all cells, while ships go dark and work off backlogs on thin lines. Each queue is emptied either at the core or at one ship.
Every entry must be given once, and none may stay pending. Options: seed=N seconds=N bulk=N; `control` has no faults."""

import collections
import random

from rig import *

O = dict(seed=1, seconds=110, bulk=1500, horizon="3s", faults="dark,dark,dark,move,split,kill")
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
R, T0, bugs, count = random.Random(O["seed"]), now(), [], collections.Counter()
net = Net(
    3,
    [["{a}"]] * 3,
    copies=2,
    neighbors=[("s1", "s2")],
    head=f'horizon="{O["horizon"]}"',
    flags=lambda n: ("--memory", "256MiB"),
)


def say(*a):
    print(f"{now() - T0:6.1f}", *a, flush=True)


def bug(*a):
    bugs.append(a)
    len(bugs) < 12 and say("WRONG", *a)


QUEUES = {
    f"{{a}}{kind}:{at}:{i}": at for kind in "xlz" for at in ("core", "s1", "s3") for i in range(2 if kind == "x" else 1)
}
sure, maybe, given, doubted = set(), set(), {}, set()
running = filling = True
for k in QUEUES:
    k[3] == "x" and net.ok("d1", "XGROUP", "CREATE", k, "g", "$", "MKSTREAM")
net.level()


def call(box, n, *cmd):
    try:
        box[0] = box[0] or net.c(n, 20)
    except OSError:
        return Err("DOWN")
    try:
        got = box[0](*cmd)
    except OSError:
        got, box[0] = Err("UNCERTAIN"), None
    count[cmd[0], got.split()[0] if isinstance(got, Err) else "ok"] += 1
    return got


def producer(n):
    r, box, i = random.Random(R.random()), [None], 0
    while filling:
        time.sleep(r.random() * 0.12)
        k = r.choice(list(QUEUES))
        i += 1
        v = f"{n}-{i}"
        maybe.add((k, v))
        if r.random() < 0.5:
            call(box, n, "TYPE", k)
        if not isinstance(
            call(box, n, *{"x": ("XADD", k, "*", "v", v), "l": ("RPUSH", k, v), "z": ("ZADD", k, i, v)}[k[3]]), Err
        ):
            sure.add((k, v))


def consumer(n):
    r, box, mine = (
        random.Random(R.random()),
        [None],
        [k for k, at in QUEUES.items() if at == (n if n in net.ships else "core")],
    )
    while running:
        time.sleep(r.random() * 0.1)
        k = r.choice(mine)
        r.random() < 0.05 and call(box, n, "MESH", "READS", r.choice(["STRICT", "MERGED"]))
        got = call(
            box,
            n,
            *{
                "x": ("XREADGROUP", "GROUP", "g", n, "COUNT", 8, "STREAMS", k, ">"),
                "l": ("LPOP", k, 8),
                "z": ("ZPOPMIN", k, 8),
            }[k[3]],
        )
        if isinstance(got, Err):
            got.startswith("UNCERTAIN") and doubted.add(k)
            continue
        for v in [e[1][1] for e in got[0][1]] if got and k[3] == "x" else (got or [])[:: 2 if k[3] == "z" else 1]:
            if (k, v) in given or (k, v) not in maybe:
                bug("given again", k, v, given.get((k, v)), n)
            given[k, v] = n, round(now() - T0, 1)
        for cmd in [("XACK", k, "g"), ("XDEL", k)] if got and k[3] == "x" else []:
            while isinstance(call(box, n, *cmd, *[e[0] for e in got[0][1]]), Err):
                time.sleep(0.2)


busy = set()


def fault(kind, r):
    n = r.choice(net.ships)
    if kind in ("move", "split"):
        at = net.locate(r.choice(list(QUEUES)))
        homes = [x for x in at["replicas"] if x in net.depots]
        others = [x for x in net.depots if x not in homes]
        return (
            net.ask("d1", "MESH", "SPLIT", at["slot"], at["position"])
            if kind == "split"
            else others and net.ask("d1", "MESH", "MOVE", at["slot"], r.choice(homes), others[0])
        )
    if n in busy:
        return
    busy.add(n)
    if kind == "kill":
        net.kill(n)
        time.sleep(1)
        net.start(n)
        net.ok(n, "GET", "{a}x")
    else:
        net.thin(n, 800)
        net.cut(n, net.depots)
        for w in r.choice([["d1"], [n], ["d1", n]]):
            net.c(w).pipe([("SET", f"{{a}}bulk:{r.randrange(9000)}", r.randbytes(1500)) for _ in range(O["bulk"])])
        time.sleep(5)
        net.heal(n, net.depots)
        time.sleep(25)
        net.thin(n)
    busy.discard(n)


ps, cs, fs = [spawn(producer, n) for n in net.cells], [spawn(consumer, n) for n in net.depots + ["s1", "s3"]], []
while now() < T0 + O["seconds"]:
    CONTROL or fs.append(spawn(fault, R.choice(O["faults"].split(",")), random.Random(R.random())))
    time.sleep(R.random() * 6)
filling = False
[t.join() for t in ps + fs]
net.level()
time.sleep(10)
running = False
[t.join() for t in cs]
net.level()
c = net.c("d1")
for k in QUEUES:
    if k not in doubted and (lost := [v for q, v in sure if q == k and (q, v) not in given]):
        bug("never given", k, len(lost), lost[:4], c({"x": "XLEN", "l": "LLEN", "z": "ZCARD"}[k[3]], k))
    if k[3] == "x" and k not in doubted and (pending := c("XPENDING", k, "g"))[0]:
        bug("pending", k, pending)
say(dict(count), "doubted", doubted, sum(net.status(n)["fetched_reads"] for n in net.cells))
verdict(not bugs, f"{len(bugs)} wrong of {len(given)} entries")
