"""Times one ship's return to cold depots, whose slots were split and moved while it was dark, and then checks its keys.

Four depots keep three copies, and serve the relief mix on other keys meanwhile. Documents need about three times
their size on disk, under TMPDIR. Run it as `PYTHONPATH=examples python3 scripts/bench_cold_return.py`.
"""

import argparse
import functools
import json
import multiprocessing
import os
import re
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench_merge import DOCUMENT_BYTES, Item, check, cpu_seconds, documents, peak_mib, small_items, status, write
from local_cluster import PROGRAM, LocalCluster, wait_until

DEPOTS = [f"depot-{number}" for number in range(4)]
TAGS = 8
WRITERS = 4
SMALL_KEY_BYTES = 20
# The depots hold one in this many of the ship's keys before it goes dark, and one in the second is checked.
HELD_SHARE = 10
CHECKED_SHARE = 7

Cargo = Callable[[], Iterator[Item]]


def cargo_of(arguments: argparse.Namespace) -> tuple[int, Cargo]:
    count = int(arguments.gigabytes * 1e9 / (SMALL_KEY_BYTES if arguments.small else DOCUMENT_BYTES))
    make = functools.partial(small_items, count) if arguments.small else documents(count, DOCUMENT_BYTES)
    return count, lambda: ((b"{ship-%d}%b" % (index % TAGS, key), value) for index, (key, value) in enumerate(make()))


def in_parallel(work: Callable[[Iterator[Item]], None], cargo: Cargo, is_chosen: Callable[[int], bool]) -> None:
    def share(number: int) -> None:
        work(item for index, item in enumerate(cargo()) if index // 1000 % WRITERS == number and is_chosen(index))

    processes = [multiprocessing.get_context("fork").Process(target=share, args=[it]) for it in range(WRITERS)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        if process.exitcode:
            raise RuntimeError("a reply was wrong")


def split_and_move(cluster: LocalCluster) -> None:
    depot = cluster.connect(DEPOTS[0])

    def slots() -> Any:
        return json.loads(depot.execute_command("MESH", "SLOTS"))

    def order(*words: str) -> None:
        wait_until(f"MESH {words[0]}", lambda: depot.execute_command("MESH", *words))

    for slot in slots():
        order("SPLIT", slot["id"])
    for slot in slots():
        order("MOVE", slot["id"], slot["homes"][0], next(it for it in DEPOTS if it not in slot["homes"]))
    time.sleep(0.5)
    while any(slot["moving"] for slot in slots()):
        time.sleep(0.3)


def drop_from_page_cache(folder: Path) -> None:
    for path in folder.glob("data/store/*.*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def disk_bytes(process: int, direction: str) -> int:
    [count] = re.findall(rf"^{direction}_bytes: (\d+)", Path(f"/proc/{process}/io").read_text(), re.MULTILINE)
    return int(count)


def wait_for_merge(cluster: LocalCluster) -> None:
    """It has no time limit, since a backlog may be of any size."""
    clients = [cluster.connect(cell) for cell in cluster.ports]
    while not all(status(client)["caught_up"] for client in clients):
        time.sleep(0.2)


def serve_bystanders(cluster: LocalCluster, rate: int, is_over: threading.Event) -> list[Any]:
    """Runs one load after another, and returns their results."""
    addresses = ",".join(f"127.0.0.1:{cluster.ports[depot]}" for depot in DEPOTS)
    line, results = f"bench --tests mix --json --address {addresses} --rate {rate} --duration 20s", []
    while not is_over.is_set():
        results += json.loads(subprocess.run([PROGRAM, *line.split()], capture_output=True, check=False).stdout)[
            "tests"
        ]
    return results


def time_return(cluster: LocalCluster, rate: int) -> dict[str, Any]:
    def totals() -> list[float]:
        processes = [cluster.process_id(cell) for cell in DEPOTS]
        return [sum(map(cpu_seconds, processes)), sum(disk_bytes(it, "write") for it in processes)]

    with ThreadPoolExecutor() as pool:
        is_over = threading.Event()
        loads = pool.submit(serve_bystanders, cluster, rate, is_over)
        try:
            time.sleep(5)
            ship, client = cluster.start("ship"), cluster.connect("ship")
            wait_until("the ship's link", lambda: any(link["up"] for link in status(client)["links"]))
            began, before = time.monotonic(), totals()
            wait_for_merge(cluster)
            seconds, (cpu, written) = time.monotonic() - began, (a - b for a, b in zip(totals(), before, strict=True))
        finally:
            is_over.set()
    return {
        "seconds": round(seconds, 1),
        "cpu_seconds": round(cpu + cpu_seconds(ship)),
        "ship_read_mb": disk_bytes(ship, "read") // 10**6,
        "ship_sent_mb": status(client)["link_bytes_sent"] // 10**6,
        "depots_wrote_mb": written // 10**6,
        "peak_mib": max(peak_mib(cluster.process_id(cell)) for cell in cluster.ports),
        "bystanders_p99_ms": max(load["latency"]["p99_ms"] for load in loads.result()),
        "bystanders_refused": sum(load["refusals"]["count"] for load in loads.result()),
        "bystanders_wrong": sum(load["wrong_answers"]["count"] for load in loads.result()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=4, help="of the backlog")
    parser.add_argument("--small", action="store_true", help=f"keys of {SMALL_KEY_BYTES} bytes in place of documents")
    parser.add_argument("--memory", default="1GiB", help="of each cell")
    parser.add_argument("--threads", default="2", help="of each cell")
    parser.add_argument("--rate", type=int, default=2000, help="of the bystanders' requests")
    arguments = parser.parse_args()
    count, cargo = cargo_of(arguments)
    holds, as_json = {"ship": [f"{{ship-{tag}}}" for tag in range(TAGS)]}, not arguments.small
    with LocalCluster(DEPOTS, holds, memory=arguments.memory, options=["--threads", arguments.threads]) as cluster:
        cluster.connect(DEPOTS[0]).execute_command("MESH", "BALANCE", "OFF")
        held_count, ship = count // HELD_SHARE, cluster.ports["ship"]
        in_parallel(lambda items: write(ship, items, as_json), cargo, lambda index: index < held_count)
        wait_for_merge(cluster)
        for depot in DEPOTS:
            cluster.stop(depot)
        in_parallel(lambda items: write(ship, items, as_json), cargo, lambda _: True)
        cluster.stop("ship")
        for depot in DEPOTS:
            cluster.start(depot)
        cluster.wait_until_caught_up()
        split_and_move(cluster)
        for cell in cluster.ports:
            if cell in DEPOTS:
                cluster.stop(cell)
            drop_from_page_cache(cluster.folder(cell))
        for depot in DEPOTS:
            cluster.start(depot)
        cluster.wait_until_caught_up()
        result = time_return(cluster, arguments.rate)
        depot_port = cluster.ports[DEPOTS[0]]
        in_parallel(lambda items: check(depot_port, items, as_json), cargo, lambda index: index % CHECKED_SHARE == 0)
    rates = {"mb_per_second": arguments.gigabytes * 1000, "keys_per_second": count}
    print(json.dumps(result | {name: round(amount / result["seconds"]) for name, amount in rates.items()}))


if __name__ == "__main__":
    main()
