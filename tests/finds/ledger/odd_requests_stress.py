"""Pipelines of odd but well-formed requests, in every wrapper, at every kind of port, beside faults and hang-ups.
No cell may die (P38), each request gets just one reply (P8), and in time (P18)."""

from base import *

TAGS = ["{a}", "{b}", "{c}"]
net = cluster([["{a}"], ["{a}", "{b}"]], neighbors=[("s1", "s2")])
bad, count = [], [0]
FORMS = """LPOP L|RPOP L N|BLPOP L L .01|BRPOP L L L .01|LMPOP 2 L L LEFT COUNT N|BLMPOP .01 2 L L RIGHT COUNT N|LMOVE L L LEFT RIGHT|BLMOVE L L RIGHT LEFT .01|BRPOPLPUSH L L .01|RPUSH L V V V|LPUSH L V V|RPUSH L V|LSET L N V|LINSERT L BEFORE V V|LREM L N V|LTRIM L N N|LPOS L V RANK N|LRANGE L N N
ZADD Z N V N V|ZADD Z N V|ZADD Z GT INCR N V|ZINCRBY Z N V|ZPOPMIN Z N|ZPOPMAX Z|BZPOPMIN Z Z .01|BZPOPMAX Z .01|ZMPOP 2 Z Z MIN COUNT N|BZMPOP .01 2 Z Z MAX COUNT N|ZUNIONSTORE Z 2 Z Z WEIGHTS N N|ZINTER 2 Z S|ZDIFF 2 Z Z|ZRANGESTORE Z Z N N|GEOADD Z N N V|GEOSEARCHSTORE Z Z FROMLONLAT 1 1 BYRADIUS 900 km|GEORADIUS Z 1 1 900 km STORE Z|ZREM Z V|MESH FINAL ZREM Z V
XADD X * f V|XADD X MAXLEN N * f V|XADD X I f V|XGROUP CREATE X g I MKSTREAM|XGROUP SETID X g I ENTRIESREAD N|XGROUP DESTROY X g|XREADGROUP GROUP g V COUNT N STREAMS X X > >|XREADGROUP GROUP g V BLOCK 10 STREAMS X X > I|XREAD BLOCK 10 STREAMS X X I I|XREAD COUNT N STREAMS X X + $|XACK X g I I|XAUTOCLAIM X g V 0 I COUNT N|XCLAIM X g V 0 I FORCE|XSETID X I|XTRIM X MINID I|XDEL X I|XINFO STREAM X FULL|XPENDING X g
SADD S V V|SPOP S N|SMOVE S S V|SINTERSTORE S S S|SUNION S S|SINTERCARD 2 S S|HSET H V V|HINCRBY H V N|HGETDEL H FIELDS 2 V V|HSETNX H V V|SET T V NX GET|SET T N PX N|INCR T|INCRBYFLOAT T N|INCREX T|GETEX T PX N|GETDEL T|MSETNX T V T V|MSET T V T V T V|MSETEX 2 T V T V NX PX 500|MGET T T T|APPEND T V|DELIFEQ T V
DEL K K K|EXISTS K K K|RENAME K K|RENAMENX K K|COPY K K REPLACE|PEXPIRE K N|PEXPIRE K 200|PERSIST K|MESH FINAL DEL K K|KEY.READ K 0|MEMORY USAGE K|MESH CONFLICTS K|MESH SENT K K|JSON.SET J $ [1,2,{"a":3}]|JSON.ARRPOP J $ N|JSON.ARRAPPEND J $ N|JSON.MGET J J $|JSON.MSET J $ 1 J $ [2]|STOCK.ADD O N|STOCK.TAKE O N|EDGE.ADD G V V N|EDGE.PATH 2 G G V V
WATCH K K|WATCH K|UNWATCH|DISCARD|PUBLISH c V|WAIT 1 5|WAIT 1 5 OWN CORE|MESH READS STRICT|MESH READS LOCAL|MESH READS MERGED|CLIENT SETINFO LIB-NAME redis-py|CLIENT SETINFO LIB-NAME ioredis|SCAN 0 MATCH {a}*|TIME|PUBSUB NUMSUB c""".replace(
    "\n", "|"
).split("|")


def command(r, tag):
    key = lambda t: (
        ""
        if r.random() < 0.01
        else (tag if r.random() < 0.85 else r.choice(TAGS + [""]))
        + (r.choice("LLZZXSHTJOG") if t == "K" or r.random() < 0.02 else t)
        + str(r.randrange(2))
    )
    return tuple(
        key(w)
        if w in list("LZXSHTJOGK")
        else r.choice([0, 1, 1, 2, 3, 50, -1, -2, "inf", 2**63 - 1, -(2**63), 1.5])
        if w == "N"
        else r.choice(["", "a", "b", "1", "L0", "T1", "-0"])
        if w == "V"
        else r.choice(["0", "$", "1-1", "5-*", f"{int(now() * 1000) - 50}-0"])
        if w == "I"
        else w
        for w in r.choice(FORMS).split()
    )


def unit(r, tag):
    c, x = command(r, tag), r.random()
    once = lambda c: ("MESH", "ONCE", r.choice([next(serial), r.randrange(30)]), *c) if r.random() < 0.25 else c
    if x < 0.15:
        return [
            ("MULTI",),
            *[u for _ in range(r.randrange(4)) for u in unit(r, tag)[:1] if u[0] != "MULTI"],
            once(("EXEC",)),
        ]
    if x < 0.3:
        return [
            once(
                (
                    r.choice(["EVAL"] * 4 + ["EVAL_RO"]),
                    r.choice(
                        [
                            "return redis.pcall(unpack(ARGV))",
                            "redis.pcall(unpack(ARGV)) redis.call('TIME') return {redis.pcall(unpack(ARGV))}",
                        ]
                    ),
                    *r.choice([(0,), (1, tag + "L0"), (2, tag + "Z0", "{b}T0")]),
                    *c,
                )
            )
        ]
    return [once(c)]


def load(s):
    tag = s.r.choice(TAGS)
    cmds = [c for _ in range(s.r.choice([1, 2, 6, 20])) for c in unit(s.r, tag)]
    mark = f"end{next(serial)}"
    count[0] += len(cmds)
    if s.c and s.r.random() < 0.06:
        try:
            s.c.s.sendall(b"".join(map(encode, cmds)))
            time.sleep(s.r.choice([0, 0.002, 0.02, 0.15]))
            s.r.random() < 0.5 and s.c.s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0")
        finally:
            return s.drop()
    rs = s.send(*cmds, ("ECHO", mark))
    if (
        rs[-1] != mark
        and not (isinstance(rs[-1], Err) and rs[-1].startswith(("CLOSED", "UNSENT", "OVERLOAD")))
        or s.t1 - s.t0 > 19
    ):
        bad.append(1)
        print("ODD", s.at, s.cell, round(s.t0, 2), round(s.t1, 2), str(list(zip(cmds, rs)))[:1500], near(s.t0))
        s.drop()


[
    t.join()
    for t in [spawn(Client(net, x, f"c{i}").run, load, 0.01) for i, x in enumerate(net.cells * 2 + [None] * 3)]
    + trouble(net, TAGS)
]
dead = calm(net)
for x in net.cells:
    [print(x, l[:300]) for l in net.log(x).splitlines() if "panic" in l or "ERROR" in l]
verdict(not bad and not dead, f"{count[0]} requests")
