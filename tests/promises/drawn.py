"""Draws commands of every type for a *family* of keys, such that no reply depends on chance or on the clock."""

import json
import random

from resp import Command

READS: dict[str, Command] = {  # by what `TYPE` says, without the key
    "string": ("GET",),
    "hash": ("HGETALL",),
    "set": ("SMEMBERS",),
    "zset": ("ZRANGE", 0, -1, "WITHSCORES"),
    "list": ("LRANGE", 0, -1),
    "stream": ("XRANGE", "-", "+"),
    "ReJSON-RL": ("JSON.GET",),
    "graph": ("EDGE.SCAN", 0, "COUNT", 10_000),
}
SPARE = "spare"  # the key that others are copied and renamed to
FAR_END = 4_000_000_000
CALL_ALL = """local replies = {}
for i, words in ipairs(cjson.decode(ARGV[1])) do replies[i] = redis.pcall(unpack(words)) end
return replies"""


def whole_reads(key: str, kind: str) -> list[Command]:
    if kind not in READS:
        return [("EXISTS", key)]
    groups: list[Command] = [("XPENDING", key, "g"), ("XINFO", "GROUPS", key)] if kind == "stream" else []
    return [(READS[kind][0], key, *READS[kind][1:]), ("EXPIRETIME", key), *groups]


class Drawn:
    def __init__(self, prefix: str, rng: random.Random) -> None:
        self.prefix, self.rng, self.last_id = prefix, rng, 20
        self.keys = [prefix + kind for kind in (*READS, SPARE)]
        self.members = rng.choice((6, 6, 40, 600))

    def request(self) -> list[Command]:
        """One command or script, or a transaction."""
        dice, commands = self.rng.random(), [self.command() for _ in range(3)]
        if dice < 0.08:
            return [("MULTI",), *commands, ("EXEC",)]
        if dice < 0.16:
            return [("EVAL", CALL_ALL, len(self.keys), *self.keys, json.dumps([[*map(str, c)] for c in commands]))]
        return [("PEXPIRE", self.rng.choice(self.keys), 1)] if dice < 0.18 else commands[:1]

    def member(self) -> str:
        return f"m{self.rng.randrange(self.members)}"

    def value(self) -> str:
        return "v" + self.rng.randbytes(self.rng.choice((1, 1, 1, 30, 300, 3000))).hex()

    def entry_id(self) -> str:
        return f"{self.last_id - self.rng.randrange(12)}-1"

    def command(self) -> Command:
        rng = self.rng
        key = self.prefix + (kind := rng.choice(list(READS)))
        if rng.random() < 0.1:
            return rng.choice(self.of_any(key))
        draw = dict(zip(READS, (self.string, self.hash, self.set, self.zset, self.queue, self.stream), strict=False))
        draw |= {"ReJSON-RL": self.document, "graph": self.graph}
        return rng.choice([*draw[kind](key, self.member(), rng.randint(-3, 5)), *whole_reads(key, kind)])

    def some_members(self) -> list[str]:
        return [self.member() for _ in range(1 + self.members // 3)]

    def of_any(self, key: str) -> list[Command]:
        spare, end = self.prefix + SPARE, FAR_END + self.rng.randrange(100)
        ends: list[Command] = [("EXPIREAT", key, end), ("EXPIREAT", key, end, "GT"), ("PERSIST", key)]
        return [*ends, ("DEL", key), ("TYPE", spare), ("COPY", key, spare, "REPLACE"), ("RENAME", key, spare)]

    def string(self, key: str, member: str, n: int) -> list[Command]:
        return [
            *(("SET", key, self.value()), ("SET", key, n, "KEEPTTL"), ("SET", key, n, "NX"), ("GETSET", key, n)),
            *(("APPEND", key, member), ("GETDEL", key), *[("INCRBY", key, n)] * 5),
        ]

    def hash(self, key: str, member: str, n: int) -> list[Command]:
        return [
            ("HSET", key, *(word for each in self.some_members() for word in (each, n))),
            ("HSET", key, member, self.value()),
            *(("HSETNX", key, member, n), *[("HINCRBY", key, member, n)] * 3),
            *(("HDEL", key, *self.some_members()), ("HGET", key, member), ("HLEN", key)),
        ]

    def set(self, key: str, member: str, _: int) -> list[Command]:
        return [
            *(("SADD", key, *self.some_members()), ("SREM", key, *self.some_members()), ("SADD", key, member)),
            *(("SISMEMBER", key, member), ("SCARD", key), ("SUNIONSTORE", self.prefix + SPARE, key)),
        ]

    def zset(self, key: str, member: str, n: int) -> list[Command]:
        return [
            ("ZADD", key, *(word for each in self.some_members() for word in (self.rng.randrange(50), each))),
            *(("ZADD", key, "GT", n, member), *[("ZINCRBY", key, n, member)] * 2, ("ZREM", key, member)),
            *(("ZPOPMIN", key, 2), ("ZREMRANGEBYSCORE", key, n, 9), ("ZRANK", key, member), ("ZCOUNT", key, n, 30)),
        ]

    def queue(self, key: str, member: str, n: int) -> list[Command]:
        return [
            *(("RPUSH", key, *self.some_members()), ("LPUSH", key, member), ("RPUSH", key, self.value())),
            *(("LPOP", key), ("RPOP", key, 2), ("LMOVE", key, key, "LEFT", "RIGHT"), ("LSET", key, n, member)),
            *(("LINSERT", key, "BEFORE", member, self.member()), ("LREM", key, n, member), ("LINDEX", key, n)),
            *(("LTRIM", key, 1, self.members), ("LLEN", key)),
        ]

    def stream(self, key: str, member: str, n: int) -> list[Command]:
        self.last_id += 1
        return [
            *[("XADD", key, f"{self.last_id}-1", member, self.value())] * 6,
            *[("XREADGROUP", "GROUP", "g", f"c{n % 2}", "COUNT", 2, "STREAMS", key, ">")] * 3,
            *(("XGROUP", "CREATE", key, "g", self.rng.choice("0$"), "MKSTREAM"), ("XDEL", key, self.entry_id())),
            *(("XACK", key, "g", self.entry_id(), self.entry_id()), ("XCLAIM", key, "g", "c2", 0, self.entry_id())),
            *(("XTRIM", key, "MAXLEN", 8 + n), ("XGROUP", "SETID", key, "g", self.entry_id()), ("XLEN", key)),
        ]

    def document(self, key: str, member: str, n: int) -> list[Command]:
        whole = json.dumps({"n": n, "text": self.value(), "stops": [1, 2], "crew": {member: n}})
        return [
            *(("JSON.SET", key, "$", whole), ("JSON.SET", key, f"$.crew.{member}", json.dumps(self.value()))),
            *(("JSON.NUMINCRBY", key, "$.n", n), ("JSON.NUMINCRBY", key, "$.stops[0]", n)),
            *(("JSON.ARRAPPEND", key, "$.stops", n), ("JSON.ARRINSERT", key, "$.stops", 0, n)),
            *(("JSON.ARRPOP", key, "$.stops", n), ("JSON.DEL", key, f"$.crew.{member}")),
            ("JSON.MERGE", key, "$", json.dumps({"crew": {member: None, self.member(): {"n": n}}})),
        ]

    def graph(self, key: str, member: str, n: int) -> list[Command]:
        return [
            *(("EDGE.ADD", key, n, member, abs(n)), ("EDGE.ADD", key, member, n, 1, json.dumps(self.value()))),
            *(("EDGE.DEL", key, n, member), ("EDGE.OUT", key, n), ("EDGE.IN", key, n), ("EDGE.COUNT", key)),
        ]
