"""Random commands go to one cell after another, each once all cells are level, and to Valkey. MESH FINAL goes there as the removal that it wraps. All replies must match.
It needs $VALKEY. Options: seed=N seconds=N fill=N horizon=T; `control` sends no MESH FINAL."""

import collections
import random

from rig import *

O = dict(seed=1, seconds=100, fill=5000, horizon="1s", memory="128MiB", keys=6, batch=150)
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
R, T0, bugs, count, log = random.Random(O["seed"]), now(), [], collections.Counter(), []
net = Net(2, [["{a}"]], copies=2, head=f'horizon="{O["horizon"]}"', flags=lambda n: ("--memory", O["memory"]))
vk = subprocess.Popen(
    [
        os.environ.get("VALKEY", "valkey-server"),
        "--port",
        "6999",
        "--save",
        "",
        "--requirepass",
        PASSWORD,
        "--dir",
        net.dir,
    ],
    stdout=subprocess.DEVNULL,
)
atexit.register(vk.kill)
until(lambda: Conn(6999))
V = Conn(6999)
KEYS = [f"{{a}}k{i}" for i in range(O["keys"])]


def command():
    key, other, m, m2, v = (
        R.choice(KEYS),
        R.choice(KEYS),
        R.choice(["a", "b", "c", "p1", "p2"]),
        R.choice("abcd"),
        R.randint(1, 9),
    )
    kind = V("TYPE", key)
    fill = [f"p{i}" for i in range(R.choice([3, 40, 400, O["fill"]]))]
    if kind == "none" or R.random() < 0.05:
        kind = R.choice(["string", "hash", "zset", "set", "hash", "zset", "set", "list", "stream"])
    F = ("MESH", "FINAL") * (not CONTROL and R.random() < 0.7)
    at = (int(now()) + R.randint(10**4, 10**5)) * 1000
    if R.random() < 0.25:
        return R.choice(
            [
                (*F, "DEL", key),
                (*F, "DEL", key, other),
                ("DEL", key),
                ("RENAME", key, other),
                ("RENAMENX", key, other),
                ("COPY", key, other),
                ("COPY", key, other, "REPLACE"),
                ("PEXPIREAT", key, at),
                ("PEXPIREAT", key, at, R.choice(["NX", "XX", "GT", "LT"])),
                ("PEXPIREAT", key, 5),
                ("PERSIST", key),
                ("SET", key, v),
                ("SET", key, v, "PXAT", at),
                ("SET", key, v, "KEEPTTL"),
                ("SHORT", key),
                ("SHORT", key),
                ("EXISTS", key),
                ("PEXPIRETIME", key),
                ("TYPE", key),
            ]
        )
    return R.choice(
        {
            "string": [
                ("INCRBY", key, v),
                ("APPEND", key, v),
                ("SETNX", key, v),
                ("GETDEL", key),
                ("GETEX", key, "PXAT", at),
                ("GETEX", key, "PERSIST"),
                ("SETRANGE", key, 0, v),
                ("MSETNX", key, v, other, v),
                ("SET", key, v, "XX", "GET"),
                ("INCRBYFLOAT", key, v),
            ],
            "hash": [
                ("HSET", key, m, v),
                ("HSETNX", key, m, v),
                ("HINCRBY", key, m, v),
                ("HINCRBY", key, m, v),
                (*F, "HDEL", key, m),
                (*F, "HDEL", key, m, m2),
                (*F, "HDEL", key, *fill),
                ("HSET", key, *[x for f in fill for x in (f, v)]),
                ("HLEN", key),
                ("HEXISTS", key, m),
                ("HSTRLEN", key, m),
                ("MANY", "HINCRBY", key, fill),
                ("HINCRBYFLOAT", key, m, v),
            ],
            "set": [
                ("SADD", key, m),
                ("SADD", key, *fill),
                (*F, "SREM", key, m),
                (*F, "SREM", key, m, m2),
                (*F, "SREM", key, *fill),
                ("SMOVE", key, other, m),
                ("SUNIONSTORE", other, key, R.choice(KEYS)),
                ("SDIFFSTORE", other, key, R.choice(KEYS)),
                ("SINTERSTORE", other, key, R.choice(KEYS)),
                ("SCARD", key),
                ("SINTERCARD", 2, key, other),
                ("SPOP", key, 10**5),
            ],
            "zset": [
                ("ZADD", key, v, m),
                ("ZADD", key, R.choice(["NX", "XX", "GT", "LT"]), "CH", v, m),
                ("ZINCRBY", key, v, m),
                ("ZADD", key, *[x for f in fill for x in (v, f)]),
                (*F, "ZREM", key, m),
                (*F, "ZREM", key, m, m2),
                (*F, "ZREM", key, *fill),
                ("ZPOPMIN", key, v),
                ("ZPOPMAX", key),
                ("ZREMRANGEBYRANK", key, 0, v),
                ("ZREMRANGEBYSCORE", key, 0, v),
                ("ZRANK", key, m),
                ("ZCOUNT", key, 2, v),
                ("ZCARD", key),
                ("ZUNIONSTORE", other, 2, key, R.choice(KEYS)),
                ("ZRANGESTORE", other, key, 0, R.choice([1, -1])),
                ("ZRANGE", key, -3, -1),
                ("MANY", "ZINCRBY", key, fill),
                ("ZDIFFSTORE", other, 2, key, R.choice(KEYS)),
            ],
            "list": [
                ("RPUSH", key, m),
                ("LPUSH", key, *fill),
                ("LPOP", key, v),
                ("LMOVE", key, other, "LEFT", "RIGHT"),
                ("LTRIM", key, 1, R.choice([3, -2])),
                ("LREM", key, 0, m),
                ("LSET", key, 0, m),
                ("LLEN", key),
                ("RPUSHX", key, m),
                ("LINSERT", key, "BEFORE", m, m2),
            ],
            "stream": [
                ("XADD", key, f"{len(log)}-1", m, v),
                ("XADD", key, f"{R.randint(1, 50)}-1", m, v),
                ("XGROUP", "CREATE", key, "g", 0, "MKSTREAM"),
                ("XREADGROUP", "GROUP", "g", "c", "COUNT", 1, "STREAMS", key, ">"),
                ("XLEN", key),
                ("XTRIM", key, "MAXLEN", 1),
            ],
        }[kind]
    )


def norm(cmd, r):
    if isinstance(r, Err):
        return Err(r.split()[0])
    if cmd[0] == "HGETALL":
        return dict(zip(r[::2], r[1::2]))
    return sorted(r) if cmd[0] in ("SMEMBERS", "SPOP") else r


def both(c, n, cmds):
    for cmd, a, b in zip(cmds, c.pipe(cmds), V.pipe([x[2:] if x[0] == "MESH" else x for x in cmds])):
        count[cmd[0]] += 1
        if norm(cmd, a) != norm(cmd, b):
            bugs.append(cmd)
            print("WRONG", n, str(cmd)[:100], str(a)[:200], str(b)[:200])
            [print("   ", x) for x in [x for x in log if any(k in x for k in cmd if k in KEYS)][-14:]]
            KEYS[:] = [f"{{a}}r{len(bugs)}k{i}" for i in range(O["keys"])]
            return


def look(c, n, key):
    kind = V("TYPE", key)
    both(
        c,
        n,
        [
            ("TYPE", key),
            ("PEXPIRETIME", key),
            *{
                "none": [("HLEN", key), ("SCARD", key), ("ZCARD", key)],
                "string": [("GET", key)],
                "hash": [("HGETALL", key), ("HLEN", key)],
                "set": [("SMEMBERS", key), ("SCARD", key)],
                "zset": [("ZRANGE", key, 0, -1, "WITHSCORES"), ("ZCARD", key)],
                "list": [("LRANGE", key, 0, -1)],
                "stream": [("XRANGE", key, "-", "+")],
            }[kind],
        ],
    )


while now() - T0 < O["seconds"] and len(bugs) < 4:
    n = R.choice(net.cells)
    net.ok(n, "GET", "{a}x")
    c = net.c(n)
    log.append(f"at {n} " + " ".join(KEYS))
    [look(c, n, k) for k in list(KEYS)]
    for _ in range(R.randint(1, O["batch"])):
        cmd = command()
        log.append(f"{now() - T0:.1f} {cmd[:7]} {len(cmd) if cmd[0] != 'MANY' else len(cmd[3])}"[:140])
        if cmd[0] == "SHORT":
            both(c, n, [("PEXPIRE", cmd[1], 20)])
            time.sleep(0.05)
        elif cmd[0] == "MANY":
            both(c, n, [(cmd[1], cmd[2], f, 1) if cmd[1] == "HINCRBY" else (cmd[1], cmd[2], 1, f) for f in cmd[3]])
        else:
            both(c, n, [cmd])
        if R.random() < 0.3:
            look(c, n, R.choice([k for k in cmd if k in KEYS] or KEYS))
    if not bugs:
        got, due = sorted(c("KEYS", "{a}*")), sorted(V("KEYS", "*"))
        got == due or bugs.append(print("WRONG KEYS", got, due))
    net.level()
    time.sleep(R.choice([0, 0, 0, 0, 3]))
    if R.random() < 0.15:
        n = R.choice(net.cells)
        R.choice([net.kill, net.stop])(n)
        net.start(n)
        net.level()
        log.append(f"restart {n} " + " ".join(KEYS))
verdict(
    not bugs,
    f"{len(bugs)} replies differ of {sum(count.values())}, after {len(log)} writes with {count['MESH']} final removals",
)
