"""What the loads here share: a client that never resends, and faults. Arguments are name=value."""

import collections
import itertools
import random
import traceback

from rig import *

ARG = dict(a.split("=", 1) for a in sys.argv[1:] if "=" in a)
seed, END, faults = (
    int(ARG.get("seed", 1)),
    float(ARG.get("secs", 40)),
    [] if CONTROL else ARG.get("faults", "move,stop").split(","),
)
serial, events, T0 = itertools.count(1), [], [now()]


def clock():
    return now() - T0[0]


def unsure(r):
    return isinstance(r, Err) and r.startswith(("UNCERTAIN", "CLOSED"))


def cluster(holds, **k):
    net = Net(
        int(ARG.get("depots", 4)),
        holds,
        int(ARG.get("copies", 3)),
        relayed=["ships"] + ["depots"] * ("far" in faults or "reset" in faults),
        delay=float(ARG.get("delay", 0.01)),
        head='horizon="5s"' if "fold" in faults else "",
        stalls="slowdisk" in faults,
        **k,
    )
    time.sleep(4)
    T0[0] = now()
    return net


class Client:
    def __init__(s, net, cell, name):
        s.net, s.cell, s.name, s.r, s.c, s.at, s.gen = net, cell, name, random.Random(f"{seed}{name}"), None, cell, 0

    def drop(s):
        s.c and s.c.close()
        s.c = None

    def send(s, *cmds):
        s.t0 = s.t1 = clock()
        out = []
        try:
            if not s.c:
                s.at = s.at or s.r.choice(s.net.depots)
                s.c = Conn((s.net.port if s.cell else s.net.cluster)[s.at], 20)
                s.gen += 1
        except OSError:
            s.at = s.cell
            time.sleep(0.2)
            return [Err("UNSENT")] * len(cmds)
        try:
            s.t0 = clock()
            s.c.s.sendall(b"".join(map(encode, cmds)))
            for _ in cmds:
                out.append(s.c.read())
        except OSError:
            s.drop()
            out += [Err("CLOSED")] * (len(cmds) - len(out))
        s.t1 = clock()
        for e in [e for e in out if isinstance(e, Err)]:
            errors[e[:60] if not e.startswith("MOVED") else "MOVED"] += 1
            if e.startswith("MOVED"):
                s.drop()
                s.at = next(d for d, p in s.net.cluster.items() if e.endswith(f":{p}"))
            if "about to close" in e:
                s.drop()
        return out

    def run(s, f, gap):
        while clock() < END:
            try:
                f(s)
            except Exception:
                traceback.print_exc()
                s.drop()
            time.sleep(s.r.random() * gap)


errors = collections.Counter()


def inflict(net, tags, kinds, gap, rnd):
    while kinds and clock() < END - 3:
        time.sleep(rnd.random() * gap)
        f, x, t, span, r = (
            rnd.choice(kinds),
            rnd.choice(net.depots),
            clock(),
            rnd.choice([0.3, 0.9, 1.3, 2.5, 3.5, 5]),
            None,
        )
        try:
            if f in ("move", "split"):
                at = json.loads(net.ask(x, "MESH", "LOCATE", rnd.choice(tags) + f"b{rnd.randrange(999)}x", timeout=5))
                homes = [h for h in at["replicas"] if h in net.depots]
                d = x
                x = (
                    ("SPLIT", at["slot"], at["position"])
                    if f == "split"
                    else (
                        "MOVE",
                        at["slot"],
                        rnd.choice(homes),
                        rnd.choice([h for h in net.depots if h not in homes] or homes),
                    )
                )
                r = net.ask(d, "MESH", *x, timeout=5)
            elif f == "hold":
                d, x = x, (rnd.choice(["HOLD", "RELEASE"]), net.ships[-1], rnd.choice(tags))
                r = net.ask(d, "MESH", *x, timeout=5)
            elif f == "drain":
                net.ok(x, "MESH", "DRAIN", x)
                time.sleep(span)
                r = net.ok(x, "MESH", "ADMIT", x)
            elif f in ("kill", "stop", "shipkill"):
                x = rnd.choice(net.ships) if f == "shipkill" else x
                if net.p[x].poll() is None:
                    net.stop(x, 30) if f == "stop" else net.kill(x)
                    time.sleep(span)
                    net.start(x)
                    time.sleep(4)
            elif f == "pause":
                net.freeze(x)
                time.sleep(span)
                net.thaw(x)
                time.sleep(1)
            elif f == "slowdisk":
                net.stall(x, r := rnd.choice([100, 600, 1500, 9000]))
                time.sleep(span * 1.5)
                net.stall(x, 0)
            elif f == "cut":
                net.cut(x, net.depots)
                time.sleep(span)
                net.heal(x, net.depots)
            elif f == "pair":
                x = tuple(rnd.sample(net.depots, 2))
                net.cut(x[0], x[1:], r := rnd.choice(["both", "in"]))
                time.sleep(span * 1.5)
                net.heal(x[0], x[1:])
                time.sleep(1)
            elif f == "reset":
                x = rnd.choice(list(net.lines))
                for k in list(net.lines[x].socks):
                    try:
                        k.shutdown(2)
                    except OSError:
                        pass
            elif f == "dark":
                x = rnd.choice(net.ships)
                net.cut(x)
                time.sleep(span * 1.5)
                net.heal(x)
        except (OSError, ValueError, AssertionError, KeyError) as e:
            r = repr(e)
        events.append((f, x, round(t, 2), round(clock(), 2), str(r)[:30]))


def trouble(net, tags):
    """Runs the faults to the end of the load."""
    kinds = [
        (("move", "split", "hold", "drain"), 3),
        (("dark",), 6),
        (("shipkill",), 20),
        (("kill", "stop", "pause", "slowdisk", "cut", "pair", "reset"), 4),
    ]
    return [
        spawn(inflict, net, tags, [f for f in faults if f in g], gap, random.Random(seed * 7 + i))
        for i, (g, gap) in enumerate(kinds)
    ]


def calm(net):
    net.heal()
    dead = [x for x, p in net.p.items() if p.poll() is not None]
    for x in dead:
        print("DIED", x, net.log(x)[-1500:])
        net.start(x)
    try:
        net.level(t=60)
        net.settled(t=30)
        time.sleep(3)
        net.level(t=20)
    except TimeoutError:
        print("NOT LEVEL")
    print(
        len(events),
        "faults;",
        [e for e in errors.most_common() if not e[0].startswith(("NOGROUP", "WRONGTYPE", "BUSYG"))][:14],
    )
    return dead


def near(t):
    return [e for e in events if e[2] - 1 < t < e[3] + 3]
