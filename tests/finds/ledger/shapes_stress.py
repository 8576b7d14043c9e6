"""Random commands of all types meet on a few keys, at depots and dark ships. Half run in a transaction that shows their keys before and after.
Each of those must do to that state what Valkey ($VALKEY) does (P27, P86), or for a group what queues.md says (P70, P89, P90). In the end all cells must agree (P3), and none may have died (P38)."""

from base import *

net = cluster([["{a}"], ["{a}"]], neighbors=[("s1", "s2")] * (seed % 2))
steps, keys, KINDS = [], set(), ARG.get("kinds", "l,z,x,x,h,s,t").split(",")
BIG = int(ARG.get("big", 0))


def dump(k):
    return [
        ("TYPE", k),
        ("PTTL", k),
        ("GET", k),
        ("HGETALL", k),
        ("SMEMBERS", k),
        ("ZRANGE", k, 0, -1, "WITHSCORES"),
        ("LRANGE", k, 0, -1),
        ("XRANGE", k, "-", "+"),
        ("HLEN", k),
        ("SCARD", k),
        ("ZCARD", k),
        ("LLEN", k),
        ("XLEN", k),
        ("XINFO", "GROUPS", k),
        ("XPENDING", k, "g", "-", "+", 99999),
        ("EXISTS", k),
    ]


D = len(dump(""))
ids = collections.defaultdict(list)


def state(r):
    i = dict(string=2, hash=3, set=4, zset=5, list=6, stream=7).get(r[0])
    v = r[i] if i else None
    return r[0], sorted(zip(v[::2], v[1::2])) if i == 3 else sorted(v) if i == 4 else v


def draw(r, kind, k, o):
    m, e, n, i = (
        f"m{r.randrange(5)}",
        f"e{next(serial) if r.random() < 0.7 else r.randrange(3)}",
        r.randrange(1, 9),
        r.randrange(-3, 3),
    )
    id = lambda: r.choice(ids[k][-12:] or ["1-1"])
    c = f"c{r.randrange(2)}"
    many = [f"b{next(serial)}" + "p" * 40 for _ in range(BIG)]
    if r.random() < 0.13:
        return r.choice(
            [
                ("DEL", k),
                ("PEXPIRE", k, r.choice([30, 300, 1500, 4000])),
                ("PEXPIRE", k, r.choice([30, 300, 1500])),
                ("PERSIST", k),
                ("MESH", "FINAL", "DEL", k),
                ("RENAME", k, o),
                ("COPY", k, o, "REPLACE"),
                ("RENAMENX", k, o),
            ]
        )
    return r.choice(
        dict(
            l=[("RPUSH", k, e, e + "x", *many), ("LPUSH", k, e)] * 4
            + [
                ("LPOP", k),
                ("RPOP", k, 3),
                ("BLPOP", k, o, 0.01),
                ("LMPOP", 2, k, o, "RIGHT", "COUNT", 2),
                ("LMOVE", k, r.choice([k, o]), "LEFT", "RIGHT"),
                ("LSET", k, i, e),
                ("LINSERT", k, r.choice(["BEFORE", "AFTER"]), "e1", e),
                ("LREM", k, i, "e2"),
                ("LTRIM", k, 1, -2),
                ("LPOS", k, "e1"),
                ("LINDEX", k, i),
                ("RPUSHX", k, e),
            ],
            z=[("ZADD", k, n, m, *[x for b in many for x in (n, b)]), ("ZINCRBY", k, n, m)] * 3
            + [
                ("ZPOPMIN", k),
                ("ZPOPMAX", k, 3),
                ("BZPOPMIN", k, o, 0.01),
                ("ZMPOP", 2, k, o, "MAX"),
                ("ZREM", k, m),
                ("MESH", "FINAL", "ZREM", k, m),
                ("ZADD", k, r.choice(["NX", "XX", "GT", "LT"]), "CH", n, m),
                ("ZRANK", k, m),
                ("ZCOUNT", k, 2, 6),
                ("ZREMRANGEBYSCORE", k, 2, 4),
                ("ZUNIONSTORE", k, 2, k, o),
                ("ZRANGESTORE", o, k, 0, 2),
            ],
            h=[("HSET", k, m, n, *many, *many), ("HINCRBY", k, m, n)] * 2
            + [("HDEL", k, m), ("MESH", "FINAL", "HDEL", k, m), ("HSETNX", k, m, n), ("HGET", k, m)],
            s=[("SADD", k, m, *many)] * 3
            + [
                ("SREM", k, m),
                ("MESH", "FINAL", "SREM", k, m),
                ("SMOVE", k, o, m),
                ("SUNIONSTORE", k, k, o),
                ("SISMEMBER", k, m),
            ],
            t=[("INCRBY", k, n)] * 3
            + [
                ("SET", k, n),
                ("SET", k, n, "PX", 500),
                ("SET", k, n, "KEEPTTL"),
                ("SET", k, n, "NX"),
                ("APPEND", k, 1),
                ("GETDEL", k),
                ("GETSET", k, n),
            ],
            x=[("XADD", k, "*", "f", e)] * 8
            + [
                (
                    "XREADGROUP",
                    "GROUP",
                    "g",
                    c,
                    "COUNT",
                    r.choice([1, 2, 9999]),
                    *["NOACK"] * (r.random() < 0.1),
                    "STREAMS",
                    k,
                    ">",
                )
            ]
            * 6
            + [("XACK", k, "g", id(), id())] * 3
            + [("XGROUP", "CREATE", k, "g", r.choice(["0", "$", id()]), "MKSTREAM")] * 3
            + [
                ("XGROUP", "SETID", k, "g", r.choice(["0", "$", id()])),
                r.choice([("XGROUP", "DESTROY", k, "g"), ("XGROUP", "DELCONSUMER", k, "g", c)]),
                ("XDEL", k, id()),
                ("XTRIM", k, "MAXLEN", n),
                ("XCLAIM", k, "g", c, 0, id(), *["FORCE"] * (n < 3), "JUSTID"),
                ("XAUTOCLAIM", k, "g", c, 0, 0, "COUNT", 2, "JUSTID"),
                ("XREADGROUP", "GROUP", "g", c, "STREAMS", k, 0),
            ],
        )[kind]
    )


def load(s):
    kind = s.r.choice(KINDS)
    k, o = [f"{{a}}{kind}{int(clock() / 8)}.{i}" for i in s.r.sample(range(3), 2)]
    keys.update([k, o])
    c = draw(s.r, s.r.choice(KINDS) if s.r.random() < 0.02 else kind, k, o)
    if s.r.random() < 0.5:
        r = s.send(("MULTI",), *dump(k), *dump(o), c, *dump(k), *dump(o), ("EXEC",))[-1]
        if isinstance(r, list):
            steps.append((s.at, round(s.t1, 2), k, o, c, r))
            r = r[2 * D]
    elif "POP" in c[0] and s.c and s.r.random() < 0.3:
        try:
            s.c.s.sendall(encode(c))
            time.sleep(0.003)
            s.c.s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0")
        finally:
            return s.drop()
    else:
        r = s.send(("MESH", "ONCE", next(serial), *c) if s.r.random() < 0.15 else c)[0]
    if c[0] == "XADD" and isinstance(r, str) and not isinstance(r, Err):
        ids[k].append(r)


[
    t.join()
    for t in [
        spawn(Client(net, x, f"c{i}").run, load, float(ARG.get("gap", 0.04)))
        for i, x in enumerate(net.cells + net.ships)
    ]
    + trouble(net, ["{a}"])
]
dead = calm(net)
time.sleep(3)
wrong = collections.defaultdict(list)


def groups(r):
    return {g[1]: dict(zip(g[::2], g[1::2])) for g in r[13]} if isinstance(r[13], list) else {}


cs = {x: net.c(x) for x in net.cells}
for k in keys:
    ends = {
        x: (state(r), r[8:13], r[13], [(p[0], p[1], p[3]) for p in r[14]] if isinstance(r[14], list) else None)
        for x, c in cs.items()
        for r in [c.pipe(dump(k))]
    }
    if len(set(map(repr, ends.values()))) > 1:
        wrong["differ"].append((k, ends))
net.close()
valkey = subprocess.Popen(
    [os.environ["VALKEY"], "--port", "6400", "--save", "", "--requirepass", PASSWORD], stdout=subprocess.DEVNULL
)
atexit.register(valkey.kill)
time.sleep(0.7)
v = Conn(6400)
num = lambda id: tuple(map(int, id.split("-")))
for at, t, k, o, c, r in steps:
    bk, bo, reply, ak, ao = r[:D], r[D : 2 * D], r[2 * D], r[2 * D + 1 : 3 * D + 1], r[3 * D + 1 :]
    name = c[2] + "!" if c[0] == "MESH" else c[0] + str(c[1]) * (c[0] == "XGROUP")
    no = lambda why, *more: wrong[f"{name} {why}"].append(
        (at, t, c[:9], reply, state(bk), bk[1], bk[13:15], "->", state(ak), ak[13:15], *more)
    )
    for x in (bk, ak):
        kind, value = state(x)
        n = dict(hash=8, set=9, zset=10, list=11, stream=12).get(kind)
        if (n and (x[n] * (1 + (kind == "zset")) != len(value) or (not value and kind != "stream"))) or x[15] != (
            kind != "none"
        ):
            no("count")
        if (g := groups(x).get("g")) and g["pending"] != len(x[14]):
            no("pending count")
    if "stream" in (bk[0], bo[0]) or c[0][0] == "X":
        if bk[0] not in ("stream", "none") or isinstance(reply, Err):
            continue
        E, F = [[e[0] for e in x[7]] for x in (bk, ak)]
        g, h = groups(bk).get("g"), groups(ak).get("g")
        P, Q = [{p[0] for p in x[14]} if isinstance(x[14], list) else set() for x in (bk, ak)]
        if name == "XADD" and (
            set(F) != {*E, reply}
            or bool(g) != bool(h)
            or P != Q
            or g
            and None not in (g["lag"], h["lag"])
            and h["lag"] != g["lag"] + 1
        ):
            no("effect")
        if name == "XREADGROUP" and c[-1] == ">":
            got = [e[0] for e in reply[0][1]] if reply else []
            if (
                g["lag"] is not None
                and len(got) != min(c[5], g["lag"])
                or None not in (g["lag"], h["lag"])
                and h["lag"] != g["lag"] - len(got)
            ):
                no("lag")
            if not set(got) <= set(E) or len(set(got)) < len(got) or "NOACK" not in c and Q != P | set(got):
                no("pending")
        if name == "XACK" and (reply != len(P & set(c[3:])) or Q != P - set(c[3:]) or g and g["lag"] != h["lag"]):
            no("effect")
        if name in ("XGROUPCREATE", "XGROUPSETID") and (
            not h
            or h["lag"] not in (None, 0 if c[4] == "$" else sum(num(e) > num(c[4]) for e in F))
            or E != F
            or Q != P
        ):
            no("effect")
        if (
            name == "XGROUPDESTROY"
            and h
            or name in ("DEL", "DEL!")
            and ak[0] != "none"
            or name == "XDEL"
            and set(F) != set(E) - {c[2]}
            or name == "XTRIM"
            and (len(E) - len(F) != reply or not g and len(F) > c[3])
        ):
            no("effect")
        if name in ("XDEL", "XTRIM") and P != Q:
            no("pending")
        if name in ("XCLAIM", "XAUTOCLAIM", "XGROUPDELCONSUMER", "PERSIST", "PEXPIRE") and (
            E != F or g and (not h or g["lag"] != h["lag"])
        ):
            no("effect")
        if (
            name in ("COPY", "RENAME")
            and bk[0] == "stream"
            and (
                state(ao) != state(bk)
                or bool(g) != bool(groups(ao))
                or g
                and (g["lag"] != groups(ao)["g"]["lag"] or P != {p[0] for p in ao[14]})
            )
        ):
            no("copy", state(ao), ao[13:15])
        continue
    put = [("DEL", k, o)]
    for key, x in ((k, bk), (o, bo)):
        kind, value = state(x)
        put += (
            [
                dict(
                    string=lambda: ("SET", key, value),
                    hash=lambda: ("HSET", key, *sum(value, ())),
                    set=lambda: ("SADD", key, *value),
                    zset=lambda: ("ZADD", key, *value[::-1]),
                    list=lambda: ("RPUSH", key, *value),
                )[kind]()
            ]
            if value
            else []
        )
        put += [("EXPIRE", key, 999)] * (x[1] >= 0)
    w = v.pipe([*put, ("MULTI",), c[2:] if c[0] == "MESH" else c, *dump(k), *dump(o), ("EXEC",)])[-1]
    short = lambda x: x.split()[0] if isinstance(x, Err) else x
    if isinstance(reply, Err) and "parts" in reply:
        continue
    if short(w[0]) != short(reply):
        no("reply", state(bo), w[0])
    elif (state(w[1 : D + 1]), state(w[D + 1 :])) != (state(ak), state(ao)):
        no("state", state(bo), state(ao), "valkey", state(w[1 : D + 1]), state(w[D + 1 :]))
    elif (w[2] >= 0, w[D + 2] >= 0) != (ak[1] >= 0, ao[1] >= 0):
        no("ttl", ak[1], bo[1], ao[1])
for why, all in wrong.items():
    print(why, len(all), "\n   ", str(min(all, key=lambda x: len(str(x))))[:1300])
verdict(not wrong and not dead, f"{len(steps)} steps judged, {len(keys)} keys")
