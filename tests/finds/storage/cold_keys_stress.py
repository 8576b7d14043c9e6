"""Thousands of keys get random commands of all types, with large and small payloads, at a depot and at a dark ship.
What they then show must be the same at all replicas, after kills, from a cold cache, at a new home, and in listings.
Usage: cold_keys_stress.py [SEED [ROUNDS]] [control]. The control restarts and moves nothing."""

import random

from rig import *

args = [a for a in sys.argv[1:] if a != "control"]
rnd, ROUNDS = random.Random(int((args + [1])[0])), int((args[1:] + [1])[0])
net, KEYS, compared = (
    Net(depots=3, copies=2, ships=[["{a}"]], flags=lambda n: ("--memory", "64MiB")),
    [f"{{a}}{i}" for i in range(2500)],
    0,
)
TYPES, POOL = ["string", "hash", "list", "set", "zset", "stream", "ReJSON-RL"], rnd.randbytes(1 << 16).hex()


def text():
    size, at = rnd.choice([3, 3, 900, 1024, 1500, 7000]), rnd.randrange(100_000)
    return POOL[at : at + size] if rnd.random() < 0.5 else (POOL[at : at + 8] * size)[:size]


def command(k):
    f, j = rnd.choice(["a", "b", "c", "d", "e", "f", "a\0", "a\0\0\0"]), rnd.choice("abc")
    many = [f"m{rnd.randrange(60)}" for _ in range(rnd.choice([2, 40]))]
    kinds = [
        [
            ("SET", k, text()),
            ("APPEND", k, text()),
            ("SET", k, 5),
            ("INCR", k),
            ("SETRANGE", k, 1100, "x"),
            ("SET", k, text(), "PX", 300),
        ],
        [
            ("HSET", k, f, text()),
            ("HDEL", k, f),
            ("HINCRBY", k, j, 1),
            ("HSET", k, *(x for m in many for x in (m, text()))),
            ("HDEL", k, *many, *"abcdef"),
        ],
        [
            ("RPUSH", k, text()),
            ("LPUSH", k, *(text() for _ in many)),
            ("LPOP", k, 3),
            ("LSET", k, 0, text()),
            ("LTRIM", k, 1, 2),
        ],
        [("SADD", k, text()), ("SADD", k, *many), ("SREM", k, *many)],
        [
            ("ZADD", k, 1, text()),
            ("ZINCRBY", k, 1, f),
            ("ZPOPMIN", k, 2),
            ("ZADD", k, *(x for m in many for x in (2, m))),
        ],
        [
            ("XADD", k, "*", "f", text()),
            ("XTRIM", k, "MAXLEN", rnd.choice([0, 2])),
            ("XGROUP", "CREATE", k, "g", 0, "MKSTREAM"),
            ("XREADGROUP", "GROUP", "g", "c", "STREAMS", k, ">"),
            ("XGROUP", "DESTROY", k, "g"),
        ],
        [
            ("JSON.SET", k, "$", json.dumps({"a": text(), "b": [1], "c": 1})),
            ("JSON.SET", k, f"$.{j}", json.dumps(text())),
            ("JSON.DEL", k, f"$.{j}"),
            ("JSON.DEL", k),
            ("JSON.NUMINCRBY", k, "$.c", 1),
            ("JSON.ARRAPPEND", k, "$.b", json.dumps(text())),
            ("JSON.SET", k, "$", json.dumps(text())),
            ("JSON.MERGE", k, "$", json.dumps({j: {"x": text()}})),
        ],
    ]
    if rnd.random() < 0.2:
        return rnd.choice(
            [
                ("DEL", k),
                ("PEXPIRE", k, 300),
                ("EXPIRE", k, 9999),
                ("PERSIST", k),
                ("MESH", "FINAL", "DEL", k),
                ("MESH", "FINAL", "HDEL", k, f),
                ("COPY", k, rnd.choice(KEYS), "REPLACE"),
            ]
        )
    return rnd.choice(kinds[int(k[3:]) % 7] if rnd.random() < 0.9 else rnd.choice(kinds))


def write(n):
    c = net.c(n)
    for _ in range(100):
        c.pipe([command(rnd.choice(KEYS)) for _ in range(50)])


def view(n):
    c = net.c(n)
    c("MESH", "READS", "LOCAL")
    listed = {}
    for kind in TYPES:
        cursor = 0
        while cursor != "0":
            cursor, keys = c("SCAN", cursor, "MATCH", "{a}*", "TYPE", kind, "COUNT", 500)
            listed |= dict.fromkeys(keys, kind)
    kinds = dict(zip(KEYS, c.pipe([("TYPE", k) for k in KEYS])))
    if wrong := [(k, listed.get(k), t) for k, t in kinds.items() if listed.get(k, "none") != t]:
        verdict(False, f"{n} lists {wrong[:5]}")
    read = lambda k: {
        "hash": ("HGETALL", k),
        "list": ("LRANGE", k, 0, -1),
        "set": ("SMEMBERS", k),
        "zset": ("ZRANGE", k, 0, -1, "WITHSCORES"),
        "stream": ("XRANGE", k, "-", "+"),
        "ReJSON-RL": ("JSON.GET", k),
    }.get(kinds[k], ("GET", k))
    return {k: c.pipe([read(k), ("PEXPIRETIME", k), ("MESH", "CONFLICTS", k)]) for k in KEYS}


def compare(when, want):
    global compared
    for n in net.homes("{a}") + ["s1"]:
        got = view(n)
        want = want or got
        compared += len(got)
        if wrong := [k for k in KEYS if got[k] != want[k]]:
            verdict(
                False,
                f"{when}, {len(wrong)} keys differ at {n}: {wrong[0]} {str(got[wrong[0]])[:300]} for {str(want[wrong[0]])[:300]}",
            )
    return want


def restart(how):
    for n in net.cells * (not CONTROL):
        how(n)
        net.start(n)
    time.sleep(1)
    net.level()


for turn in range(ROUNDS):
    net.cut("s1")
    ship = spawn(write, "s1")
    write(net.homes("{a}")[0])
    ship.join()
    if turn % 2:
        net.heal()
        restart(net.stop)
    net.heal()
    time.sleep(5)
    net.level()
    if turn % 2 == 0:
        restart(net.kill)
    want = compare("after the merge", None)
    restart(net.kill)
    compare("after kills", want)
    homes = net.homes("{a}")
    if not CONTROL:
        net.ok("d1", "MESH", "MOVE", net.locate("{a}")["slot"], homes[0], next(d for d in net.depots if d not in homes))
        time.sleep(1)
        net.settled()
        net.level()
        compare("after a move", want)
    print("round", turn, sum(v[1] != -2 for v in want.values()), "keys exist", flush=True)
verdict(True, f"{compared} comparisons of keys showed no difference")
