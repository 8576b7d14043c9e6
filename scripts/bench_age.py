"""Ages a small cluster by a year, and times it in turn with a new one that has the same data.

It exits 1 unless a start takes under 5 s, and all else costs at most 1.5 times what it does in the new cluster.
A year has three million flushes, so it makes only some, and prints how many files they leave.
Run it with `PYTHONPATH=examples:tests/clients`.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from local_cluster import PROGRAM, LocalCluster, wait_until
from relay import Relay

DEPOTS = ["depot-1", "depot-2", "depot-3", "depot-4"]
SHIP, BYSTANDER = "ship-1", "ship-2"
CELLS = [*DEPOTS, SHIP, BYSTANDER]
START_SECONDS_MAX = 5
RATIO_MAX = 1.5
# By then a cell has stored and flushed its last writes, and the map has come to rest.
REST_SECONDS = 12


class Fleet:
    def __init__(self, cluster: LocalCluster, relays: list[Relay]) -> None:
        self.cluster, self.relays, self.job_count = cluster, relays, 0
        self.clients = {cell: cluster.connect(cell) for cell in CELLS}
        self.mesh("BALANCE", "OFF")

    def call(self, cell: str, *command: object) -> Any:
        """Sends it until it is taken, since a cell may just have started."""
        replies: list[Any] = []

        def send() -> bool:
            replies.append(self.clients[cell].execute_command(*command))
            return True

        wait_until(str(command[:3]), send)
        return replies[-1]

    def mesh(self, *words: object) -> Any:
        return self.call(DEPOTS[0], "MESH", *words)

    def cpu_ms(self) -> float:
        stats = (Path(f"/proc/{self.cluster.process_id(cell)}/stat").read_text().split() for cell in CELLS)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) * 1000 / os.sysconf("SC_CLK_TCK")

    def line_bytes(self) -> int:
        status = json.loads(self.call(SHIP, "MESH", "STATUS"))
        return int(status["link_bytes_sent"] + status["link_bytes_received"])

    def do_jobs(self, count: int) -> None:
        """The ship holds a new tag for each, writes to it, and releases it."""
        tags = [f"{{job{self.job_count + number}}}" for number in range(count)]
        self.job_count += count
        for tag in tags:
            self.mesh("HOLD", SHIP, tag)
        wait_until("the holds", lambda: all(self.is_replica(SHIP, SHIP, tag) for tag in tags))
        self.cluster.wait_until_caught_up()
        for tag in tags:
            self.call(SHIP, "SET", f"{tag}state", "done")
            self.mesh("RELEASE", SHIP, tag)
        wait_until("the releases", lambda: not any(self.is_replica(DEPOTS[0], SHIP, tag) for tag in tags))

    def is_replica(self, asked: str, cell: str, key: str) -> bool:
        return cell in json.loads(self.call(asked, "MESH", "LOCATE", key))["replicas"]

    def move_slots(self, count: int) -> None:
        for slot in random.sample(json.loads(self.mesh("SLOTS")), count):
            self.mesh("MOVE", slot["id"], slot["homes"][0], next(it for it in DEPOTS if it not in slot["homes"]))
        wait_until("the moves", lambda: not any(slot["moving"] for slot in json.loads(self.mesh("SLOTS"))))

    def restart(self, cell: str) -> float:
        """Returns the seconds until it serves."""
        self.cluster.stop(cell)
        began = time.monotonic()
        self.cluster.start(cell)
        self.call(cell, "GET", "{east}count")
        took = time.monotonic() - began
        self.cluster.wait_until_caught_up()
        return took

    def save_document(self, number: int) -> None:
        self.call(DEPOTS[0], "JSON.SET", f"{{east}}shipment:{number}", "$", json.dumps(os.urandom(1500).hex()))

    def age(self, options: argparse.Namespace) -> None:
        def share(count: int, week: int) -> range:
            return range(count * week // options.weeks, count * (week + 1) // options.weeks)

        with tempfile.TemporaryDirectory() as shelf:
            # A backup flushes the store.
            backup = [PROGRAM, "backup", "--dir", str(self.cluster.folder(SHIP)), "--to", shelf, "--keep", "1"]
            for week in range(options.weeks):
                for number in share(options.flushes, week):
                    self.save_document(number)
                    self.call(SHIP, "SET", "{east}note", os.urandom(1500).hex())
                    subprocess.run(backup, check=True, capture_output=True)
                for number in share(options.users, week):
                    self.call(DEPOTS[0], "ACL", "SETUSER", f"clerk{number}", "on", "#" + os.urandom(32).hex(), "+get")
                self.do_jobs(len(share(options.jobs, week)))
                self.move_slots(len(share(options.moves, week)))
                for cell in CELLS:
                    self.call(cell, "INCR", "{east}count")
                    self.restart(cell)

    def time_requests(self) -> dict[str, float]:
        before, count = self.cpu_ms(), 4000
        for number in range(count):
            client, key = self.clients[CELLS[number % len(CELLS)]], random.choice(["{east}", ""]) + f"n{number % 500}"
            _ = client.incr(key) if number % 5 == 0 else client.get(key)
            time.sleep(0.001)
        return {"a request, µs": (self.cpu_ms() - before) * 1000 / count}

    def time_return(self) -> dict[str, float]:
        for relay in self.relays:
            relay.cut()
        writes, mark = self.clients[SHIP].pipeline(transaction=False), os.urandom(8).hex()
        for number in range(2000):
            writes.set(f"{{east}}crate:{number}", os.urandom(100).hex())
        writes.set("{east}mark", mark)
        writes.execute()
        time.sleep(REST_SECONDS)
        before, bytes_before = self.cpu_ms(), self.line_bytes()
        for relay in self.relays:
            relay.is_cut = False
        wait_until("the merge", lambda: self.call(DEPOTS[0], "GET", "{east}mark") == mark)
        self.cluster.wait_until_caught_up()
        time.sleep(2)
        return {"a return, ms": self.cpu_ms() - before, "a return, kB": (self.line_bytes() - bytes_before) / 1000}

    def time_changes(self) -> dict[str, float]:
        before, count = self.cpu_ms(), 10
        for _ in range(count):
            self.do_jobs(1)
            time.sleep(0.5)
        return {"a hold and its release, ms": (self.cpu_ms() - before) / count}

    def time_starts(self) -> dict[str, float]:
        return {"a start, s": max(map(self.restart, [DEPOTS[1], SHIP]))}


@contextlib.contextmanager
def fleet() -> Iterator[Fleet]:
    relays = [Relay() for _ in DEPOTS]
    via = ", ".join(f'{depot} = "127.0.0.1:{relay.port}"' for depot, relay in zip(DEPOTS, relays, strict=True))
    holds = {SHIP: ["{east}"], BYSTANDER: ["{west}"]}
    cluster = LocalCluster(DEPOTS, holds, field_settings=f"via = {{ {via} }}", options=["--threads", "2"])
    for depot, relay in zip(DEPOTS, relays, strict=True):
        relay.target = cluster.peer_ports[depot]
    with cluster:
        yield Fleet(cluster, relays)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weeks", type=int, default=52, help="every cell restarts in each")
    parser.add_argument("--flushes", type=int, default=520)
    parser.add_argument("--jobs", type=int, default=1040, help="holds that are released again")
    parser.add_argument("--moves", type=int, default=208)
    parser.add_argument("--users", type=int, default=312)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    steps: list[Callable[[Fleet], dict[str, float]]]
    steps = [Fleet.time_requests, Fleet.time_changes, Fleet.time_return, Fleet.time_starts]
    figures: dict[str, tuple[list[float], list[float]]] = {}
    with fleet() as old:
        old.age(options)
        with fleet() as new:
            for number in range(options.flushes):
                new.save_document(number)
            time.sleep(REST_SECONDS)
            for _ in range(options.repeats):
                for step in steps:
                    for side, cluster in enumerate([new, old]):
                        for name, figure in step(cluster).items():
                            figures.setdefault(name, ([], []))[side].append(figure)
        assert old.call(DEPOTS[0], "GET", "{east}count") == str(options.weeks * len(CELLS))
        assert all(old.call(DEPOTS[0], "GET", f"{{job{job}}}state") == "done" for job in range(old.job_count))
        print(f"the aged ship has {len(list(old.cluster.folder(SHIP).glob('data/store/*.blob')))} blob files")
    print("| median, with the processor time of all cells | new | aged | ratio |\n| --- | --- | --- | --- |")
    has_passed = True
    for name, sides in figures.items():
        first, last = map(statistics.median, sides)
        print(f"| {name} | {first:.3g} | {last:.3g} | {last / first:.2f} |")
        has_passed &= last < START_SECONDS_MAX if name.startswith("a start") else last <= RATIO_MAX * first
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
