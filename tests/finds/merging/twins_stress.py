"""Each history is played on a small key and on its twin, which differs only in having many filler members where the small one has one. Cells write while they are
cut off, and meet in random groups. The twins must give the same replies, contents, lives and conflicts, and the large one's counts and ranks must fit its contents.
Options: seed=N seconds=N pairs=N fill=N horizon=T lives=0|1 finals=0|1 types=0|1; `control` never cuts or restarts a cell."""

import collections
import random

from rig import *

O = dict(
    seed=1, seconds=200, pairs=40, fill=1200, horizon="2s", lives=1, finals=1, types=1, ships=2, memory="256MiB", ops=3
)
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
R, T0, N, bugs, count = random.Random(O["seed"]), now(), O["fill"], [], collections.Counter()
net = Net(
    2,
    [["{a}"]] * O["ships"],
    copies=2,
    neighbors=[("s1", "s2")],
    head=f'horizon="{O["horizon"]}"',
    flags=lambda n: ("--memory", O["memory"]),
)


def say(*a):
    print(f"{now() - T0:6.1f}", *a, flush=True)


HOT = "abcd"
FILL = {1: ["p0"], N: [f"p{i}" for i in range(N)]}


class Pair:
    def __init__(s, i):
        s.kind, s.keys, s.log = "hzse"[i % 4], (f"{{a}}small{i}", f"{{a}}large{i}"), []

    def wrong(s, *a):
        bugs.append(a)
        say("WRONG", s.keys, *a)
        pairs.remove(s)
        print(*s.log[-40:], sep="\n")


pairs = [Pair(i) for i in range(O["pairs"])]


def filler(kind, key, n, is_counted):
    ms = FILL[n]
    if kind == "h":
        return (
            [("HINCRBY", key, m, 1) for m in ms] if is_counted else [("HSET", key, *[x for m in ms for x in (m, "1")])]
        )
    if kind == "z":
        return [("ZINCRBY", key, 1, m) for m in ms] if is_counted else [("ZADD", key, *[x for m in ms for x in (5, m)])]
    return [("SADD", key, *ms)] if kind == "s" else [("EDGE.ADD", key, m, "q", 1) for m in ms]


def op(p):
    """A function from a key and its fillers' number to commands."""
    kind = R.choice("hzsen") if O["types"] and R.random() < 0.06 else p.kind
    m, v, x = R.choice(HOT), R.randint(1, 9), R.random()
    one = lambda *c: lambda k, n: [[k if a is ... else a for a in c]]
    final = ("MESH", "FINAL") if O["finals"] and R.random() < 0.5 else ()
    if kind == "n":
        return R.choice([one("SET", ..., v), one("INCR", ...)])
    if x < 0.2:
        is_counted = R.random() < 0.3
        return lambda k, n: filler(kind, k, n, is_counted)
    if x < 0.3:
        return one(*(final if R.random() < 0.6 else ()), "DEL", ...)
    if x < 0.42 and O["lives"]:
        return R.choice(
            [one("PEXPIREAT", ..., int(now() * 1000) + R.choice([300, 2000, 6000, 20000, 10**7]))] * 3
            + [one("PERSIST", ...)]
        )
    if x < 0.65:
        return one(
            *final,
            *{"h": ("HDEL", ..., m), "z": ("ZREM", ..., m), "s": ("SREM", ..., m), "e": ("EDGE.DEL", ..., m, "q")}[
                kind
            ],
        )
    return R.choice(
        {
            "h": [one("HSET", ..., m, v), one("HINCRBY", ..., m, v)],
            "z": [one("ZADD", ..., v, m), one("ZINCRBY", ..., v, m)],
            "s": [one("SADD", ..., m)],
            "e": [one("EDGE.ADD", ..., m, "q", v)],
        }[kind]
    )


def looks(k):
    return [
        ("TYPE", k),
        ("PEXPIRETIME", k),
        ("GET", k),
        ("HGETALL", k),
        ("HLEN", k),
        ("ZRANGE", k, 0, -1, "WITHSCORES"),
        ("ZCARD", k),
        ("ZCOUNT", k, 3, 7),
        *[("ZRANK", k, m) for m in HOT],
        ("SMEMBERS", k),
        ("SCARD", k),
        ("EDGE.IN", k, "q"),
        ("EDGE.COUNT", k),
        ("HRANDFIELD", k, 10**5),
        ("SRANDMEMBER", k, 10**5),
        ("HMGET", k, *HOT),
        ("ZMSCORE", k, *HOT),
        ("SMISMEMBER", k, *HOT),
        ("EXISTS", k),
    ]


def digest(r, n):
    """The state without fillers, or what is wrong with it."""
    t, life, text, h, hlen, z, zcard, zcount, *r = r
    ranks, (s, scard, e, ecount, hr, sr, hm, zm, sm, exists) = r[:4], r[4:]
    if t == "none":
        return t, life, exists, [x for x in (text, h, hlen, z, zcard, s, scard, e, ecount) if x]
    if t == "string":
        return t, life, text
    if t == "graph":
        e = [y for x in e for y in x] if e and isinstance(e[0], list) else e
    flat, size = {
        "hash": (h, hlen),
        "zset": (z, zcard),
        "graph": (e, ecount),
        "set": ([y for x in s for y in (x, 1)] if t == "set" else 0, scard),
    }[t]
    d = dict(zip(flat[::2], flat[1::2]))
    faults = []
    if size != len(d) or len(flat) != 2 * size or not size:
        faults.append(("size", size, len(d)))
    if t == "zset" and (
        ranks != [list(d).index(m) if m in d else None for m in HOT]
        or zcount != sum(3 <= float(x) <= 7 for x in d.values())
        or sorted(d, key=lambda m: (float(d[m]), m)) != list(d)
    ):
        faults.append(("ranks", ranks, zcount))
    if t in ("hash", "set") and sorted(hr if t == "hash" else sr) != sorted(d):
        faults.append("random")
    if t != "graph" and {"hash": hm, "zset": zm, "set": [x or None for x in sm] if t == "set" else 0}[t] != [
        d.get(m) for m in HOT
    ]:
        faults.append("members")
    if len({d.get(m) for m in FILL[n]}) > 1:
        faults.append(("fillers", collections.Counter(d.get(m) for m in FILL[n])))
    return t, life, {m: d.get(m) for m in [*HOT, "p0"]}, faults and ("FAULTS", n, faults)


def multi(c, cmds):
    for _ in range(20):
        r = c.pipe([("MULTI",), *cmds, ("EXEC",)])[-1]
        if not isinstance(r, Err):
            return r
        count[r[:40]] += 1
        if not r.startswith(("BEHIND", "NOTREADY", "OVERLOAD", "EXECABORT", "NOREPLICA")):
            return r
        time.sleep(0.3)
    return r


def conn(n):
    until(lambda: not isinstance(net.ask(n, "GET", "{a}x"), Err), 60)
    c = net.c(n)
    c("MESH", "READS", "LOCAL")
    return c


def compare(c, n, p):
    a, b = looks(p.keys[0]), looks(p.keys[1])
    r = multi(c, a + b)
    count["looks"] += 1
    if isinstance(r, Err):
        return p.wrong(n, r)
    small, large = digest(r[: len(a)], 1), digest(r[len(a) :], N)
    p.log.append((round(now() - T0, 1), n, "shows", small))
    if small != large:
        return p.wrong(n, small, large)
    return small


def write(n):
    c = conn(n)
    for p in R.sample(pairs, len(pairs) * 2 // 3):
        for _ in range(R.randint(1, O["ops"])):
            f = op(p)
            a, b = f(p.keys[0], 1), f(p.keys[1], N)
            r = multi(c, a + b)
            count["writes"] += 1
            p.log.append((round(now() - T0, 1), n, a[0], r if isinstance(r, Err) else r[0]))
            if isinstance(r, Err):
                say("refused", n, a, r)
                pairs.remove(p)
                break
            if r[0] != r[len(a)] and not any("p0" == x for x in a[0]):
                p.wrong(n, a, r[0], r[len(a)])
                break
        else:
            R.random() < 0.3 and compare(c, n, p)


WRITERS = ["d1"] + net.ships
side = lambda n: net.depots if n == "d1" else [n]


def meet(group):
    cells = [x for n in group for x in side(n)]
    net.heal() if len(cells) == len(net.cells) else [net.heal(x, cells) for x in cells]
    mark = str(now())
    for n in group:
        conn(n)("SET", "{a}mark" + n, mark)

    # A cell that is still cut from the others is never level, so each side's last write tells that the rest has come.
    def is_met():
        cs = [conn(x) for x in cells]
        if not all(c("MGET", *["{a}mark" + n for n in group]) == [mark] * len(group) for c in cs):
            return False
        return all(
            not s["backlog_bytes"] and not s.get("staged_bytes") for s in map(net.status, cells) if "d1" in group
        )

    until(is_met, 100, "meeting")
    "d1" in group and len(cells) == len(net.cells) and net.level()
    time.sleep(1.5)
    for p in pairs:
        p.log.append((round(now() - T0, 1), "MEET", group))
    return cells


while now() - T0 < O["seconds"] and len(bugs) < 8:
    if not CONTROL:
        [net.cut(side(n)) for n in WRITERS]
        time.sleep(0.3)
    for n in R.sample(WRITERS, len(WRITERS)):
        write(n)
        CONTROL and net.level()
    if not CONTROL and R.random() < 0.5:
        n = R.choice(net.cells)
        R.choice([net.kill, lambda n: net.stop(n, 5)])(n)
        net.start(n)
        [p.log.append(("RESTART", n)) for p in pairs]
    group = WRITERS if R.random() < 0.6 else ["d1", R.choice(net.ships)]
    cells = meet(group)
    if R.random() < 0.3:
        time.sleep(6)
    cs = {n: conn(n) for n in cells}
    for p in list(pairs):
        for attempt in range(3):
            got = []
            for n in R.sample(cells, 2):
                if p in pairs:
                    got.append(compare(cs[n], n, p))
            if p not in pairs or got[0] == got[1]:
                break
            time.sleep(1)
        else:
            p.wrong("replicas differ", got)
    say("met", group, len(pairs), dict(count))
for n in net.cells:
    for l in [l for l in net.log(n).splitlines() if "panic" in l or "ERROR" in l or "repair" in l][:3]:
        say(n, l[:300])
verdict(not bugs, f"{len(bugs)} pairs differ after {count['writes']} writes and {count['looks']} looks")
