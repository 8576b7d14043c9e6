"""Stock under holds, releases, moves, splits, cuts and kills. No more may be issued than was added, and at the end, once what released ships had is reclaimed,
the core can issue exactly the rest. Options: seed=N seconds=N horizon=T; `control` has no faults."""

import collections
import random

from rig import *

O = dict(seed=1, seconds=150, horizon="10d", phase=35, faults="hold,hold,hold,move,split,cut,kill")
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
R, T0, bugs, count = random.Random(O["seed"]), now(), [], collections.Counter()
TAGS = ["{a}", "{b}", "{c}", "{d}"]
net = Net(
    3,
    [["{a}", "{b}"], ["{b}", "{c}"], ["{a}", "{z}"]],
    copies=2,
    neighbors=[("s1", "s2")],
    head=f'horizon="{O["horizon"]}"',
    flags=lambda n: ("--memory", "256MiB"),
)


def say(*a):
    print(f"{now() - T0:6.1f}", *a, flush=True)


def bug(*a):
    bugs.append(a)
    say("WRONG", *a)


KEYS = [f"{t}stock{i}" for t in TAGS for i in range(2)]
low, high = collections.Counter(), collections.Counter()
lock = threading.Lock()


def worker(n, seed):
    r, c = random.Random(seed), None
    while running:
        time.sleep(r.random() * 0.06)
        k, v = r.choice(KEYS), r.randint(1, 9)
        cmd = r.choice(
            [
                ("STOCK.ADD", k, v),
                ("STOCK.TAKE", k, v),
                ("STOCK.TAKE", k, v),
                ("STOCK.GIVE", k, r.choice(net.cells), v),
                ("STOCK.SHARES", k),
            ]
            + [("STOCK.RECLAIM", k, r.choice(net.ships))] * (n in net.depots)
        )
        try:
            c = c or net.c(n, 20)
        except OSError:
            continue
        try:
            got = c(*cmd)
        except OSError:
            got, c = Err("UNCERTAIN"), None
        word = got.split()[0] if isinstance(got, Err) else "ok"
        count[cmd[0], word] += 1
        d = {"STOCK.ADD": v, "STOCK.TAKE": -v}.get(cmd[0], 0)
        if cmd[0] == "STOCK.SHARES" and word == "ok" and any(x < 0 for x in got[1::2]):
            bug("below zero", n, k, got)
        with lock:
            if word == "ok":
                low[k] += d
                high[k] += d
            if word == "UNCERTAIN":
                low[k] += min(d, 0)
                high[k] += max(d, 0)


busy = set()


def fault(kind, r):
    d, n = r.choice(net.depots), r.choice(net.cells)
    try:
        if kind == "hold":
            return net.ask(
                d, "MESH", r.choice(["HOLD", "RELEASE", "RELEASE"]), r.choice(net.ships), r.choice(TAGS), timeout=20
            )
        if kind in ("move", "split"):
            at = json.loads(net.ask(d, "MESH", "LOCATE", r.choice(KEYS)))
            homes = [x for x in at["replicas"] if x in net.depots]
            others = [x for x in net.depots if x not in homes]
            return (
                net.ask(d, "MESH", "SPLIT", at["slot"], at["position"])
                if kind == "split"
                else others and net.ask(d, "MESH", "MOVE", at["slot"], r.choice(homes), r.choice(others))
            )
    except (OSError, ValueError):
        return
    if n in busy:
        return
    busy.add(n)
    if kind == "cut":
        net.cut(n)
        time.sleep(r.choice([1, 6, 10]))
        net.heal(n)
    else:
        net.kill(n)
        time.sleep(r.random() * 3)
        net.start(n)
    busy.discard(n)


while now() - T0 < O["seconds"] and not bugs:
    running = True
    ts = [spawn(worker, n, R.random()) for n in net.cells]
    end = now() + O["phase"]
    while now() < end:
        CONTROL or ts.append(spawn(fault, R.choice(O["faults"].split(",")), random.Random(R.random())))
        time.sleep(R.random() * 2.5)
    running = False
    [t.join() for t in ts]
    net.level()
    net.settled()
    time.sleep(5)
    c = net.c("d1")
    for k in KEYS:
        total = c("STOCK.GET", k)[0]
        shares = c("STOCK.SHARES", k)
        if (
            not max(low[k], 0) <= total <= high[k]
            or any(x < 0 for x in shares[1::2])
            or sum(shares[1::2]) != total
            or c("MESH", "CONFLICTS", k) != "[]"
        ):
            bug(k, total, low[k], high[k], shares, c("MESH", "CONFLICTS", k))
        claims = [c("STOCK.RECLAIM", k, n) for n in net.ships]
        net.level()
        for attempt in range(5):
            if not isinstance(got := c("STOCK.TAKE", k, total), Err):
                low[k] = high[k] = 0
                break
            time.sleep(2)
        else:
            bug("stranded", k, total, shares, claims, c("STOCK.SHARES", k), got, net.locate(k))
    say(dict(count))
verdict(not bugs, f"{len(bugs)} wrong after {sum(count.values())} requests")
