"""What one Redis server makes of a few commands on one key. A state is None, a string, or a sorted tuple."""


def draw(kind, r, n):
    m, some = f"m{r.randrange(2)}", lambda *ops: r.choice(ops)
    return r.choice(
        [("DEL",), ("FINAL", "DEL"), ("READ",), ("READ",)]
        + [
            dict(
                text=some(
                    ("SET", f"v{n}"),
                    ("SET", f"v{n}"),
                    ("SET", f"v{n}", "EX", 9000),
                    ("APPEND", f"v{n}"),
                    ("SETNX", f"v{n}"),
                    ("GETDEL",),
                    ("GETSET", f"v{n}"),
                ),
                count=some(("INCRBY", n), ("INCRBY", n), ("SET", str(n)), ("GETDEL",)),
                hash=some(
                    ("HSET", m, str(n)), ("HSET", m, str(n)), ("HINCRBY", m, n), ("HDEL", m), ("FINAL", "HDEL", m)
                ),
                zset=some(("ZADD", str(n), m), ("ZINCRBY", n, m), ("ZREM", m), ("FINAL", "ZREM", m)),
                set=some(("SADD", m), ("SADD", m), ("SREM", m), ("FINAL", "SREM", m)),
                list=some(("RPUSH", f"v{n}"), ("RPUSH", f"v{n}"), ("LTRIM", 1, -1)),
            )[kind]
        ]
        * 8
    )


def command(kind, key, op):
    if op[0] == "READ":
        return dict(
            hash=("HGETALL", key),
            zset=("ZRANGE", key, 0, -1, "WITHSCORES"),
            set=("SMEMBERS", key),
            list=("LRANGE", key, 0, -1),
        ).get(kind, ("GET", key))
    return ("MESH", "FINAL", op[1], key, *op[2:]) if op[0] == "FINAL" else (op[0], key, *op[1:])


def parse(kind, r):
    if not isinstance(r, list):
        return r
    return (
        tuple(r)
        if kind == "list"
        else tuple(sorted((m, "") for m in r))
        if kind == "set"
        else tuple(sorted(zip(r[::2], r[1::2])))
    ) or None


def run(kind, s, op):
    """Returns the next state and the reply."""
    name, *a = op[1:] if op[0] == "FINAL" else op
    if name == "READ":
        return s, s
    if name == "DEL":
        return None, int(s is not None)
    if name == "SET":
        return a[0], "OK"
    if name == "APPEND":
        return (s or "") + a[0], len((s or "") + a[0])
    if name == "SETNX":
        return s or a[0], int(s is None)
    if name == "GETDEL":
        return None, s
    if name == "GETSET":
        return a[0], s
    if name == "INCRBY":
        return str(int(s or 0) + a[0]), int(s or 0) + a[0]
    if name == "RPUSH":
        return (s or ()) + (a[0],), len(s or ()) + 1
    if name == "LTRIM":
        return (s or ())[1:] or None, "OK"
    d = dict(s or ())
    m, v = (a[1], a[0]) if name in ("ZADD", "ZINCRBY") else (a + [""])[:2]
    if name in ("HSET", "ZADD", "SADD"):
        reply = int(m not in d)
        d[m] = v
    elif name in ("HINCRBY", "ZINCRBY"):
        d[m] = str(int(d.get(m, 0)) + v)
        reply = d[m] if name[0] == "Z" else int(d[m])
    else:
        reply = int(d.pop(m, None) is not None)
    return tuple(sorted(d.items())) or None, reply
