"""Celery with chords, RQ and BullMQ through a blackout, restarts and a move. Every confirmed job must run once."""

import json
import subprocess
import sys
import threading
import unittest
from collections import Counter
from functools import partial
from pathlib import Path
from typing import Any

import redis
from local_cluster import PATIENCE_SECONDS, LocalCluster, wait_until
from relay import Relay

HERE = Path(__file__).parent
DEPOTS = ["a", "b", "c", "d"]
TAG = "{east}"
PROGRAMS = {
    "celery": [sys.executable, str(HERE / "celery_jobs.py")],
    "rq": [sys.executable, str(HERE / "rq_jobs.py")],
    "bullmq": ["node", str(HERE / "bullmq-jobs.js")],
}


class Program:
    """With a prefix, it adds jobs until its input closes. Otherwise it runs them. It prints the name of each."""

    def __init__(self, library: str, port: int, *prefix: str) -> None:
        command = [*PROGRAMS[library], str(port), *prefix]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.names: list[str] = []
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self) -> None:
        assert self.process.stdout
        with self.process.stdout as lines:
            for line in lines:
                self.names.append(line.strip())

    def finish(self) -> int:
        assert self.process.stdin
        self.process.stdin.close()
        self._reader.join(PATIENCE_SECONDS)
        return self.process.wait(PATIENCE_SECONDS)

    def kill(self) -> None:
        self.process.kill()
        self.finish()


class Jobs(unittest.TestCase):
    def setUp(self) -> None:
        self.links = {depot: Relay() for depot in DEPOTS}
        via = ", ".join(f'{depot} = "127.0.0.1:{link.port}"' for depot, link in self.links.items())
        cluster = LocalCluster(DEPOTS, {"ship": [TAG]}, memory="256MiB", field_settings=f"via = {{ {via} }}")
        for depot, link in self.links.items():
            link.target = cluster.peer_ports[depot]
            self.addCleanup(link.close)
        self.cluster = self.enterContext(cluster)
        self.running: list[Program] = []
        self.added: list[str] = []

    def start(self, cell: str, phase: str = "") -> list[Program]:
        """Starts each library's producer for a phase, or else its worker."""
        port = self.cluster.ports[cell]
        programs = [Program(it, port, *([f"{it}-{cell}-{phase}"] if phase else [])) for it in PROGRAMS]
        for program in programs:
            self.addCleanup(program.kill)
        self.running += programs
        return programs

    def stop(self, producers: list[Program]) -> None:
        for producer in producers:
            self.assertEqual(producer.finish(), 0, producer.process.args)
            self.assertTrue(producer.names, producer.process.args)
            self.running.remove(producer)
            self.added += producer.names

    def await_jobs(self, programs: list[Program], count: int = 3) -> None:
        goals = {program: len(program.names) + count for program in programs}

        def have_come(program: Program) -> bool:
            self.assertEqual([it.process.args for it in self.running if it.process.poll() is not None], [])
            return len(program.names) >= goals[program]

        for program in programs:
            wait_until(f"more jobs of {program.process.args!r}", partial(have_come, program))

    def mesh(self, *words: object) -> Any:
        with self.cluster.connect(DEPOTS[0]) as client:
            return client.execute_command("MESH", *words)

    def slot(self) -> Any:
        number = json.loads(self.mesh("LOCATE", TAG))["slot"]
        return next(slot for slot in json.loads(self.mesh("SLOTS")) if slot["id"] == number)

    def leader(self) -> str:
        with redis.RedisCluster("127.0.0.1", self.cluster.ports[DEPOTS[0]] + 1000) as client:
            node: Any = client.get_node_from_key(TAG)
        return next(depot for depot in DEPOTS if self.cluster.ports[depot] + 1000 == node.port)

    def restart(self, cell: str) -> None:
        self.cluster.stop(cell)
        self.cluster.start(cell)
        with self.cluster.connect(cell) as client:
            wait_until(f"{cell} to serve", lambda: client.exists(TAG) == 0)

    def test_every_job_runs_once_through_a_blackout_restarts_and_a_move(self) -> None:
        self.mesh("BALANCE", "OFF")
        leader = self.leader()
        home, other_home = sorted(set(self.slot()["homes"]) - {leader})
        (spare,) = set(DEPOTS) - {leader, home, other_home}
        workers = self.start(home) + self.start(spare)
        producers = self.start(home, "always") + self.start(spare, "always")
        self.await_jobs(workers, 1)

        for link in self.links.values():
            link.cut()
        self.stop(self.start("ship", "dark"))
        self.await_jobs(producers)
        # Its backlog then crosses key by key, and not in the order of its writes.
        self.restart("ship")
        for link in self.links.values():
            link.is_cut = False
        self.cluster.wait_until_caught_up()

        producers += self.start("ship", "linked")
        for depot in (other_home, leader):
            self.await_jobs(producers)
            self.restart(depot)
            self.cluster.wait_until_caught_up()
        self.await_jobs(producers)
        self.mesh("MOVE", self.slot()["id"], leader, spare)
        wait_until("the move", lambda: not self.slot()["moving"])
        self.await_jobs(producers)
        self.stop(producers)

        def runs() -> Counter[str]:
            return Counter(name for worker in workers for name in worker.names)

        added = Counter(self.added)
        try:
            wait_until("every job", lambda: added <= runs())
            self.cluster.wait_until_caught_up()
        finally:
            self.assertEqual({"lost": added - runs(), "repeated": runs() - added}, {"lost": {}, "repeated": {}})
