"""Times a cell beside Valkey and Kvrocks on the same cores, with a sync before every reply, and prints a table.

Each server has its default settings, stays up for all rows, and has taken a minute of load before the first.
Needs valkey-server, valkey-benchmark and kvrocks on the path, redis-py, and spare cores for the load.
Run it as `PYTHONPATH=examples python3 scripts/bench_serving.py peers`, or with `json`, `forwarded` or `cores`.
"""

import argparse
import contextlib
import itertools
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator

from local_cluster import PROGRAM, LocalCluster, free_ports

CPUS = sorted(os.sched_getaffinity(0))
# A row's name, and its test and value size.
ROWS = {
    "SET 256 B": ("set", 256),
    "SET 4 KB": ("set", 4096),
    "INCR": ("incr", 256),
    "HSET": ("hset", 256),
    "SADD": ("sadd", 256),
    "ZADD": ("zadd", 256),
    "GET": ("get", 256),
}
JSON_ROWS = {"JSON.SET": ("json-set", 256), "JSON.GET": ("json-get", 256)}


def pinned(cpus: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]


@contextlib.contextmanager
def running(command: list[str], port: int) -> Iterator[int]:
    server = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while not answers(port):
            if server.poll() is not None:
                raise SystemExit(f"this did not start: {' '.join(command)}")
            time.sleep(0.1)
        yield port
    finally:
        server.kill()
        server.wait()


def answers(port: int) -> bool:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as link:
        link.sendall(b"GET k\r\n")
        return link.recv(16).startswith(b"$-1")
    return False


@contextlib.contextmanager
def server(kind: str, cores: int) -> Iterator[int]:
    """A fresh server on the first cores. A forwarding cell gets as many again."""
    own = CPUS[:cores]
    if kind in ("cellmesh", "forwarded"):
        field: dict[str, list[str]] = {"front": []} if kind == "forwarded" else {}
        launchers = {"home": pinned(own), "front": pinned(CPUS[cores : 2 * cores])}
        with LocalCluster(["home"], field, own_launchers=launchers) as cluster:
            yield cluster.ports["front" if field else "home"]
        return
    [port] = free_ports(1)
    with tempfile.TemporaryDirectory() as folder:
        if kind.startswith("valkey"):
            durable = ["--appendonly", "yes", "--appendfsync", "always", "--save", "", "--io-threads", kind[-1]]
            command = pinned(own, "valkey-server", "--port", port, "--dir", folder, *durable)
        else:
            durable = ["--rocksdb.write_options.sync", "yes", "--workers", str(cores)]
            command = pinned(own, "kvrocks", "--port", port, "--dir", folder, *durable)
        with running(command, port):
            yield port


def load(options: argparse.Namespace, port: int, cpus: list[int], row: tuple[str, int], depth: int) -> float:
    """Thousands of requests a second."""
    test, value_bytes = row
    if not test.startswith("json"):
        sizes = [
            "-c",
            options.connections,
            "-P",
            depth,
            "-d",
            value_bytes,
            "-r",
            100_000,
            "--threads",
            min(len(cpus), 12),
        ]
        command = pinned(cpus, "valkey-benchmark", "-p", port, "--csv", *sizes)
        if test == "get":
            subprocess.check_output([*command, "-t", "set", "-n", "100000", "--sequential"], stderr=subprocess.DEVNULL)
        timed = [*command, "-t", test, "--duration", str(options.seconds)]
        output = subprocess.check_output(timed, text=True, stderr=subprocess.DEVNULL)
        return float(output.splitlines()[-1].split('","')[1]) / 1000
    sizes = ["--connections", options.connections, "--pipeline", depth, "--value-size", f"{value_bytes}B"]
    sizes += ["--keys", 5000, "--duration", f"{options.seconds}s"]
    command = pinned(cpus, PROGRAM, "bench", "--address", f"127.0.0.1:{port}", "--json", "--tests", test, *sizes)
    return float(json.loads(subprocess.check_output(command))["tests"][0]["requests_per_second"]) / 1000


def measure(
    options: argparse.Namespace, port: int, cpus: list[int], cases: list[tuple[tuple[str, int], int]]
) -> list[float]:
    """The median rate for each row and depth, once the server is warm."""
    warm_at = time.monotonic() + options.warm_up_seconds
    for case in itertools.takewhile(lambda _: time.monotonic() < warm_at, itertools.cycle(cases)):
        load(options, port, cpus, *case)
    rounds = [[load(options, port, cpus, *case) for case in cases] for _ in range(options.repeats)]
    return [statistics.median(rates) for rates in zip(*rounds, strict=True)]


def compare(options: argparse.Namespace, rows: dict[str, tuple[str, int]], servers: list[tuple[str, int]]) -> None:
    """Prints each server's median rate, and the first one's over the best of the others."""
    first_free = max(cores * (2 if kind == "forwarded" else 1) for kind, cores in servers)
    names = [name for name, (test, _) in rows.items() if options.only is None or test in options.only]
    cases, columns = list(itertools.product(names, options.depths)), []
    for kind, cores in servers:
        with server(kind, cores) as port:
            columns.append(measure(options, port, CPUS[first_free:], [(rows[name], depth) for name, depth in cases]))
    print("| command | depth |", " | ".join(f"{kind} on {cores}" for kind, cores in servers), "| ratio |")
    write_ratios = []
    for (name, depth), *rates in zip(cases, *columns, strict=True):
        ratio = rates[0] / max(rates[1:] or rates)
        write_ratios += [] if rows[name][0].endswith("get") else [ratio]
        print(f"| {name} | {depth} |", " | ".join(f"{rate:.0f}" for rate in rates), f"| {ratio:.2f} |")
    if write_ratios:
        print(f"writes: geometric mean {statistics.geometric_mean(write_ratios):.2f}, least {min(write_ratios):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("comparison", choices=["peers", "json", "forwarded", "cores", "alone"])
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--connections", type=int, default=256)
    parser.add_argument("--depths", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--only", nargs="+", metavar="TEST")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--warm-up-seconds", type=int, default=60)
    options = parser.parse_args()
    cores = options.cores
    servers = {
        "peers": [("cellmesh", cores), ("valkey-io1", cores), (f"valkey-io{min(cores, 9)}", cores)],
        "json": [("cellmesh", cores), ("kvrocks", cores)],
        "forwarded": [("forwarded", cores), ("cellmesh", cores)],
        "cores": [("cellmesh", 4 * cores), ("cellmesh", cores)],
        "alone": [("cellmesh", cores)],
    }
    compare(options, JSON_ROWS if options.comparison == "json" else ROWS, servers[options.comparison])


if __name__ == "__main__":
    main()
