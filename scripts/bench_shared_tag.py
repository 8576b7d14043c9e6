"""Prints what the homes of a tag that every ship holds spend on it, with their real share of a fleet's peak.

At the peak, 240 ships each make 55 increments of 100 counters a second, 83 of a hot one, and about one reset. Here
fewer ships write as much in all, to more counters, so that a home gets as many runs and cuts. In the phase `return`,
a quarter of them come back from 15 s in the dark over 2 Mbit/s.

It exits with 1 if a counter is wrong, a request is refused, or a home takes more than `--aim`. The defaults need eight
idle processors. Needs redis-py. Run it as `PYTHONPATH=examples python3 scripts/bench_shared_tag.py`.
"""

import argparse
import contextlib
import itertools
import json
import random
import selectors
import socket
import sys
import time
from collections import Counter, deque
from dataclasses import dataclass, field

from local_cluster import LocalCluster, wait_until
from measure_return import Line

FLEET = 240
HOT = "{stock}:hot"
RESET_ONE_IN = 8
TICK_SECONDS = 0.1
WARMING_SECONDS = 13
DARK_SECONDS = 15


def encode(*words: str) -> bytes:
    return (" ".join(words) + "\r\n").encode()


@dataclass
class Client:
    """A connection that only writes or only reads, with the counter that each unanswered write adds to."""

    cell: str
    writes: bool
    link: socket.socket
    unanswered: deque[str | None] = field(default_factory=deque)
    torn_line: bytes = b""


class Load:
    def __init__(self, cluster: LocalCluster, ships: list[str], homes: list[str], reads: float) -> None:
        self.cluster, self.ships, self.homes, self.reads = cluster, ships, homes, reads
        self.scale, self.random = FLEET / len(ships), random.Random(1)
        self.keys = [f"{{stock}}:stock:{number}" for number in range(round(100 * self.scale))]
        self.reset_keys = self.keys[RESET_ONE_IN - 1 :: RESET_ONE_IN]
        # Each block of 100 counters is drawn by zipf 0.99.
        self.weights = list(itertools.accumulate((number % 100 + 1) ** -0.99 for number in range(len(self.keys))))
        self.totals: Counter[str | None] = Counter()
        self.refusals: Counter[str] = Counter()
        self.selector = selectors.DefaultSelector()
        self.clients: list[Client] = []

    def connect(self) -> None:
        for cell, writes in itertools.product(self.cluster.ports, [True, False]):
            client = Client(cell, writes, socket.create_connection(("127.0.0.1", self.cluster.ports[cell])))
            self.selector.register(client.link, selectors.EVENT_READ, client)
            self.clients.append(client)

    def count(self, rate: float) -> int:
        return int(rate * TICK_SECONDS + self.random.random())

    def draw(self, rate: float) -> list[int]:
        return self.random.choices(range(len(self.keys)), cum_weights=self.weights, k=self.count(rate))

    def pipeline(self, client: Client) -> bytes:
        is_ship = client.cell in self.ships
        if not is_ship and client.cell not in self.homes:
            return b""
        if not client.writes:
            return b"".join(encode("GET", self.keys[it]) for it in self.draw(223 if is_ship else self.reads))
        added = [self.keys[it] for it in self.draw(55 * self.scale if is_ship else 79)]
        added += [HOT] * self.count(83 * self.scale * is_ship)
        # A reset costs by the writers of its counter, so there are more of them.
        drawn = self.draw(0.94 * self.scale**2 * is_ship)
        reset = [self.reset_keys[min(it // RESET_ONE_IN, len(self.reset_keys) - 1)] for it in drawn]
        self.totals.update(added)
        client.unanswered.extend([*added, *[None] * len(reset)])
        resets = (encode("SET", key, "7") if self.random.random() < 0.5 else encode("DEL", key) for key in reset)
        return b"".join([*(encode("INCR", key) for key in added), *resets])

    def run(self, seconds: float) -> list[float]:
        """Returns, for each second, how many seconds of the hot counter's increments the last ship lacks."""
        lags: list[float] = []
        start = time.monotonic()
        for turn in itertools.count():
            self.read_replies(start + turn * TICK_SECONDS / len(self.clients))
            if time.monotonic() > start + seconds:
                break
            if time.monotonic() > start + 0.93 * len(lags):
                lags.append((self.totals[HOT] - self.shown(self.ships[-1], [HOT])[0]) / (83 * FLEET))
            client = self.clients[turn % len(self.clients)]
            client.link.sendall(self.pipeline(client))
        return lags

    def read_replies(self, until: float) -> None:
        while True:
            for key, _ in self.selector.select(max(0, until - time.monotonic())):
                client: Client = key.data
                if not (replies := client.link.recv(1 << 20)):
                    raise OSError(f"{client.cell} closed a connection")
                *lines, client.torn_line = (client.torn_line + replies).split(b"\n")
                for line in lines:
                    counter = client.unanswered.popleft() if client.writes else None
                    if line.startswith(b"-"):
                        self.refusals[line.split()[0][1:].decode()] += 1
                        self.totals[counter] -= 1
            if time.monotonic() >= until:
                return

    def shown(self, cell: str, keys: list[str]) -> tuple[int, ...]:
        with self.cluster.connect(cell) as client:
            pipeline = client.pipeline(transaction=False).execute_command("MESH", "READS", "LOCAL").mget(keys)
            return tuple(int(value or 0) for value in pipeline.execute()[1])

    def is_every_counter_right(self) -> bool:
        self.read_replies(0)
        exact = [key for key in [*self.keys, HOT] if key not in self.reset_keys]
        shown = {self.shown(cell, exact + self.reset_keys) for cell in self.homes + self.ships}
        return len(shown) == 1 and shown.pop()[: len(exact)] == tuple(self.totals[key] for key in exact)


def age(cluster: LocalCluster, load: Load) -> None:
    """Has every ship write, reset and restart."""
    for ship in load.ships:
        with cluster.connect(ship) as client:
            pipeline = client.pipeline(transaction=False)
            for key in [*load.keys[:100], HOT]:
                pipeline.incrby(key, 0)
            for key in load.reset_keys:
                pipeline.incr(key).delete(key)
            pipeline.execute()
        cluster.kill(ship)
        cluster.start(ship)
    cluster.wait_until_caught_up()


def measure(phase: str, cluster: LocalCluster, load: Load, seconds: float) -> float:
    def used() -> dict[str, float]:
        return {cell: time.clock_gettime(~cluster.process_id(cell) << 3 | 2) for cell in cluster.ports}

    before, start = used(), time.monotonic()
    lags = load.run(seconds)
    ms = {cell: 1000 * (after - before[cell]) / (time.monotonic() - start) for cell, after in used().items()}
    home, ship = max(ms[cell] for cell in load.homes), sum(ms[cell] for cell in load.ships) / len(load.ships)
    print(f"{phase}: a home takes {home:.0f} ms a second, and a ship {ship:.0f}; the lag is at most {max(lags):.1f} s")
    return home


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=2)
    parser.add_argument("--ships", type=int, default=48)
    parser.add_argument("--restarts", type=int, default=0, help="of every ship, beforehand")
    parser.add_argument("--phases", nargs="+", choices=["calm", "move", "return"], default=["calm"])
    parser.add_argument("--seconds", type=float, default=10, help="of each phase")
    parser.add_argument("--reads", type=float, default=4500, help="a second at each home")
    parser.add_argument("--aim", type=float, default=250, help="in ms a second")
    options = parser.parse_args()
    depots = [f"depot-{number}" for number in range(options.homes + ("move" in options.phases))]
    ships, line = [f"ship-{number}" for number in range(options.ships)], Line(depots)
    dark = ships[::4] if "return" in options.phases else []
    cluster = LocalCluster(
        depots,
        {ship: ["{stock}"] for ship in ships},
        cluster_settings=f"copies = {options.homes}",
        own_settings=dict.fromkeys(dark, f'sync_limit = "2Mbit"\n{line.setting()}'),
        own_options={cell: ["--threads=4" if cell in depots else "--threads=1"] for cell in depots + ships},
        memory="4GiB",
    )
    line.open(cluster)
    with cluster:
        admin = cluster.connect(depots[0])
        admin.execute_command("MESH", "BALANCE", "OFF")
        place = json.loads(admin.execute_command("MESH", "LOCATE", HOT))
        load = Load(cluster, ships, [cell for cell in place["replicas"] if cell in depots], options.reads)
        for _ in range(options.restarts):
            age(cluster, load)
        load.connect()
        load.run(WARMING_SECONDS)
        figures = []
        for phase in options.phases:
            if phase == "move":
                [spare] = set(depots) - set(load.homes)
                admin.execute_command("MESH", "MOVE", place["slot"], load.homes[0], spare)
                load.homes = [*load.homes[1:], spare]
            elif phase == "return":
                line.cut()
                load.run(DARK_SECONDS)
                line.is_up = True
            figures.append(measure(phase, cluster, load, options.seconds))
        is_right = False
        with contextlib.suppress(TimeoutError):
            wait_until("every counter", load.is_every_counter_right)
            is_right = True
    verdict = "every counter is right" if is_right else "SOME COUNTER IS WRONG OR STILL LATE after a minute"
    print(f"{verdict}; refused {dict(load.refusals)}; the busiest home takes {max(figures):.0f} ms a second")
    return int(max(figures) > options.aim or bool(load.refusals) or not is_right)


if __name__ == "__main__":
    sys.exit(main())
