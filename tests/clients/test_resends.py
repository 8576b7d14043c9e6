"""Stock clients send a command again when they lose patience or a connection. No order may then count twice."""

import json
import os
import re
import subprocess
import sys
import threading
import time
import unittest
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from local_cluster import PATIENCE_SECONDS, LocalCluster, wait_until
from relay import Relay

HERE = Path(__file__).parent
PROGRAMS: dict[str, list[str | Path]] = {
    "redis-py": [sys.executable, HERE / "orders.py"],
    "ioredis": ["node", HERE / "orders.js"],
    "node-redis": ["node", HERE / "orders.js"],
    "go-redis": [HERE.parents[1] / "target/go-orders"],
}
HELD, FORWARDED = "{held}", "{forwarded}"
DEPOTS = ["depot-1", "depot-2", "depot-3", "depot-4"]
# Longer than any of the clients waits before it sends again.
RESEND_SECONDS = 7


class Clerk:
    """A program that places orders until it is stopped."""

    def __init__(self, library: str, port: int, tag: str, mode: str) -> None:
        self.tag, self.prefix = tag, f"{library}/{mode}/"
        self.confirmed: list[str] = []
        self.failed: list[str] = []
        self.late: list[str] = []
        command = [*map(str, PROGRAMS[library]), str(port), tag, mode, library]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self) -> None:
        for outcome, order in map(str.split, self.process.stdout or []):
            {"ok": self.confirmed, "failed": self.failed, "late": self.late}[outcome].append(order)

    def stop(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()
        self._reader.join(PATIENCE_SECONDS)
        assert self.process.wait(PATIENCE_SECONDS) == 0


class Resends(unittest.TestCase):
    def relay(self) -> Relay:
        relay = Relay()
        self.addCleanup(relay.close)
        return relay

    def hire(self, port: int, mode: str, libraries: Iterable[str] = PROGRAMS) -> list[Clerk]:
        clerks = [Clerk(library, port, tag, mode) for library in libraries for tag in (HELD, FORWARDED)]
        for clerk in clerks:
            self.enterContext(clerk.process)
            self.addCleanup(clerk.process.kill)
        return clerks

    def await_orders(self, clerks: list[Clerk]) -> None:
        goals = {clerk: len(clerk.confirmed) + 10 for clerk in clerks}
        wait_until("more orders", lambda: all(len(clerk.confirmed) >= goal for clerk, goal in goals.items()))

    def audit(self, cluster: LocalCluster, clerks: list[Clerk]) -> Counter[str]:
        """Stops the clerks, checks that no confirmed order is missing, and counts each one's doubled orders."""
        self.await_orders(clerks)
        for clerk in clerks:
            clerk.stop()
            self.assertEqual(clerk.late, [])
        cluster.wait_until_level()
        doubled: Counter[str] = Counter()
        with cluster.connect("ship") as ship:
            for clerk in clerks:
                counts = ship.hgetall(f"{clerk.tag}orders")
                self.assertEqual([order for order in clerk.confirmed if order not in counts], [])
                doubled.update(
                    clerk.prefix for it, count in counts.items() if it.startswith(clerk.prefix) and count != "1"
                )
        return doubled

    def test_plain_clients_behind_a_backlog(self) -> None:
        link = self.relay()
        via = f'via = {{ depot = "127.0.0.1:{link.port}" }}'
        cluster = LocalCluster(core=["depot"], field={"ship": [HELD]}, field_settings=via)
        link.target = cluster.peer_ports["depot"]
        self.enterContext(cluster)
        link.cut()
        with cluster.connect("depot") as depot, cluster.connect("ship") as ship:
            depot.mset({f"{HELD}{number}": os.urandom(2000) for number in range(2000)})
            # The link needs longer for it than any client waits, and two of each three orders read it.
            depot.set(f"{HELD}manifest", os.urandom(400_000))
            depot.mset({f"{HELD}crate:{number}": os.urandom(6000) for number in range(200)})
            link.bytes_per_second, link.is_cut = 32_000, False
            wait_until("the link", lambda: ship.exists(f"{FORWARDED}orders") == 0)
            clerks = self.hire(cluster.ports["ship"], "plain")
            self.await_orders(clerks)
            time.sleep(RESEND_SECONDS)
            self.assertFalse(json.loads(ship.execute_command("MESH", "STATUS"))["caught_up"])
        link.bytes_per_second = float("inf")
        self.assertEqual(self.audit(cluster, clerks), {})

    def test_plain_clients_across_moves(self) -> None:
        cluster = self.enterContext(LocalCluster(core=DEPOTS, field={"ship": [HELD]}))
        clerks = self.hire(cluster.ports["ship"], "plain")
        with cluster.connect("depot-1") as depot:
            depot.execute_command("MESH", "BALANCE", "OFF")

            def slots() -> dict[int, dict[str, list[str]]]:
                return {slot["id"]: slot for slot in json.loads(depot.execute_command("MESH", "SLOTS"))}

            for tag in (HELD, FORWARDED):
                slot = json.loads(depot.execute_command("MESH", "LOCATE", f"{tag}orders"))["slot"]
                for home in slots()[slot]["homes"]:
                    self.await_orders(clerks)
                    (spare,) = set(DEPOTS) - set(slots()[slot]["homes"])
                    depot.execute_command("MESH", "MOVE", slot, home, spare)
                    wait_until("the move", lambda: not any(slot["moving"] for slot in slots().values()))
        self.assertEqual(self.audit(cluster, clerks), {})

    def test_a_cell_dies_with_replies_unsent(self) -> None:
        cluster = self.enterContext(LocalCluster(core=["depot"], field={"ship": [HELD]}))
        wire = self.relay()
        wire.target = cluster.ports["ship"]
        libraries = PROGRAMS.keys() - {"go-redis"}
        plain, careful, once = (self.hire(wire.port, mode, libraries) for mode in ("plain", "no-resend", "once"))
        self.await_orders(plain + careful + once)
        wire.loses_replies = True
        time.sleep(1)
        cluster.kill("ship")
        wire.cut()
        cluster.start("ship")
        cluster.wait_until_caught_up()
        wire.loses_replies = wire.is_cut = False
        doubled = self.audit(cluster, plain + careful + once)
        # That these two count some twice, as they do with Redis, shows that replies were lost.
        self.assertEqual(set(doubled), {"redis-py/plain/", "ioredis/plain/"})
        self.assertEqual([order for clerk in once for order in clerk.failed], [])

    def test_the_manual_shows_the_code_that_is_tested(self) -> None:
        manual = (HERE.parents[1] / "docs/resending.md").read_text()
        for language, file in [("python", "orders.py"), ("js", "orders.js")]:
            snippets = re.findall(f"```{language}\n(.*?)\n```", manual, re.DOTALL)
            self.assertTrue(snippets)
            for snippet in snippets:
                self.assertIn(snippet, (HERE / file).read_text())
