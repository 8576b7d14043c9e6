"""Grows one cell tenfold at a time, and measures at each size what must not grow with it. Every answer is checked.

Run it as `PYTHONPATH=examples python3 scripts/bench_keys.py`. 100 million keys need 6 GB of disk and about ten minutes.
"""

import argparse
import json
import multiprocessing
import random
import socket
import statistics
import time
from collections.abc import Callable

import redis
from bench_storage import MIB, Cell, cluster
from local_cluster import wait_until

WRITERS = 4
BATCH = 10_000
READS = 20_000
COLD_READERS = 8
COLD_SECONDS = 5


def value(index: int) -> bytes:
    return b"%016x" % (index * 0x9E3779B97F4A7C15 % 2**64)


def write(port: int, indexes: range) -> None:
    with socket.create_connection(("127.0.0.1", port)) as link, link.makefile("rb") as replies:
        for start in range(0, len(indexes), BATCH):
            batch = indexes[start : start + BATCH]
            link.sendall(b"".join([b"SET key:%d %s\r\n" % (index, value(index)) for index in batch]))
            if (answer := replies.read(5 * len(batch))) != b"+OK\r\n" * len(batch):
                raise SystemExit(answer.strip(b"+OK\r\n")[:100])


def grow(cell: Cell, indexes: range) -> str:
    started, cpu, written = time.monotonic(), cell.cpu_seconds(), cell.written_bytes()
    with multiprocessing.Pool(WRITERS) as pool:
        pool.starmap(write, [(cell.port, indexes[writer::WRITERS]) for writer in range(WRITERS)])
    rate = len(indexes) / (time.monotonic() - started)
    cell.wait_until_quiet()
    each = f"{(cell.cpu_seconds() - cpu) * 1e6 / len(indexes):.1f} µs and "
    each += f"{(cell.written_bytes() - written) / len(indexes):.0f} bytes written for each"
    return f"{rate:.0f} new keys a second, {each}"


def milliseconds(request: Callable[[], object]) -> float:
    started = time.perf_counter()
    request()
    return (time.perf_counter() - started) * 1000


def percentiles(times: list[float]) -> str:
    return f"median {statistics.median(times):.3f} ms, p99 {sorted(times)[len(times) * 99 // 100]:.3f} ms"


def latency(count: int, request: Callable[[], object]) -> str:
    return percentiles([milliseconds(request) for _ in range(count)])


def read(client: redis.Redis, index: int, count: int) -> None:
    if client.get(f"key:{index}") != (value(index) if index < count else None):
        raise SystemExit(f"key:{index} is wrong")


def measure_reads(client: redis.Redis, count: int) -> None:
    cursor = 0

    def scan() -> None:
        nonlocal cursor
        cursor, keys = client.scan(cursor, count=100)
        if not all(int(key[len("key:") :]) < count for key in keys):
            raise SystemExit(f"SCAN gave {keys}")

    print("  GET:", latency(READS, lambda: read(client, random.randrange(count), count)))
    print("  GET of an absent key:", latency(READS, lambda: read(client, random.randrange(count, 2 * count), count)))
    print("  SCAN of 100:", latency(200, scan))
    print("  MESH STATUS, which estimates sizes:", latency(200, lambda: client.execute_command("MESH", "STATUS")))


def read_at_random(port: int, count: int, until: float) -> int:
    client, reads = redis.Redis(port=port), 0
    while time.time() < until:
        read(client, random.randrange(count), count)
        reads += 1
    return reads


def measure_stall(cell: Cell, client: redis.Redis, count: int) -> None:
    """One connection reads a cached key, while others on all threads read keys that are only on the disk."""
    cell.empty_page_cache()
    until, times = time.time() + COLD_SECONDS, []
    with multiprocessing.Pool(COLD_READERS) as pool:
        cold = pool.starmap_async(read_at_random, [(cell.port, count, until)] * COLD_READERS, chunksize=1)
        while time.time() < until:
            times.append(milliseconds(lambda: read(client, 0, count)))
            time.sleep(0.001)
        print(f"  cached GET beside {sum(cold.get()) // COLD_SECONDS} cold ones a second:", percentiles(times))


def measure_split(cell: Cell, client: redis.Redis) -> None:
    slots = json.loads(client.execute_command("MESH", "SLOTS"))
    widest = max(slots, key=lambda slot: int(slot["end"], 16) - int(slot["start"], 16))
    started, written = time.monotonic(), cell.written_bytes()
    client.execute_command("MESH", "SPLIT", widest["id"])
    took = time.monotonic() - started
    cell.wait_until_quiet()
    print(f"  split: {took * 1000:.0f} ms, {(cell.written_bytes() - written) / MIB:.1f} MiB written")


def measure_sweep(ship: Cell, client: redis.Redis, count: int, first_slot: int) -> None:
    """A field cell takes on hash slots that hold about 200,000 keys."""
    slots = 16384 * 200_000 // count
    what = f"{first_slot}-{first_slot + slots - 1}"
    keys = (f"key:{index}" for index in range(count))
    key = next(key for key in keys if first_slot <= redis.crc.key_slot(key.encode()) < first_slot + slots)
    at_ship, started = redis.Redis(port=ship.port), time.monotonic()

    def is_filled() -> bool:
        is_listed = "ship" in json.loads(at_ship.execute_command("MESH", "LOCATE", key))["replicas"]
        return is_listed and json.loads(at_ship.execute_command("MESH", "STATUS"))["caught_up"]

    client.execute_command("MESH", "HOLD", "ship", what)
    wait_until("the sweep", is_filled)
    print(f"  sweep of {count * slots // 16384} keys: {time.monotonic() - started:.2f} s")
    if at_ship.get(key) != value(int(key.removeprefix("key:"))):
        raise SystemExit(f"{key} is wrong at the field cell")
    client.execute_command("MESH", "RELEASE", "ship", what)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millions", type=int, nargs="+", default=[1, 10, 100], help="the sizes to stop at")
    parser.add_argument("--memory", default="1GiB")
    options = parser.parse_args()
    with cluster(1, options.memory, has_ship=True) as [cell, ship]:
        client, stored = redis.Redis(port=cell.port), 0
        for step, millions in enumerate(options.millions):
            count = millions * 10**6
            print(f"{millions} million keys:", grow(cell, range(stored, count)), flush=True)
            stored = count
            measure_reads(client, count)
            measure_stall(cell, client, count)
            measure_split(cell, client)
            measure_sweep(ship, client, count, step * 4096)
            print(f"  peak memory {cell.memory_mib('VmHWM')} MiB, store {cell.disk_mib('store')} MiB")
            # The last writes, sent again, give the restart a log to replay.
            write(cell.port, range(count - 10**6, count))
            print(f"  serving {cell.crash(is_cold=True):.2f} s after a kill, with a cold page cache", flush=True)


if __name__ == "__main__":
    main()
