"""A ship that holds the queues adds jobs, behind backlogs on a thin line that drops. Only depots take them, while leaders change.
No job may be given twice or lost (P79, P70), and a list's id must come with its job (P168)."""

from base import *

T = "{a}"
net = cluster([[T], [T]])
pushed, given, missing, lost = {}, collections.defaultdict(list), [], []
net.ok("d1", "XGROUP", "CREATE", T + "x", "g", 0, "MKSTREAM")
net.level()
T0[0] = now()
for x in net.ships:
    net.lines[x].rate, net.lines[x].delay = int(ARG.get("rate", 60_000)), 0.04


def produce(s):
    n, q = f"j{next(serial)}", s.r.choice("llzxd")
    job = ("SET", f"{T}job:{n}", os.urandom(s.r.choice([20, 600])).hex())
    put = dict(
        l=("RPUSH", T + "l", n),
        z=("ZADD", T + "z", clock(), n),
        d=("ZADD", T + "d", clock(), n),
        x=("XADD", T + "x", "*", "n", n),
    )[q]
    r = s.send(("MULTI",), job, put, ("EXEC",)) if s.r.random() < 0.5 else s.send(job) + s.send(put)
    pushed[n] = (not any(isinstance(x, Err) for x in r), q, s.at, round(s.t1, 2))
    if s.r.random() < 0.008 and s.cell in net.ships and clock() < END - 15:
        s.send(*[("SET", f"{T}bulk{next(serial)}", os.urandom(1000)) for _ in range(300)])


def consume(s):
    if getattr(s, "told", None) != s.gen or not s.c:
        s.send(("MESH", "READS", s.r.choice(["STRICT", "MERGED"])))
        s.told = s.gen
    c = s.r.choice(
        [
            ("LPOP", T + "l", 3),
            ("RPOP", T + "l", 2),
            ("BLPOP", T + "l", 0.1),
            ("ZPOPMIN", T + "z", 3),
            ("BZPOPMAX", T + "z", 0.1),
            ("XREADGROUP", "GROUP", "g", s.name, "COUNT", 3, "STREAMS", T + "x", ">"),
            ("LMOVE", T + "l", T + "l2", "LEFT", "RIGHT"),
            ("LPOP", T + "l2", 3),
            (
                "EVAL",
                "local j=redis.call('ZRANGE',KEYS[1],0,2) for _,x in ipairs(j) do redis.call('ZREM',KEYS[1],x) redis.call('ZADD',ARGV[1],1,x) end return 0",
                1,
                T + "d",
                T + "z",
            ),
        ]
    )
    r = s.send(c)[0]
    t0, t1, gen = round(s.t0, 2), round(s.t1, 2), s.gen
    unsure(r) and lost.append((c[0], s.at, t0, t1))
    for j in flat(r) if c[0] != "LMOVE" else []:
        given[j].append((c[0], s.at, t0, t1))
        if c[0] in ("LPOP", "RPOP", "BLPOP") and s.send(("EXISTS", f"{T}job:{j}"))[0] == 0 and gen == s.gen:
            missing.append((j, c[:2], s.at, s.cell is None, t1, round(s.t1, 2)))
        elif s.r.random() < 0.5:
            s.send(("DEL", f"{T}job:{j}"))


flat = lambda r: (
    [y for x in r for y in flat(x)]
    if isinstance(r, list)
    else [r]
    if isinstance(r, str) and not isinstance(r, Err) and r[0] == "j"
    else []
)
ts = [spawn(Client(net, x, f"p{i}").run, produce, 0.06) for i, x in enumerate(net.ships)] + [
    spawn(Client(net, x, f"c{i}").run, consume, 0.05) for i, x in enumerate(net.depots + [None] * 2)
]
[t.join() for t in ts + trouble(net, [T])]
for x in net.ships:
    net.lines[x].rate = None
dead = calm(net)
left = collections.Counter(
    flat(
        [
            net.ok("d1", *c)
            for c in [
                ("LRANGE", T + "l", 0, -1),
                ("LRANGE", T + "l2", 0, -1),
                ("ZRANGE", T + "z", 0, -1),
                ("ZRANGE", T + "d", 0, -1),
                ("XREADGROUP", "GROUP", "g", "end", "STREAMS", T + "x", ">"),
            ]
        ]
    )
)
twice = [j for j in pushed if len(given[j]) + left[j] > 1]
gone = [j for j, p in pushed.items() if p[0] and not given[j] and not left[j]]
for j in twice[:8]:
    print("TWICE", j, pushed[j], given[j], left[j], given[j] and near(given[j][0][3]))
for j in gone[:8]:
    print("GONE", j, pushed[j])
for m in missing[:8]:
    print("NO JOB", m, pushed[m[0]], near(m[4]))
print(lost)
verdict(
    not (dead or twice or missing),
    f"{len(pushed)} jobs, {sum(map(len, given.values()))} given, {len(twice)} twice, {len(gone)} gone, {len(missing)} without their job",
)
