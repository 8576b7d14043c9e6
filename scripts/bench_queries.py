"""What queries and their indexes cost. Run it with `PYTHONPATH=examples`. Every answer is checked."""

import argparse
import json
import random
import statistics
import subprocess
import time
from collections.abc import Iterable
from typing import Any

import redis
from local_cluster import PROGRAM, LocalCluster, wait_until

INDEXES = {
    "shipments": "$.lot AS lot TAG $.status AS status TAG $.eta AS eta NUMERIC SORTABLE",
    "loads": "$.priority AS priority NUMERIC $.delivered AS delivered NUMERIC",
}
DELAYED = 100_000
WORDS = ["rice", "flour", "water", "tarpaulin", "blanket", "vaccine", "diesel", "sealed", "urgent", "harbour"]


def connect(cluster: LocalCluster, cell: str) -> redis.Redis:
    return redis.Redis(port=cluster.ports[cell], protocol=2, socket_timeout=60)


def seconds(cluster: LocalCluster) -> float:
    """The processor time of all cells since they started."""
    replies = (connect(cluster, cell).execute_command("MESH", "STATUS") for cell in cluster.ports)
    return sum(float(json.loads(reply)["cpu_seconds"]) for reply in replies)


def prepare(cluster: LocalCluster, is_indexed: bool) -> None:
    connect(cluster, "a").execute_command("MESH", "BALANCE", "OFF")
    for name, schema in INDEXES.items() if is_indexed else ():
        connect(cluster, "a").execute_command(*f"FT.CREATE {name} ON JSON SCHEMA {schema}".split())
    settle(cluster)


def settle(cluster: LocalCluster) -> None:
    cluster.wait_until_caught_up()
    time.sleep(3)  # Until the stores have it.
    for client in (connect(cluster, cell) for cell in cluster.ports):
        while any(client.ft(name).info()["indexing"] for name in client.execute_command("FT._LIST")):
            time.sleep(1)


def save(client: redis.Redis, numbers: Iterable[int], manifest_rows: int) -> None:
    pipe, notes = client.pipeline(transaction=False), [" ".join(random.choices(WORDS, k=9)) for _ in range(4096)]
    for number in numbers:
        rows = [{"lot": random.randbytes(8).hex(), "note": note} for note in random.choices(notes, k=manifest_rows)]
        fields = {"manifest": rows, "lot": f"l{number // 20}", "status": "delayed" if number < DELAYED else "landed"}
        numeric = {"eta": number, "priority": number % 9, "delivered": random.randrange(1000)}
        pipe.execute_command("JSON.SET", f"s:{number}", "$", json.dumps({**fields, **numeric}))
        if len(pipe) == 500:
            pipe.execute()
    pipe.execute()


def ask(client: redis.Redis, query: str, first: int, count: int) -> float:
    """Returns milliseconds."""
    began = time.perf_counter()
    reply = client.execute_command("FT.SEARCH", "shipments", query, "SORTBY", "eta", "LIMIT", 0, 20)
    taken = time.perf_counter() - began
    assert (reply[0], reply[1::2]) == (count, [f"s:{first + at}".encode() for at in range(20)])
    return taken * 1000


def latency(count: int, memory: str) -> None:
    """On six cells, with a tenth of the documents and then with all."""
    with LocalCluster(list("abcdef"), {}, memory=memory) as cluster:
        prepare(cluster, is_indexed=True)
        clients = [connect(cluster, cell) for cell in cluster.ports]
        for numbers in (range(count // 10), range(count // 10, count)):
            save(clients[0], numbers, 1)
            settle(cluster)
            lots, delayed = random.choices(range(numbers.stop // 20), k=1000), min(numbers.stop, DELAYED)
            few = [ask(random.choice(clients), f"@lot:{{l{lot}}}", lot * 20, 20) for lot in lots]
            many = [ask(random.choice(clients), "@status:{delayed}", 0, delayed) for _ in range(300)]
            ranged = [ask(random.choice(clients), f"@eta:[0 ({delayed}]", 0, delayed) for _ in range(300)]
            for name, times in (("20 hits", few), (f"20 of {delayed} by a tag", many), ("by a range", ranged)):
                p50, p99 = statistics.median(times), statistics.quantiles(times, n=100)[98]
                print(f"{numbers.stop} documents, {name}: p50 {p50:.1f} ms, p99 {p99:.1f} ms", flush=True)


def mix(duration: int, memory: str, is_indexed: bool) -> float:
    """Six cells' microseconds for a request of the relief mix, flat out."""
    with LocalCluster(list("abcdef"), {}, memory=memory) as cluster:
        prepare(cluster, is_indexed)
        addresses = ",".join(f"127.0.0.1:{port}" for port in cluster.ports.values())
        options = ["--tests", "mix", "--json", "--address", addresses, "--connections", "96"]
        before = seconds(cluster)
        output = subprocess.check_output([PROGRAM, "bench", *options, "--duration", f"{duration}s"])
        test: dict[str, Any] = json.loads(output)["tests"][0]
        assert test["refusals"]["count"] + test["wrong_answers"]["count"] == 0
        time.sleep(3)
        return (seconds(cluster) - before) / int(test["latency"]["count"]) * 1e6


def merge(count: int, memory: str, is_indexed: bool) -> float:
    """A ship's and three homes' microseconds for each document of 5 KB in a backlog."""
    with LocalCluster(list("abc"), {"ship": ["*"]}, memory=memory) as cluster:
        prepare(cluster, is_indexed)
        for cell in "abc":
            cluster.stop(cell)
        save(connect(cluster, "ship"), range(count), 48)
        cluster.stop("ship")
        for cell in cluster.ports:
            cluster.start(cell)
        wait_until("the merge to begin", lambda: connect(cluster, "a").exists("s:0"))
        settle(cluster)
        spent = seconds(cluster)
        for client in (connect(cluster, cell) for cell in "abc"):
            assert ask(client, "*", 0, count) if is_indexed else client.dbsize() == count
        return spent / count * 1e6


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["latency", "mix", "merge"])
    parser.add_argument("size", type=int, help="documents, or seconds of the mix")
    parser.add_argument("--memory", default="1GiB", help="of each cell")
    args = parser.parse_args()
    if args.what == "latency":
        latency(args.size, args.memory)
    else:
        plain, indexed = ({"mix": mix, "merge": merge}[args.what](args.size, args.memory, it) for it in (False, True))
        print(f"{plain:.1f} µs with no index, {indexed:.1f} µs with two: {indexed / plain:.2f} times")
