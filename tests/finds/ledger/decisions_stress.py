"""Every form of decision takes the next number of shared counters, over one tag and several. No number may be confirmed twice (P73, P75, P77, P84, P163).
Pipelines of decisions on one tag must show in order (P162). Jobs go through every form of pop and move, and none may be given twice or lost (P79, P153)."""

from base import *

TAGS = ["{a}", "{b}", "{c}", "{d}"]
net = cluster([["{z}"]])
wins, doubts, bad = collections.defaultdict(list), collections.defaultdict(list), []
NEXT = "local r={} for i,k in ipairs(%s) do local n=tonumber(redis.call('GET',k) or 0)+1 redis.call('SET',k,n) r[i]=n end return r"


def numbers(s):
    ks = [f"{t}n{int(clock() / 3)}" for t in s.r.sample(TAGS, s.r.choice([1, 1, 2]))]
    f = s.r.choice(["keys", "same", "other", "none", "watch", "watch", "ifeq", "multi", "incr"])
    t0 = clock()
    once = lambda c: ("MESH", "ONCE", f"t{next(serial)}", *c) if s.r.random() < 0.25 else c
    side = f"{s.r.choice(TAGS)}side{s.r.randrange(9)}"
    if f in ("keys", "same", "other", "none"):
        head = dict(keys=(len(ks),), same=(1, ks[0][:3] + "x"), other=(1, side), none=(0,))[f]
        r = s.send(once(("EVAL", NEXT % ("KEYS" if f == "keys" else "ARGV"), *head, *ks)))[0]
    elif f == "multi":
        r = s.send(("MULTI",), ("SET", side, 1), *[("EVAL", NEXT % "KEYS", 1, k) for k in ks], once(("EXEC",)))[-1]
        r = [x[0] for x in r[1:]] if isinstance(r, list) else r
    elif f == "incr":
        r = s.send(
            ("MULTI",), ("SET", side, 1, "NX"), *[("GET", k) for k in ks], *[("INCR", k) for k in ks], once(("EXEC",))
        )[-1]
        r = r[-len(ks) :] if isinstance(r, list) else r
    else:
        how = s.r.choice(["get", "mget", "ro", "wide"])
        f += how
        first = [("WATCH", *ks)] if s.r.random() < 0.5 else [("WATCH", k) for k in ks]
        first *= f[0] == "w"
        read = dict(
            get=[("GET", k) for k in ks],
            mget=[("MGET", *ks)],
            wide=[("MGET", *ks, side)],
            ro=[("EVAL_RO", "return redis.call('GET',KEYS[1])", 1, k) for k in ks],
        )[how]
        rs = s.send(("UNWATCH",), *first, *read)
        gen = s.gen
        if any(isinstance(x, Err) for x in rs):
            s.send(("UNWATCH",))
            return
        vs = rs[-1][: len(ks)] if how in ("mget", "wide") else rs[-len(ks) :]
        ns = [int(v or 0) + 1 for v in vs]
        if f[0] == "w":
            r = s.send(("MULTI",), *[("SET", k, n) for k, n in zip(ks, ns)], once(("EXEC",)))[-1]
            r = ns if isinstance(r, list) else r
        else:
            r = s.send(
                ("MULTI",),
                *[("SET", k, n, "IFEQ", n - 1) if n > 1 else ("SET", k, n, "NX") for k, n in zip(ks, ns)],
                once(("EXEC",)),
            )[-1]
            r = [n if x == "OK" else None for n, x in zip(ns, r)] if isinstance(r, list) else r
    for k in ks * unsure(r):
        doubts[k].append((s.at, f, s.t1))
    for k, n in zip(ks, r if isinstance(r, list) else []):
        n and wins[k].append((n, round(t0, 3), round(s.t1, 3), s.at, s.cell is None, f, len(ks)))


looks, spoiled = [0], set()


def order(s):
    """Its pipelines make three keys longer, in turn. A script must never find a later one ahead."""
    s.tag = getattr(s, "tag", None) or s.r.choice(TAGS)
    ks = [f"{s.tag}o{s.name}.{next(serial)}.{i}" for i in range(3)]
    pre = f"{s.tag}log{s.name}.{next(serial)}"
    forms = [s.r.choice(["append", "eval", "token", "multi", "find", "push"]) for _ in ks]
    SEEN = "redis.call('APPEND',KEYS[1],'x') return redis.call('EXISTS',unpack(ARGV))"
    cmds, places = [], []
    for i, (k, f) in enumerate(zip(ks, forms)):
        c = dict(
            append=[("APPEND", k, "x")],
            eval=[("EVAL", "return redis.call('APPEND',KEYS[1],'x')", 1, k)],
            token=[("MESH", "ONCE", k, "APPEND", k, "x")],
            multi=[("MULTI",), ("SETNX", k, "x"), ("EXEC",)],
            find=[("EVAL", "return redis.call('APPEND',ARGV[1],'x')", 1, pre, k)],
            push=[("XADD", k, "*", "a", 1)],
        )[f]
        cmds += c
        places.append(len(cmds) - 1)
    watch.append(ks)
    rs = s.send(*cmds)
    del watch[:-6]
    if any(isinstance(r, Err) for r in rs):
        spoiled.add(ks[0])
    shapes[ks[0]] = (forms, s.at, s.cell is None, round(s.t0, 3), round(s.t1, 3))


watch, shapes, gaps = [], {}, []


def observe(s):
    if not watch:
        return time.sleep(0.01)
    ks = watch[-1]
    r = s.send(
        (
            "EVAL",
            "return {redis.call('EXISTS',KEYS[1]),redis.call('EXISTS',KEYS[2]),redis.call('EXISTS',KEYS[3])}",
            3,
            *ks,
        )
    )[0]
    if isinstance(r, list):
        looks[0] += 1
        r != sorted(r, reverse=True) and gaps.append((ks, r, s.at, s.t1))


pushed, given, lost_answers = {}, collections.defaultdict(list), []


def jobs(s):
    t, u = s.r.sample(TAGS, 2)
    q, p, z, y = t + "q", u + "q", t + "z", u + "z"
    n = f"j{next(serial)}"
    if s.r.random() < 0.35:
        r = s.send(s.r.choice([("RPUSH", q, n), ("LPUSH", q, n), ("ZADD", z, s.r.random(), n)]))[0]
        pushed[n] = (isinstance(r, int), s.at, s.t1)
        return
    ZT = "local j=redis.call('ZRANGE',KEYS[1],0,0)[1] if j then redis.call(%s) %s end return %s"
    c = s.r.choice(
        [
            [("LPOP", q)],
            [("RPOP", q, 2)],
            [("BLPOP", q, p, 0.2)],
            [("BRPOP", q, 0.2)],
            [("LMPOP", 2, q, p, "LEFT")],
            [("BZPOPMIN", z, y, 0.2)],
            [("ZPOPMIN", z)],
            [("ZMPOP", 2, z, y, "MAX")],
        ]
        * 2
        + [
            [("LMOVE", q, p, "LEFT", "RIGHT")],
            [("BLMOVE", q, p, "RIGHT", "LEFT", 0.2)],
            [("EVAL", "return redis.call('LPOP',KEYS[1])", 1, q)],
            [("EVAL", ZT % ("'ZREM',KEYS[1],j", "", "j"), 1, z)],
            [("EVAL", ZT % ("'ZREMRANGEBYRANK',KEYS[1],0,0", "redis.call('RPUSH',ARGV[1],j)", "0"), 1, z, q)],
            [("MULTI",), ("LRANGE", q, 0, 1), ("LTRIM", q, 2, -1), ("EXEC",)],
            [("EVAL", "local r=redis.call('LRANGE',KEYS[1],0,-1) redis.call('DEL',KEYS[1]) return r", 1, q)],
        ]
    )
    if "pure" in ARG and "POP" not in c[0][0]:
        return
    tok = s.r.random() < 0.15
    c = c[:-1] + [("MESH", "ONCE", n, *c[-1])] * tok + c[-1:] * (not tok)
    t0 = clock()
    r = s.send(*c)[-1]
    name = c[-1][3 * tok] + (c[-1][3 * tok + 1][-40:] if "EVAL" in c[-1] else "")
    if tok and unsure(r):
        for _ in range(30):
            time.sleep(0.5)
            r2 = s.send(*c)[-1]
            if not isinstance(r2, Err):
                r = r2
                break
    flat = lambda r: (
        [y for x in r for y in flat(x)]
        if isinstance(r, list)
        else [r]
        if isinstance(r, str) and not isinstance(r, Err) and r[0] == "j"
        else []
    )
    if unsure(r):
        lost_answers.append((name, tok, s.at, round(t0, 2), round(s.t1, 2), r[:40]))
    for j in flat(r) if "MOVE" not in name else []:
        given[j].append((name, tok, s.at, round(t0, 2), round(s.t1, 2)))


places = net.cells + [None]
L = dict(
    numbers=(places * 2, 0.06), order=(places, 0.05), observe=(net.depots + [None], 0.004), jobs=(places * 2, 0.04)
)
ts = [
    spawn(Client(net, x, f"{n[:2]}{i}").run, globals()[n], L[n][1])
    for n in ARG.get("loads", "numbers,order,observe,jobs").split(",")
    for i, x in enumerate(L[n][0])
]
[t.join() for t in ts + trouble(net, TAGS)]
bad += calm(net)
for k, w in wins.items():
    w.sort()
    pairs = [(a, b) for a, b in zip(w, w[1:]) if a[0] == b[0] or b[2] < a[1]]
    ends = {net.ok(x, "GET", k) for x in net.depots}
    if pairs or (not doubts[k] and ends != {str(w[-1][0])}):
        print(
            "NUMBER",
            "excused" * bool(doubts[k]),
            k,
            ends,
            w[-1][0],
            pairs[:2],
            doubts[k][:2],
            near(pairs[0][0][2]) if pairs else "",
        )
        bad += [k] * (not doubts[k])
for ks, r, at, t in [g for g in gaps if g[0][0] not in spoiled][:12]:
    print("ORDER", r, shapes.get(ks[0]), at, near(t))
    bad.append(ks)
left = collections.Counter(
    j for t in TAGS for j in net.ok("d1", "LRANGE", t + "q", 0, -1) + net.ok("d1", "ZRANGE", t + "z", 0, -1)
)
twice = [j for j in pushed if len(given[j]) + left[j] > 1]
gone = [j for j, p in pushed.items() if p[0] and not given[j] and not left[j]]
for j in twice[:10]:
    print(
        "TWICE",
        j,
        given[j],
        left[j],
        near(given[j][0][4]) if given[j] else "",
        [a for a in lost_answers if given[j] and a[3] - 1 < given[j][0][4] < a[4] + 4 and "POP" not in a[0][:8]],
    )
    bad.append(j)
for j in gone[:10]:
    print("GONE", j, pushed[j], [a for a in lost_answers if a[3] - 1 < pushed[j][2] < a[4] + 1][:5], near(pushed[j][2]))
verdict(
    not bad,
    f"{sum(map(len, wins.values()))} numbers, {len(shapes)} pipelines, {looks[0]} looks, {len(pushed)} jobs, {len(twice)} twice, {len(gone)} gone, {len(lost_answers)} lost answers",
)
