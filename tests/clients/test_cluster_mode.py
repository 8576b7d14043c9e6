"""redis-py and ioredis in cluster mode, on their defaults, while slots move and homes die."""

import json
import re
import subprocess
import sys
import threading
import unittest
from collections import Counter, defaultdict
from pathlib import Path

import redis
from local_cluster import PATIENCE_SECONDS, LocalCluster, wait_until

HERE = Path(__file__).parent
PROGRAMS = {"redis-py": [sys.executable, str(HERE / "tallies.py")], "ioredis": ["node", str(HERE / "tallies.js")]}
DEPOTS = ["depot-1", "depot-2", "depot-3", "depot-4"]
HASHES = [f"tally-{number}" for number in range(50)]


class Tallier:
    """A program that places orders until it is stopped."""

    def __init__(self, library: str, port: int, mode: str) -> None:
        self.orders: defaultdict[str, list[str]] = defaultdict(list)
        command = [*PROGRAMS[library], str(port), mode]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()

    def _read(self) -> None:
        for outcome, order in map(str.split, self.process.stdout or []):
            self.orders[outcome].append(order)


class ClusterMode(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(LocalCluster(core=DEPOTS, field={"ship": ["{held}"]}))
        self.depot = self.enterContext(self.cluster.connect("depot-1"))
        self.depot.execute_command("MESH", "BALANCE", "OFF")
        self.talliers: list[Tallier] = []
        self.await_leaders(DEPOTS)

    def await_leaders(self, cells: list[str]) -> None:
        def leaders() -> set[str]:
            return set(re.findall(r"depot-\d", str(self.depot.execute_command("CLUSTER", "SLOTS"))))

        wait_until("the leaders", lambda: leaders() == set(cells))

    def hire(self, mode: str) -> None:
        for library in PROGRAMS:
            tallier = Tallier(library, self.cluster.ports["depot-1"], mode)
            self.enterContext(tallier.process)
            self.addCleanup(tallier.process.kill)
            self.talliers.append(tallier)
        self.await_orders()

    def await_orders(self) -> None:
        goals = {tallier: len(tallier.orders["ok"]) + 3 * len(HASHES) for tallier in self.talliers}
        wait_until("more orders", lambda: all(len(tallier.orders["ok"]) >= goal for tallier, goal in goals.items()))

    def await_moves(self) -> None:
        wait_until("the moves", lambda: not any(slot["moving"] for slot in self.slots()))
        self.await_orders()

    def slots(self) -> list[dict[str, list[str]]]:
        return list(json.loads(self.depot.execute_command("MESH", "SLOTS")))

    def dismiss(self) -> tuple[defaultdict[str, list[str]], Counter[str]]:
        """Stops the talliers. Returns the orders by outcome, and how often each has counted."""
        orders: defaultdict[str, list[str]] = defaultdict(list)
        for tallier in self.talliers:
            assert tallier.process.stdin
            tallier.process.stdin.close()
            tallier.reader.join(PATIENCE_SECONDS)
            self.assertEqual(tallier.process.wait(PATIENCE_SECONDS), 0)
            for outcome, names in tallier.orders.items():
                orders[outcome] += names
        self.cluster.wait_until_level()
        counts = Counter({order: int(count) for key in HASHES for order, count in self.depot.hgetall(key).items()})
        return orders, counts

    def test_commands_at_cluster_ports(self) -> None:
        self.check_commands("depot-2")

    def test_commands_at_a_ship(self) -> None:
        self.check_commands("ship")

    def check_commands(self, cell: str) -> None:
        """The second client flushes the first one's keys. It must see them, since both come in by the same ports."""
        for protocol in [None, 2]:
            port = self.cluster.ports[cell]
            client = self.enterContext(redis.RedisCluster("127.0.0.1", port, decode_responses=True, protocol=protocol))
            client.flushall()
            for key in HASHES:
                client.set(key, key)
            self.assertEqual(client.mget_nonatomic(HASHES), HASHES)
            self.assertEqual(client.dbsize(target_nodes=client.PRIMARIES), len(HASHES))
            self.assertEqual(sorted(client.scan_iter()), sorted(HASHES))
            self.assertEqual(client.execute_command("STOCK.ADD", "tents", 5), 5)
            self.assertEqual(client.execute_command("EDGE.ADD", "{a}roads", "port", "camp", 2), 1)
            self.assertEqual(client.execute_command("EDGE.PATH", 1, "{a}roads", "port", "camp")[1], ["port", "camp"])
            self.assertEqual(client.json().set("crate", "$", {"kg": 1}), True)
            self.assertEqual(client.execute_command("MESH", "CONFLICTS", "crate"), "[]")
            self.assertEqual(client.cluster_info()["cluster_state"], "ok")
            self.assertEqual(len(client.cluster_nodes()), len(client.get_primaries()))
            self.assertEqual(len(client.cluster_shards()), len(client.get_primaries()))
            client.delete("tents")

    def test_moves_splits_and_a_drain(self) -> None:
        self.hire("plain")
        for slot in self.slots()[:6]:
            (spare,) = set(DEPOTS) - set(slot["homes"])
            self.depot.execute_command("MESH", "MOVE", slot["id"], slot["homes"][0], spare)
            self.depot.execute_command("MESH", "SPLIT", slot["id"])
        self.await_moves()
        self.depot.execute_command("MESH", "DRAIN", "depot-4")
        self.await_moves()
        orders, counts = self.dismiss()
        self.assertEqual((orders["stale"], orders["failed"]), ([], []))
        self.assertEqual(counts, Counter(orders["ok"]))

    def test_homes_die_and_come_back(self) -> None:
        self.hire("plain")
        self.hire("once")
        for cell in DEPOTS[1:]:
            self.cluster.kill(cell)
            self.await_orders()
            self.cluster.start(cell)
            self.await_leaders(DEPOTS)
            self.await_orders()
        orders, counts = self.dismiss()
        self.assertEqual([order for order in orders["ok"] + orders["stale"] if order not in counts], [])
        self.assertEqual([order for order in orders["failed"] if "/once/" in order], [])
        doubled = [order for order, count in counts.items() if count != 1]
        self.assertEqual([order for order in doubled if "/once/" in order], [])
        # Only an order that was under way at a death can be sent again, or be on the dead cell alone.
        under_way = Counter(order.rpartition("/")[0] for order in doubled + orders["stale"])
        self.assertLessEqual(max(under_way.values(), default=0), len(DEPOTS[1:]))

    def test_the_manual_shows_the_code_that_is_tested(self) -> None:
        manual = (HERE.parents[1] / "docs/cluster-clients.md").read_text()
        (snippet,) = re.findall(r"```python\n(def once.*?)\n```", manual, re.DOTALL)
        self.assertIn(snippet, (HERE / "tallies.py").read_text())
