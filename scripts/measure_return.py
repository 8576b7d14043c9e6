"""Prints the bytes of a ship's return with one changed key, by the tags that it holds and the fleet's restarts.

They are counted both ways, from the ship's first dial until its links have fallen quiet. It exits with 1 if the last
case takes over ten times the first. Needs redis-py. Run it as `PYTHONPATH=examples python3 scripts/measure_return.py`.
"""

import argparse
import contextlib
import socket
import sys
import threading
import time
from collections import Counter

from local_cluster import LocalCluster, free_ports, wait_until

DEPOTS = ["depot-1", "depot-2", "depot-3"]
SHIP = "ship"
SETTLING_SECONDS = 8
FACTOR_MAX = 10


class Line:
    """A way to each depot, which counts its bytes and can be cut."""

    def __init__(self, depots: list[str]) -> None:
        self.ports = dict(zip(depots, free_ports(len(depots)), strict=True))
        self.carried: Counter[str] = Counter()
        self.is_up = True
        self._ends: list[socket.socket] = []

    def setting(self) -> str:
        """What has a ship dial this way."""
        return "via = { " + ", ".join(f'{depot} = "127.0.0.1:{port}"' for depot, port in self.ports.items()) + " }"

    def open(self, cluster: LocalCluster) -> None:
        for depot, port in self.ports.items():
            arguments = (socket.create_server(("127.0.0.1", port)), cluster.peer_ports[depot])
            threading.Thread(target=self._serve, args=arguments, daemon=True).start()

    def cut(self) -> None:
        self.is_up = False
        for end in self._ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _serve(self, listener: socket.socket, target_port: int) -> None:
        while True:
            ship, _ = listener.accept()
            with contextlib.suppress(OSError):
                if self.is_up:
                    depot = socket.create_connection(("127.0.0.1", target_port))
                    self._ends += [ship, depot]
                    for arguments in [(ship, depot, "up"), (depot, ship, "down")]:
                        threading.Thread(target=self._carry, args=arguments, daemon=True).start()
                    continue
            ship.close()

    def _carry(self, source: socket.socket, target: socket.socket, way: str) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.carried[way] += len(data)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def write_all(cluster: LocalCluster, cell: str, tags: list[str]) -> None:
    pipeline = cluster.connect(cell).pipeline(transaction=False)
    for tag in tags:
        pipeline.incr(f"{tag}:count")
    pipeline.execute()


def measure(tag_count: int, restarts: int, rest_seconds: float) -> int:
    line, tags = Line(DEPOTS), [f"{{route-{number}}}" for number in range(tag_count)]
    cluster = LocalCluster(DEPOTS, {SHIP: tags}, field_settings=line.setting())
    line.open(cluster)
    with cluster:
        cluster.connect(DEPOTS[0]).execute_command("MESH", "BALANCE", "OFF")
        for run in range(restarts + 1):
            for cell in [*DEPOTS, SHIP] if run else []:
                cluster.stop(cell)
                cluster.start(cell)
                cluster.wait_until_caught_up()
            for cell in [*DEPOTS, SHIP]:
                write_all(cluster, cell, tags)
        cluster.wait_until_caught_up()
        time.sleep(rest_seconds)
        line.cut()
        cluster.connect(SHIP).set(f"{tags[0]}:note", "written in the dark")
        time.sleep(2)
        line.carried.clear()
        line.is_up = True
        depot = cluster.connect(DEPOTS[0])
        wait_until("the key to arrive", lambda: depot.get(f"{tags[0]}:note"))
        cluster.wait_until_caught_up()
        time.sleep(SETTLING_SECONDS)
        up, down = line.carried["up"], line.carried["down"]
    print(f"| {tag_count} | {restarts} | {up / 1000:.1f} | {down / 1000:.1f} |", flush=True)
    return up + down


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tags", type=int, nargs="+", default=[1, 1000])
    parser.add_argument("--restarts", type=int, nargs="+", default=[0], help="of every cell, each with writes")
    parser.add_argument("--rest", type=float, default=5, help="the seconds between the last write and the cut")
    options = parser.parse_args()
    print("| tags | restarts | kB up | kB down |\n| --- | --- | --- | --- |")
    sizes = [measure(tags, restarts, options.rest) for restarts in options.restarts for tags in options.tags]
    return int(sizes[-1] > FACTOR_MAX * sizes[0])


if __name__ == "__main__":
    sys.exit(main())
