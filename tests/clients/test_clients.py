"""Stock Redis clients against a real cluster. `make clients` sets them up and runs this file."""

import os
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis
from local_cluster import LocalCluster

HERE = Path(__file__).parent
PASSWORD = "test-password"


class Clients(unittest.TestCase):
    """Each test talks to a field cell that holds only `{held}`, so it forwards every other key."""

    cluster: LocalCluster

    @classmethod
    def setUpClass(cls) -> None:
        cluster = LocalCluster(core=["depot"], field={"ship": ["{held}"]}, password=PASSWORD)
        cls.cluster = cls.enterClassContext(cluster)

    def test_redis_py(self) -> None:
        for protocol in (None, 2, 3):
            for tag in ("{held}", "{forwarded}"):
                url = self.cluster.url("ship")
                client = redis.Redis.from_url(url, protocol=protocol, decode_responses=True, client_name="python")
                with self.subTest(protocol=protocol, tag=tag), client:
                    self.check_models(client, f"{tag}:{protocol}")
                    self.check_pipelines_and_pool(client, f"{tag}:{protocol}")

    def check_models(self, client: redis.Redis, prefix: str) -> None:
        shipment, truck, rice, crew, needs, routes = (f"{prefix}:model:{number}" for number in range(6))
        documents = client.json()
        documents.set(shipment, "$", {"crates": 2, "stops": ["Mombasa"]})
        self.assertEqual(documents.numincrby(shipment, "$.crates", 3), [5])
        self.assertEqual(documents.objkeys(shipment, "$"), [["crates", "stops"]])
        self.assertEqual(documents.arrappend(shipment, "$.stops", "Lamu"), [2])
        self.assertEqual(documents.get(shipment), {"crates": 5, "stops": ["Mombasa", "Lamu"]})
        self.assertEqual(documents.mget([shipment, f"{prefix}:none"], "$.crates"), [[5], None])
        self.assertEqual(client.hset(truck, mapping={"driver": "Amina", "fuel": 40}), 2)
        self.assertEqual(client.hgetall(truck), {"driver": "Amina", "fuel": "40"})
        self.assertEqual(client.incrbyfloat(rice, 2.5), 2.5)
        self.assertTrue(client.expire(rice, 1000))
        self.assertEqual(client.sadd(crew, *range(300)), 300)
        self.assertEqual(set(client.sscan_iter(crew)), {str(number) for number in range(300)})
        self.assertEqual(client.zadd(needs, {"water": 1.5, "tents": 3}), 2)
        self.assertEqual(client.zscore(needs, "water"), 1.5)
        self.assertEqual(client.zrange(needs, 0, -1, desc=True), ["tents", "water"])
        self.assertEqual(client.execute_command("EDGE.ADD", routes, "a", "b", 2), 1)
        self.assertEqual(set(client.scan_iter(f"{prefix}:model:*")), {shipment, truck, rice, crew, needs, routes})
        with self.assertRaisesRegex(redis.ResponseError, "WRONGTYPE"):
            client.incr(crew)

    def check_pipelines_and_pool(self, client: redis.Redis, prefix: str) -> None:
        count = f"{prefix}:count"
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(client.incr, [count] * 200))
        for is_transaction, total in ((False, 201), (True, 202)):
            pipeline = client.pipeline(transaction=is_transaction)
            pipeline.incr(count)
            pipeline.get(count)
            self.assertEqual(pipeline.execute(), [total, str(total)])

    def test_node_redis(self) -> None:
        environment = os.environ | {"CELLMESH_URL": self.cluster.url("ship")}
        subprocess.run(["node", HERE / "node-redis.js"], env=environment, check=True)

    def test_redis_cli(self) -> None:
        def cli(*arguments: str, typed: str = "") -> str:
            command = ["redis-cli", "-p", str(self.cluster.ports["ship"]), *arguments]
            environment = os.environ | {"REDISCLI_AUTH": PASSWORD}
            return subprocess.check_output(command, input=typed, env=environment, text=True).strip()

        self.assertEqual(cli(typed='SET cli:a "two words"\nGET cli:a\n'), "OK\ntwo words")
        self.assertIn("errors: 0, replies: 2", cli("--pipe", typed="ZADD cli:z 1.5 m\r\nINCR cli:n\r\n"))
        self.assertEqual(cli("-3", "--no-raw", "ZSCORE", "cli:z", "m"), "(double) 1.5")
        self.assertEqual(sorted(cli("--scan", "--pattern", "cli:*").split()), ["cli:a", "cli:n", "cli:z"])
        self.assertIn("unknown command", cli("PFADD", "cli:sketch", "x"))


class Example(unittest.TestCase):
    def test_the_relief_example_issues_no_blanket_twice_as_the_documented_clerk(self) -> None:
        example, settings = HERE.parents[1] / "examples/relief.py", HERE.parents[1] / "docs/settings.md"
        rules = next(line for line in example.read_text().splitlines() if line.startswith("rules = "))
        self.assertIn(rules, settings.read_text())
        output = subprocess.check_output([sys.executable, example], text=True)
        self.assertIn("order-3: refused, the share is short", output)
        self.assertIn("dashboard: 15 blankets; orders {'order-1': '30', 'order-2': '35', 'order-4': '20'}", output)

    def test_the_blackout_example_ends_with_the_merge_at_every_cell(self) -> None:
        output = subprocess.check_output([sys.executable, HERE.parents[1] / "examples/blackout.py"], text=True)
        merged = (
            "  shipment: {'status': 'landed', 'crates': 38, 'seen_at': ['Mombasa', 'Lamu']}\n"
            "  rice: 480\n"
            "  crew: ['Amina', 'Juma', 'Zawadi']\n"
            "  needs: ['water', 'insulin', 'tents']\n"
            "  route: ['Mombasa', 'Lamu', 'Garissa']\n"
        )
        for cell in ("depot", "ship", "camp"):
            self.assertIn(f"{cell}, after the blackout\n{merged}", output)
