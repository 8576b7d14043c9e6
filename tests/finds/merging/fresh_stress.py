"""Ships on thin lines work off long backlogs both ways, beside a busy tag that they all hold, so that its windows are shared and rationed. Each probe key has one
writer, and readers at every cell check each reply against the writes that were due. Options: seed=N seconds=N ships=N depots=N copies=N kbit=N bulk=N faults=a,b;
`control` has no backlog and no faults."""

import collections
import random

from rig import *

O = dict(
    seed=1,
    seconds=200,
    ships=5,
    depots=3,
    copies=2,
    kbit=800,
    bulk=5000,
    faults="move,split,hold,kill,stop,cut",
    gap=8.0,
    horizon="3s",
    noise=600,
    members=0,
)
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
R, T0, bugs, count, lag = random.Random(O["seed"]), now(), [], collections.Counter(), collections.Counter()
net = Net(
    O["depots"],
    [["{a}", "{b}"]] * O["ships"] + [["{b}"]],
    copies=O["copies"],
    neighbors=[("s1", "s2")],
    head=f'horizon="{O["horizon"]}"',
    flags=lambda n: ("--memory", "256MiB"),
)


def say(*a):
    print(f"{now() - T0:6.1f}", *a, flush=True)


def bug(*a):
    bugs.append(a)
    len(bugs) < 30 and say("WRONG", *a)


END, sound = now() + O["seconds"], {n: 0 for n in net.cells}


class Probe:
    """Its states in order, each with the time of its acknowledgement. `sent` counts those that may have been applied."""

    def __init__(s, n, key):
        s.n, s.key, s.states, s.times, s.is_lost = n, key, [None], [0], False

    def read(s):
        return {
            "s": ("GET", s.key),
            "c": ("GET", s.key),
            "h": ("HGET", s.key, "f"),
            "z": ("ZSCORE", s.key, "f"),
            "j": ("JSON.GET", s.key, ".f"),
        }[s.key[3]]

    def next(s, r):
        k, v, last = s.key, len(s.states), s.states[-1]
        final = ("MESH", "FINAL") * (r.random() < 0.5)
        more = int(last or 0) + v
        if last is not None and r.random() < 0.3:
            return (
                *final,
                *r.choice([("DEL", k)] + {"h": [("HDEL", k, "f")], "z": [("ZREM", k, "f")]}.get(k[3], [])),
            ), None
        return {
            "s": (("SET", k, v), v),
            "c": (("INCRBY", k, v), more),
            "h": (("HINCRBY", k, "f", v), more),
            "z": (("ZINCRBY", k, v, "f"), more),
            "j": (("JSON.SET", k, "$", '{"f":%d}' % v), v),
        }[k[3]]


probes = {
    n: [Probe(n, f"{t}{kind}:{n}:{i}") for t in ("{a}", "{b}") for kind in "schzj" for i in range(3)] for n in net.cells
}
ALL = [p for ps in probes.values() for p in ps]


def writer(n):
    r, c = random.Random(R.random()), None
    while now() < END:
        time.sleep(0.15)
        p = r.choice(probes[n][::3] if r.random() < 0.9 else probes[n])
        if p.is_lost:
            continue
        try:
            c = c or net.c(n, 20)
        except OSError:
            continue
        cmd, v = p.next(r)
        p.states.append(v)
        p.times.append(1e18)
        try:
            got = c(*cmd)
        except OSError:
            got, c = Err("UNCERTAIN"), None
        if not isinstance(got, Err):
            p.times[-1] = now()
        elif got.startswith("UNCERTAIN"):
            p.is_lost = True
        else:
            p.states.pop()
            p.times.pop()


def reader(n, mode):
    r, c = random.Random(R.random()), None
    while now() < END:
        time.sleep(0.08)
        p = r.choice(ALL)
        try:
            if not c:
                c, past = net.c(n, 20), {}
                c("MESH", "READS", mode)
            t = now()
            got = c(*p.read())
        except OSError:
            c = None
            continue
        if isinstance(got, Err):
            count[mode, got.split()[0]] += 1
            continue
        if p.is_lost:
            continue
        v = got and int(got)
        states = list(p.states)
        fits = [i for i, x in enumerate(states) if x == v and i >= past.get(p, 0)]
        if not fits:
            bug("went back or never was", n, mode, p.key, v, states[-5:], past.get(p))
            continue
        past[p] = fits[0]
        missed = p.times[fits[-1] + 1] if fits[-1] + 1 < len(p.times) else t
        links = 1 + (n in net.ships) + (p.n in net.ships) + (O["copies"] > 2) + 1 * (O["depots"] > O["copies"])
        bound = {"STRICT": 5 * links, "MERGED": 60, "LOCAL": 1e9}[mode]
        age = t - max(missed, sound[n], sound[p.n], *[sound[d] for d in net.depots])
        count[mode, "ok"] += 1
        lag[mode, p.key[:3]] = max(lag[mode, p.key[:3]], round(age, 1))
        if age > bound:
            bug(
                "old",
                n,
                mode,
                p.key,
                v,
                "age",
                round(age, 1),
                "written at",
                round(missed - T0, 1),
                states[fits[-1] :][:4],
            )


def noisy():
    r, c = random.Random(0), None
    while now() < END:
        time.sleep(0.2)
        try:
            c = c or net.c("d1", 20)
            c.pipe([("SET", f"{{a}}noise:{r.randrange(800)}", r.randbytes(24)) for _ in range(O["noise"] // 5)])
        except OSError:
            c = None


def linked(n):
    until(
        lambda: (
            any(x in net.depots for x in (lambda s: s.get("linked") or s["links"])(net.status(n)))
            if 0
            else not isinstance(net.ask(n, "GET", "{elsewhere}"), Err)
        ),
        90,
    )
    sound[n] = now() + 2


def bulk(n, size):
    c = net.c(n)
    [c.pipe([("SET", f"{{b}}bulk:{n}:{i + j}", R.randbytes(2000)) for j in range(100)]) for i in range(0, size, 100)]


for i in range(0, O["members"], 500):
    [
        net.c("d1").pipe(
            [
                (("HSET", p.key) if p.key[3] == "h" else ("ZADD", p.key))
                + tuple(x for j in range(i, i + 500) for x in (j, j))
                for p in ALL[::3]
                if p.key[3] in "hz"
            ]
        )
    ]
net.level()
if not CONTROL:
    for n in net.ships:
        sound[n] = 1e18
        net.thin(n, O["kbit"])
    net.cut(net.ships)
ts = (
    [spawn(writer, n) for n in net.cells]
    + [spawn(reader, n, m) for n in net.cells for m in ("STRICT", "MERGED")]
    + [spawn(reader, "s3", "LOCAL"), spawn(noisy)]
)
if not CONTROL:
    bulk("d1", O["bulk"])
    bulk("s3", O["bulk"])
    bulk("s1", O["bulk"] // 2)
    time.sleep(8)
    net.heal()
    say("healed")
    [t.join() for t in [spawn(linked, n) for n in net.ships]]
    say("linked")
while now() < END:
    time.sleep(R.random() * 2 * O["gap"])
    kind, d, n = R.choice(O["faults"].split(",")), R.choice(net.depots), R.choice(net.ships)
    if CONTROL or now() > END:
        continue
    at = net.locate(R.choice(ALL).key)
    homes = [x for x in at["replicas"] if x in net.depots]
    others = [x for x in net.depots if x not in homes]
    if kind == "split":
        say(kind, net.ask(d, "MESH", "SPLIT", at["slot"], at["position"]))
    if kind == "move" and others:
        say(kind, at["slot"], net.ask(d, "MESH", "MOVE", at["slot"], R.choice(homes), R.choice(others)))
    if kind == "hold":
        cmd = R.choice(["HOLD", "RELEASE"]), R.choice([n, net.ships[-1]]), R.choice(["{a}", "{b}"])
        say(*cmd, net.ask(d, "MESH", *cmd))
    if kind in ("kill", "stop", "cut", "depot"):
        n = d if kind == "depot" else n
        sound[n] = 1e18
        say(kind, n)
        if kind == "cut":
            net.cut(n)
            time.sleep(R.choice([2, 6, 20]))
            net.heal(n)
        else:
            (net.stop if kind == "stop" else net.kill)(n)
            time.sleep(R.random() * 3)
            net.start(n)
        linked(n)
    say(dict(lag), [net.status(n)["backlog_bytes"] >> 20 for n in net.cells])
    lag.clear()
[t.join() for t in ts]
say(dict(count))
for n in net.cells:
    if net.p[n].poll() is not None:
        bug("died", n)
    for l in [l for l in net.log(n).splitlines() if "panic" in l or "ERROR" in l or "repair" in l][:3]:
        say(n, l[:300])
verdict(not bugs, f"{len(bugs)} wrong of {sum(count.values())} reads")
