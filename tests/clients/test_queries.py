"""Random queries on a real cluster, each compared with listing the keys, reading them and filtering."""

import json
import math
import random
import re
import time
import unittest
from collections import Counter
from collections.abc import Callable
from typing import Any

import redis
from local_cluster import LocalCluster, wait_until

Fields = dict[str, Any]
Condition = tuple[str, Callable[[Fields], bool]]

CORE = ["a", "b", "c", "d"]
PORTS = ["Lamu", "lamu", "Mombasa", "Port Sudan", "Kismaayo", "Mtwara"]
WORDS = ["clean", "Water", "waterproof", "tents", "rice", "cold-chain"]
SCHEMA = [("port", "TAG"), ("kg", "NUMERIC SORTABLE"), ("note", "TEXT"), ("at", "GEO")]


def kilometres_from_the_depot(place: str) -> float:
    (lon, lat), (to_lon, to_lat) = (map(math.radians, map(float, it.split(","))) for it in (place, "40,-3"))
    share = math.sin((lat - to_lat) / 2) ** 2 + math.cos(lat) * math.cos(to_lat) * math.sin((lon - to_lon) / 2) ** 2
    return 2 * 6372.797560856 * math.asin(math.sqrt(share))


def condition(draw: random.Random, depth: int = 2) -> Condition:
    if depth > 0 and draw.random() < 0.6:
        (left, first), (right, second) = condition(draw, depth - 1), condition(draw, depth - 1)
        joined: list[Condition] = [
            (f"({left} {right})", lambda it: first(it) and second(it)),
            (f"({left} | {right})", lambda it: first(it) or second(it)),
            (f"-({left})", lambda it: not first(it)),
        ]
        return draw.choice(joined)
    port, low, radius = draw.choice(PORTS).lower(), draw.randrange(-20, 90), draw.choice([30, 120, 900])
    word, other = (draw.choice(WORDS).lower().split("-")[0] for _ in range(2))

    def has(pattern: str) -> Callable[[Fields], bool]:
        return lambda it: bool(re.search(pattern, it.get("note", ""), re.IGNORECASE))

    simple: list[Condition] = [
        ("(*)", lambda _: True),
        (f"@port:{{{port}}}", lambda it: it.get("port", "").lower() == port),
        (f"@port:{{{port}|mtwara}}", lambda it: it.get("port", "").lower() in (port, "mtwara")),
        (f"@port:{{{port[0]}*}}", lambda it: it.get("port", "").lower().startswith(port[0])),
        (f"@port:{{*{port[1:3]}*}}", lambda it: port[1:3] in it.get("port", "").lower()),
        (f"@kg:[{low} ({low + 25}]", lambda it: low <= float(it.get("kg", "nan")) < low + 25),
        (f"@kg:[({low} +inf]", lambda it: low < float(it.get("kg", "nan"))),
        (f"@at:[40 -3 {radius} km]", lambda it: "at" in it and kilometres_from_the_depot(it["at"]) <= radius),
        (word, has(rf"\b{word}\b")),
        (f"(@note:'{word} {other}')", has(rf"^(?=.*\b{word}\b).*\b{other}\b")),
        (f"@note:{word[:3]}*", has(rf"\b{word[:3]}")),
        (f'"{word} {other}"', has(rf"\b{word} {other}\b")),
    ]
    return draw.choice(simple)


def write(client: redis.Redis, draw: random.Random, count: int, tags: list[str]) -> None:
    """Some documents are large enough to be stored apart, and some hashes to have a row for each field."""
    pipe = client.pipeline(transaction=False)
    for _ in range(count):
        key = f"s:{draw.choice(tags)}{draw.randrange(700)}"
        fields: Fields = {
            "port": draw.choice(PORTS),
            "kg": draw.randrange(-20, 100),
            "note": " ".join(draw.choices(WORDS, k=3)),
            "at": f"{draw.uniform(38, 42):.3f},{draw.uniform(-5, -1):.3f}",
        }
        name, value = draw.choice(list(fields.items()))
        fields = {it: fields[it] for it in fields if draw.random() < 0.9}
        fields |= {f"f{it}": draw.randbytes(100).hex() for it in range(draw.choice([1, 1, 40]))}
        choices: list[list[Any]] = [
            *[["JSON.SET", key, "$", json.dumps(fields)]] * 3,
            *[["HSET", key, *(part for pair in fields.items() for part in pair)]] * 3,
            ["JSON.SET", key, f"$.{name}", json.dumps(value)],
            ["JSON.SET", key, "$.f0", "1"],
            ["JSON.DEL", key, f"$.{name}"],
            ["JSON.NUMINCRBY", key, "$.kg", 7],
            ["HSET", key, name, value],
            ["HDEL", key, name],
            ["HINCRBY", key, "kg", 7],
            ["DEL", key],
            ["PEXPIRE", key, draw.choice([3000, 3000, 10**8])],
        ]
        pipe.execute_command(*draw.choice(choices))
    pipe.execute(raise_on_error=False)


def read_all(client: redis.Redis, pattern: str) -> dict[str, dict[str, Fields]]:
    keys, pipe = client.keys(pattern), client.pipeline(transaction=False)
    for key in keys:
        pipe.execute_command("JSON.GET", key).execute_command("HGETALL", key)
    replies = pipe.execute(raise_on_error=False)
    assert all("WRONGTYPE" in str(it) for it in replies if isinstance(it, Exception))
    return {
        "json": {str(key): json.loads(it) for key, it in zip(keys, replies[::2], strict=True) if isinstance(it, str)},
        "hash": {str(key): it for key, it in zip(keys, replies[1::2], strict=True) if isinstance(it, dict) and it},
    }


class Queries(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(LocalCluster(CORE, {"ship": ["{sea}"], "camp": ["{sea}"]}, memory="128MiB"))
        self.draw = random.Random(1)

    def connect(self, cell: str) -> redis.Redis:
        client = redis.Redis.from_url(self.cluster.url(cell), protocol=2, decode_responses=True)
        self.addCleanup(client.close)
        return client

    def check(self, cell: str, is_held: bool = False) -> None:
        """A round counts only if no key has changed during it, by a merge or by expiry."""
        client, pattern = self.connect(cell), "s:{sea}*" if is_held else "s:*"
        client.execute_command("MESH", "QUERIES", "HELD" if is_held else "ALL")
        asked = [(index, *condition(self.draw)) for index in ("json", "hash") for _ in range(8)]
        page = ["SORTBY", "kg", "DESC", "LIMIT", 5, 30, "RETURN", 1, "port"]
        totals = ["GROUPBY", 1, "@port", "REDUCE", "SUM", 1, "@kg"]
        forms = [("FT.SEARCH", ["NOCONTENT", "LIMIT", 0, 10**6]), ("FT.SEARCH", page), ("FT.AGGREGATE", totals)]
        before, after = None, read_all(client, pattern)
        while before != after:
            run: Callable[..., Any] = client.execute_command
            answers = [[run(form, index, text, "DIALECT", 2, *it) for form, it in forms] for index, text, _ in asked]
            before, after = after, read_all(client, pattern)
        for (index, text, wants), (names, paged, grouped) in zip(asked, answers, strict=True):
            hits = {key: fields for key, fields in sorted(after[index].items()) if wants(fields)}
            self.assertEqual(names, [len(hits), *hits], text)
            heavy = sorted(hits, key=lambda key: -float(after[index][key].get("kg", "-inf")))[5:35]
            shown = [["port", hits[key]["port"]] if "port" in hits[key] else [] for key in heavy]
            self.assertEqual((paged[0], paged[1::2], paged[2::2]), (len(hits), heavy, shown), text)
            sums: Counter[str | None] = Counter()
            for fields in hits.values():
                sums[fields.get("port")] += int(fields.get("kg", 0))
            self.assertEqual({row[1]: int(row[3]) for row in grouped[1:]}, dict(sums), text)

    def wait_until_indexed(self) -> None:
        clients = [self.connect(cell) for cell in self.cluster.ports]
        wait_until(
            "indexing", lambda: not any(it.ft(on).info()["indexing"] for it in clients for on in ("json", "hash"))
        )

    def slots(self) -> list[Fields]:
        with self.cluster.connect("a") as client:
            return list(json.loads(client.execute_command("MESH", "SLOTS")))

    def test_queries_match_reads_through_expiry_moves_crashes_and_a_blackout(self) -> None:
        cluster, draw, depot = self.cluster, self.draw, self.connect("a")
        write(depot, draw, 3000, ["", "{sea}"])
        for on, path in (("json", "$."), ("hash", "")):
            fields = " ".join(f"{path}{name} AS {name} {kind}" for name, kind in SCHEMA)
            self.connect("ship").execute_command(*f"FT.CREATE {on} ON {on} PREFIX 1 s: SCHEMA {fields}".split())
        self.check("ship")
        self.wait_until_indexed()
        for cell in ("a", "ship"):
            write(self.connect(cell), draw, 1000, ["", "{sea}"])
            self.check(cell)
        time.sleep(3)
        self.check("b")

        depot.execute_command("MESH", "BALANCE", "OFF")
        for slot in self.slots()[::2]:
            depot.execute_command("MESH", "MOVE", slot["id"], slot["homes"][0], min(set(CORE) - set(slot["homes"])))
            self.check(slot["homes"][0])
        wait_until("the moves", lambda: not any(slot["moving"] for slot in self.slots()))
        for cell in CORE:
            self.check(cell)

        write(depot, draw, 500, ["", "{sea}"])
        cluster.wait_until_level()
        cluster.kill("b")
        self.assertGreater(self.connect("ship").execute_command("FT.SEARCH", "json", "*")[0], 0)
        self.check("ship")
        for cell in ("a", "c", "d"):
            cluster.kill(cell)
        for cell in ("ship", "camp"):
            write(self.connect(cell), draw, 1500, ["{sea}"])
            self.check(cell, is_held=True)
        with self.assertRaisesRegex(redis.ResponseError, "NOREPLICA"):
            self.connect("ship").execute_command("FT.SEARCH", "json", "*")
        cluster.kill("ship")
        cluster.start("ship")
        wait_until("the ship", lambda: self.connect("ship").keys("s:{sea}*"))
        self.check("ship", is_held=True)

        for cell in CORE:
            cluster.start(cell)
        cluster.wait_until_level()
        for cell in cluster.ports:
            self.check(cell)
        self.wait_until_indexed()

    def test_every_key_counts_once_while_large_ranges_are_indexed_and_moved(self) -> None:
        depot, count = self.connect("a"), 20_000
        depot.execute_command("MESH", "BALANCE", "OFF")
        for first in range(0, count, 500):
            pipe = depot.pipeline(transaction=False)
            for number in range(first, first + 500):
                document = {"kg": number, "manifest": self.draw.randbytes(1500).hex()}
                pipe.execute_command("JSON.SET", f"s:{number}", "$", json.dumps(document))
            pipe.execute()
        self.cluster.wait_until_level()
        for index in ("json", "hash"):
            depot.execute_command("FT.CREATE", index, "ON", index, "SCHEMA", "$.kg", "AS", "kg", "NUMERIC")
        self.wait_until_indexed()
        for slot in self.slots():
            depot.execute_command("MESH", "MOVE", slot["id"], slot["homes"][0], min(set(CORE) - set(slot["homes"])))
        clients, total = [self.connect(cell) for cell in self.cluster.ports], str(sum(range(count)))
        query = ["FT.AGGREGATE", "json", "@kg:[0 inf]", "GROUPBY", 0, "REDUCE", "SUM", 1, "@kg", "AS", "kg"]
        is_moving = True
        while is_moving:
            is_moving = any(slot["moving"] for slot in self.slots())
            for client in clients:
                self.assertEqual(client.execute_command(*query), [1, ["kg", total]])

    def test_an_index_of_one_tag_needs_only_that_tag_and_no_query_runs_in_a_transaction_or_script(self) -> None:
        run: Callable[..., Any] = self.connect("ship").execute_command
        run("FT.CREATE", "sea", "PREFIX", 1, "{sea}", "SCHEMA", "kg", "NUMERIC")
        run("HSET", "{sea}1", "kg", 1)
        self.cluster.wait_until_level()
        for cell in CORE:
            cluster_port = redis.Redis(port=self.cluster.ports[cell] + 1000, protocol=2)
            self.assertEqual(cluster_port.execute_command("FT.SEARCH", "sea", "*", "NOCONTENT"), [1, b"{sea}1"])
        for cell in CORE:
            self.cluster.kill(cell)
        self.assertEqual(run("FT.SEARCH", "sea", "@kg:[1 1]", "NOCONTENT"), [1, "{sea}1"])
        self.assertRaises(redis.ResponseError, run, "EVAL", "return redis.call('FT.SEARCH', 'sea', '*')", 0)
        transaction = self.connect("ship").pipeline()
        transaction.execute_command("FT.SEARCH", "sea", "*")
        self.assertRaisesRegex(redis.ResponseError, "not allowed", transaction.execute)

    def test_rights_parameters_bad_queries_and_dropping(self) -> None:
        ship = self.connect("ship")
        run: Callable[..., Any] = ship.execute_command
        run("FT.CREATE", "i", "PREFIX", 1, "s:", "SCHEMA", *" ".join(map(" ".join, SCHEMA)).split())
        for key, port in (("s:1", "Lamu"), ("s:2", "a} | @kg:[0 9]"), ("other", "Lamu")):
            ship.hset(key, mapping={"port": port, "kg": 1})
        self.assertEqual(run("FT.SEARCH", "i", "@port:{$p}", "PARAMS", 2, "p", "a} | @kg:[0 9]")[:2], [1, "s:2"])
        run("ACL", "SETUSER", "clerk", "on", ">secret", "+@all", "~s:1")
        clerk = redis.Redis(port=self.cluster.ports["ship"], username="clerk", password="secret", protocol=2)
        self.assertEqual(clerk.execute_command("FT.SEARCH", "i", "*", "NOCONTENT"), [1, b"s:1"])
        self.assertRaisesRegex(redis.RedisError, "No permissions", clerk.execute_command, "FT.DROPINDEX", "i")
        self.assertRaisesRegex(redis.ResponseError, "^Syntax error at offset 5 ", run, "FT.SEARCH", "i", "@kg:[1 x]")
        self.assertRaisesRegex(redis.ResponseError, "^Syntax error", run, "FT.SEARCH", "i", "(-" * 100_000)
        pieces = [
            *"(){}[]|-*\"'\\$@:%~ 1é\0",
            "@port:{",
            "@kg:[",
            "@at:[1 2 ",
            "@note:",
            "@kg>",
            "inf",
            "km]",
            "$p",
            "w",
        ]
        options = ["LIMIT", "SORTBY", "GROUPBY", "REDUCE", "SUM", "LOAD", "RETURN", "AS", "@kg", "$.[", 0, 1, 2, 2**62]
        pipe = ship.pipeline(transaction=False)
        for _ in range(20_000):
            text, form = (
                "".join(self.draw.choices(pieces, k=self.draw.randrange(9))),
                self.draw.choice(["SEARCH", "AGGREGATE"]),
            )
            pipe.execute_command("FT.SEARCH", "i", text, "HELD", "PARAMS", 2, "p", text, "DIALECT", len(text) % 2 + 1)
            pipe.execute_command(f"FT.{form}", "i", "*", *self.draw.choices(options, k=self.draw.randrange(1, 7)))
        refusals = {str(it).split()[0] for it in pipe.execute(raise_on_error=False) if isinstance(it, Exception)}
        self.assertFalse(refusals & {"BEHIND", "NOTREADY", "NOREPLICA", "MISCONF"})
        self.assertEqual(run("FT.DROPINDEX", "i", "DD"), "OK")
        self.assertEqual((ship.keys(), run("FT._LIST")), (["other"], []))
