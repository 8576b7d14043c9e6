"""Measures syncing over loopback, and then checks every key.

In a timed merge each cell gets four cores, and restarts first, so that it must sweep. The `documents`
case needs valkey-server and couchdb on the path. Run it as `PYTHONPATH=examples python3 scripts/bench_merge.py CASE`.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import redis
from bench_commands import valkey
from couch_peer import replication_seconds
from local_cluster import PROGRAM, LocalCluster, wait_until

CORES = sorted(os.sched_getaffinity(0))
LAUNCHERS = {
    cell: ["taskset", "-c", ",".join(map(str, cores))]
    for cell, cores in (("ship", CORES[:4]), ("depot", CORES[4:8] or CORES))
}
DOCUMENT_BYTES = 5000
COUCHDB_DOCUMENTS_MAX = 50_000

Item = tuple[bytes, bytes | None]


def bulk(word: bytes | None) -> bytes:
    return b"$-1\r\n" if word is None else b"$%d\r\n%b\r\n" % (len(word), word)


def exchange(port: int, pairs: Iterable[tuple[bytes, bytes]]) -> None:
    """Sends each request, and demands its reply."""
    with socket.create_connection(("127.0.0.1", port), timeout=120) as connection:
        replies, remaining = connection.makefile("rb"), iter(pairs)
        while batch := list(itertools.islice(remaining, 1000)):
            connection.sendall(b"".join(request for request, _ in batch))
            expected = b"".join(reply for _, reply in batch)
            if replies.read(len(expected)) != expected:
                raise AssertionError(f"a wrong reply in the batch from {batch[0][0][:60]!r}")


def write(port: int, items: Iterable[Item], as_json: bool = False) -> None:
    head, path = (b"*4\r\n" + bulk(b"JSON.SET"), bulk(b"$")) if as_json else (b"*3\r\n" + bulk(b"SET"), b"")

    def pair(key: bytes, value: bytes | None) -> tuple[bytes, bytes]:
        if value is None:
            return b"*2\r\n" + bulk(b"DEL") + bulk(key), b":1\r\n"
        return head + bulk(key) + path + bulk(value), b"+OK\r\n"

    exchange(port, itertools.starmap(pair, items))


def check(port: int, items: Iterable[Item], as_json: bool = False) -> None:
    head = b"*2\r\n" + bulk(b"JSON.GET" if as_json else b"GET")
    exchange(port, ((head + bulk(key), bulk(value)) for key, value in items))


def documents(count: int, varied_bytes: int) -> Callable[[], Iterator[tuple[bytes, bytes]]]:
    """Each has this much text that compresses about 2.5 times, repeated to fill it."""
    draw = random.Random(1)
    words = ["".join(draw.choices("etaoinshrdlucmfwyp", k=draw.randint(3, 10))) for _ in range(300)]
    text = " ".join(draw.choices(words * 10 + [str(number) for number in range(1000)], k=8_000_000)).encode()

    def make() -> Iterator[tuple[bytes, bytes]]:
        for index in range(count):
            start = index * 7_368_787 % (len(text) - varied_bytes)
            manifest = text[start : start + varied_bytes] * (DOCUMENT_BYTES // varied_bytes)
            yield b"shipment:%d" % index, b'{"id":%d,"manifest":"%b"}' % (index, manifest)

    return make


def small_items(count: int) -> Iterator[Item]:
    return ((b"item:%d" % index, b"%d" % (index * 2_654_435_761 % 10**9)) for index in range(count))


@contextlib.contextmanager
def dark_ship(memory: str) -> Iterator[LocalCluster]:
    with LocalCluster(core=["depot"], field={"ship": ["*"]}, memory=memory) as cluster:
        cluster.stop("depot")
        yield cluster


def status(client: redis.Redis) -> Any:
    return json.loads(client.execute_command("MESH", "STATUS"))


def merge(cluster: LocalCluster) -> dict[str, Any]:
    """Starts both cells, and follows the merge from when their link is up."""
    cluster.stop("ship")
    clients, processes = {cell: cluster.connect(cell) for cell in LAUNCHERS}, {}
    for cell in ("depot", "ship"):
        processes[cell] = cluster.start(cell, LAUNCHERS[cell], ["--threads", "4"])
        wait_until(f"{cell} to start", lambda cell=cell: status(clients[cell]))  # type: ignore[misc]
    started, progress = time.monotonic(), []
    while behind := next((report for report in map(status, clients.values()) if not report["caught_up"]), None):
        progress.append(behind["link_bytes_sent"] + behind["link_bytes_received"])
        time.sleep(0.02)
    seconds, last = time.monotonic() - started, status(clients["depot"])
    link_bytes = last["link_bytes_sent"] + last["link_bytes_received"]
    fifths = [0, *(progress[len(progress) * fifth // 5] for fifth in range(1, 5) if progress), link_bytes]
    return {
        "seconds": round(seconds, 2),
        "link_bytes": link_bytes,
        "share_in_each_fifth": [round((end - start) / link_bytes, 2) for start, end in itertools.pairwise(fifths)],
        "peak_mib": {cell: peak_mib(process) for cell, process in processes.items()},
    }


def peak_mib(process: int) -> int:
    [kib] = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{process}/status").read_text())
    return int(kib) // 1024


def valkey_copy_seconds(items: Iterable[Item]) -> float:
    with valkey(LAUNCHERS["ship"]) as source, valkey(LAUNCHERS["depot"]) as target:
        primary, replica = redis.Redis("127.0.0.1", source), redis.Redis("127.0.0.1", target)
        for client in (primary, replica):
            client.config_set("appendonly", "no")
            client.config_set("repl-diskless-sync-delay", 0)
        write(source, items)
        started = time.monotonic()
        replica.replicaof("127.0.0.1", source)
        wait_until("the copy", lambda: replica.info("replication")["master_link_status"] == "up")
        return time.monotonic() - started


def merge_documents(arguments: argparse.Namespace) -> dict[str, Any]:
    count = arguments.count or 200_000
    make, megabytes = documents(count, arguments.varied_bytes), count * DOCUMENT_BYTES / 1e6
    with dark_ship(arguments.memory) as cluster:
        write(cluster.ports["ship"], make(), as_json=True)
        result = merge(cluster)
        check(cluster.ports["depot"], make(), as_json=True)
    result["mb_per_second"] = round(megabytes / result["seconds"])
    if not arguments.alone:
        result["valkey_mb_per_second"] = round(megabytes / valkey_copy_seconds(make()))
        some = min(count, COUCHDB_DOCUMENTS_MAX)
        seconds = replication_seconds(itertools.islice(make(), some), LAUNCHERS.values())
        result["couchdb_mb_per_second"] = round(some * DOCUMENT_BYTES / 1e6 / seconds, 1)
    return result


def merge_small_items(arguments: argparse.Namespace) -> dict[str, Any]:
    """Then changes or removes one key in a thousand, and merges again."""
    count = arguments.count or 5_000_000
    changes = {b"item:%d" % index: b"new" if index % 2000 else None for index in range(0, count, 1000)}
    with dark_ship(arguments.memory) as cluster:
        write(cluster.ports["ship"], small_items(count))
        first = merge(cluster)
        cluster.stop("depot")
        write(cluster.ports["ship"], changes.items())
        second = merge(cluster)
        check(cluster.ports["depot"], ((key, changes.get(key, value)) for key, value in small_items(count)))
    return first | {"items_per_second": round(count / first["seconds"]), "one_in_a_thousand": second}


def p99_ms(port: int) -> dict[str, float]:
    load = f"bench --address 127.0.0.1:{port} --tests set,get --keys 1000 --rate 2000 --connections 16 --duration 4s"
    results = json.loads(subprocess.check_output([PROGRAM, *load.split(), "--json"], stderr=subprocess.DEVNULL))
    return {result["test"]: result["latency"]["p99_ms"] for result in results["tests"]}


def merge_beside_clients(arguments: argparse.Namespace) -> dict[str, Any]:
    """Six ships return at once. The clients' keys stay at the depot, and nothing polls it."""
    ships, make = [f"ship-{index}" for index in range(6)], documents(arguments.count or 50_000, DOCUMENT_BYTES)
    holds, limit = {ship: [f"{{{ship}}}"] for ship in ships}, f'sync_limit = "{arguments.link_mbit * 125}kB"'

    def cargo(ship: str) -> Iterator[Item]:
        return ((b"{%b}%b" % (ship.encode(), key), value) for key, value in make())

    with LocalCluster(core=["depot"], field=holds, memory=arguments.memory, field_settings=limit) as cluster:
        cluster.stop("depot")
        for ship in ships:
            write(cluster.ports[ship], cargo(ship), as_json=True)
            cluster.stop(ship)
        cluster.start("depot", LAUNCHERS["depot"], ["--threads", "4"])
        wait_until("the depot to serve", lambda: cluster.connect("depot").set("ready", 1))
        calm = p99_ms(cluster.ports["depot"])
        for ship in ships:
            cluster.start(ship, LAUNCHERS["ship"])
        time.sleep(1)
        merging = p99_ms(cluster.ports["depot"])
        outlasted_the_load = not status(cluster.connect("depot"))["caught_up"]
        cluster.wait_until_caught_up()
        for ship in ships:
            check(cluster.ports["depot"], cargo(ship), as_json=True)
    return {"calm_p99_ms": calm, "merging_p99_ms": merging, "outlasted_the_load": outlasted_the_load}


def merge_storm(arguments: argparse.Namespace) -> dict[str, Any]:
    """Sixty ships return to one depot at 14 Mbit/s each. Six share each tag, so backlogs go both ways."""
    regions = {f"ship-{index}": f"{{region-{index // 6}}}" for index in range(60)}
    make, limit = documents(arguments.count or 2500, DOCUMENT_BYTES), 'sync_limit = "1750kB"'

    def cargo(ship: str) -> Iterator[Item]:
        return ((f"{regions[ship]}{ship}".encode() + key, value) for key, value in make())

    holds = {ship: [region] for ship, region in regions.items()}
    with LocalCluster(core=["depot"], field=holds, memory=arguments.memory, field_settings=limit) as cluster:
        cluster.stop("depot")
        for ship in regions:
            write(cluster.ports[ship], cargo(ship), as_json=True)
        depot, started = cluster.start("depot", options=["--threads", "8"]), time.monotonic()
        cluster.wait_until_caught_up()
        result = {"seconds": round(time.monotonic() - started, 1), "depot_peak_mib": peak_mib(depot)}
        for ship, other in itertools.product(regions, repeat=2):
            if regions[ship] == regions[other]:
                check(cluster.ports[ship], cargo(other), as_json=True)
    return result


def cpu_seconds(process: int) -> float:
    fields = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def compare_write_costs(arguments: argparse.Namespace) -> dict[str, Any]:
    """Microseconds of CPU for a write: at a cell with no link that takes it from clients, and at a second home."""

    def measure(homes: list[str], test: str) -> float:
        with LocalCluster(core=homes, field={}, memory=arguments.memory) as cluster:
            for home, launcher in zip(homes, LAUNCHERS.values(), strict=False):
                cluster.stop(home)
                last = cluster.start(home, launcher, ["--threads", "4"])
            cluster.wait_until_caught_up()
            load = f"bench --address 127.0.0.1:{cluster.ports[homes[0]]} --tests {test} --rate {rate} --duration 10s"
            before = cpu_seconds(last)
            subprocess.run([PROGRAM, *load.split(), "--skew", "0"], check=True, capture_output=True)
            cluster.wait_until_caught_up()
            return round((cpu_seconds(last) - before) / (10 * rate) * 1e6, 1)

    rate = arguments.count or 15_000
    return {
        test: {"from_a_client": measure(["a"], test), "replicated": measure(["a", "b"], test)}
        for test in ("set", "incr", "sadd", "json-set")
    }


def main() -> None:
    cases = {
        "documents": merge_documents,
        "small": merge_small_items,
        "clients": merge_beside_clients,
        "storm": merge_storm,
        "writes": compare_write_costs,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--count", type=int, help="how many keys, or writes a second in the writes case")
    parser.add_argument("--memory", default="1GiB", help="for each cell")
    parser.add_argument("--varied-bytes", type=int, default=DOCUMENT_BYTES, help="less makes documents compress more")
    parser.add_argument("--link-mbit", type=int, default=50, help="each ship's rate in the clients case")
    # It gains a run that needs no other store, and is off because the comparison is the point; turn it on to compare
    # two builds. Not measured; see journal/baseline.md.
    parser.add_argument("--alone", action="store_true", help="leave out Valkey and CouchDB")
    arguments = parser.parse_args()
    print(json.dumps(cases[arguments.case](arguments)))


if __name__ == "__main__":
    main()
