"""Producers at every kind of cell save a job and then add its id, in many forms. A worker that is given an id must find its job (P167, P168)."""

from base import *

TAGS = [f"{{t{i}}}" for i in range(6)]
net = cluster([TAGS[:2]])
made, counts, missing = {}, collections.Counter(), collections.defaultdict(list)
LEAD = {t: (net.leader(t + "x"), net.homes(t + "x")) for t in TAGS}
for t in TAGS:
    net.ok("d1", "XGROUP", "CREATE", t + "x", "g", 0, "MKSTREAM")
net.level()
time.sleep(1)
T0[0] = now()
ONLY = ARG.get("puts")


def produce(s):
    t, n = s.r.choice(TAGS), f"j{next(serial)}"
    k = f"{t}job:{n}"
    saves = dict(
        set=[("SET", k, 1)],
        nx=[("SET", k, 1, "NX")],
        token=[("MESH", "ONCE", k, "SET", k, 1)],
        multi=[("MULTI",), ("SET", k, 1), ("SET", s.r.choice(TAGS) + "o", 1), ("EXEC",)],
        mset=[("MSET", k, 1, "far" + n, 1)],
        script=[("EVAL", "return redis.call('SET',KEYS[1],1)", 1, k)],
    )
    puts = dict(
        xadd=[("XADD", t + "x", "*", "id", n)],
        zadd=[("ZADD", t + "z", 1, n)],
        nx=[("ZADD", t + "z", "NX", 1, n)],
        rpush=[("RPUSH", t + "l", n)],
        sadd=[("SADD", t + "s", n)],
        token=[("MESH", "ONCE", n, "ZADD", t + "z", 1, n)],
        script=[("EVAL", "return redis.call('ZADD',KEYS[1],1,ARGV[1])", 1, t + "z", n)],
        multi=[("MULTI",), ("RPUSH", t + "l", n), ("LLEN", t + "l"), ("EXEC",)],
    )
    save, put, piped = (
        s.r.choice(ARG["saves"].split(",") if "saves" in ARG else list(saves)),
        s.r.choice(ONLY.split(",") if ONLY else list(puts)),
        s.r.random() < 0.5,
    )
    made[n] = e = [(s.cell, save, put, piped), None]
    rs = s.send(*saves[save], *puts[put] * piped)
    if not piped and not any(isinstance(r, Err) for r in rs):
        rs += s.send(*puts[put])
    e[1] = not any(isinstance(r, Err) for r in rs)


flat = lambda r: (
    [y for x in r for y in flat(x)]
    if isinstance(r, list)
    else [r]
    if isinstance(r, str) and not isinstance(r, Err) and r[0] == "j"
    else []
)


def work(s):
    t, kind = s.name[:4], s.name[4]
    c = dict(
        x=("XREADGROUP", "GROUP", "g", "w", "BLOCK", 500, "STREAMS", t + "x", ">"),
        z=("BZPOPMIN", t + "z", 0.5),
        l=("BLPOP", t + "l", 0.5),
        s=("SPOP", t + "s", 5),
    )[kind]
    kind == "s" and time.sleep(0.03)
    for n in flat(s.send(c)[0]):
        gen = s.gen
        r = s.send(("GET", f"{t}job:{n}"))[0]
        counts[made[n][0]] += 1
        r is None and gen == s.gen and missing[made[n][0]].append((n, s.at, s.cell is None, round(s.t1, 2), t, LEAD[t]))


ts = [
    spawn(Client(net, x, f"p{i}").run, produce, 0.05)
    for i, x in enumerate(ARG["from"].split(",") * 3 if "from" in ARG else net.cells + [None])
] + [
    spawn(Client(net, x, t + k + str(x)).run, work, 0)
    for i, t in enumerate(TAGS)
    for k in ARG.get("queues", "xzls")
    for x in [net.leader(t + "x"), (net.depots + [None])[i % (len(net.depots) + 1)]]
]
[t.join() for t in ts + trouble(net, TAGS)]
calm(net)
bad = {f: m for f, all in missing.items() if (m := [x for x in all if made[x[0]][1]])}
for form, m in sorted(bad.items(), key=str):
    print(form, len(m), "of", counts[form], m[:3], [e[:3] for e in near(m[0][3])][-3:])
verdict(not bad, f"{sum(counts.values())} ids, {sum(map(len, bad.values()))} without their jobs")
