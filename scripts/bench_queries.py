"""The latency of queries on six cells, and what two indexes add to the processor time of writes.

Run it with `PYTHONPATH=examples`, and the number of documents. Every answer is checked.
"""

import json
import random
import statistics
import sys
import time

import redis
from local_cluster import LocalCluster, wait_until

INDEXES = {
    "shipments": "$.lot AS lot TAG $.status AS status TAG $.due AS due NUMERIC SORTABLE",
    "weights": "$.commodity AS commodity TAG $.kg AS kg NUMERIC",
}
DELAYED = 100_000


def save(cluster: LocalCluster, numbers: range) -> float:
    """Returns the processor time of all cells for each document, in microseconds."""

    def seconds() -> float:
        replies = (cluster.connect(cell).execute_command("MESH", "STATUS") for cell in cluster.ports)
        return sum(float(json.loads(reply)["cpu_seconds"]) for reply in replies)

    before, pipe = seconds(), cluster.connect("a").pipeline(transaction=False)
    for number in numbers:
        status, manifest = "delayed" if number < DELAYED else "landed", random.randbytes(600).hex()
        fields = {"lot": f"l{number // 20}", "status": status, "due": number, "commodity": f"c{number % 9}", "kg": 5}
        pipe.execute_command("JSON.SET", f"s:{number}", "$", json.dumps(fields | {"manifest": manifest}))
        if len(pipe) == 500 or number == numbers[-1]:
            pipe.execute()
    cluster.wait_until_caught_up()
    time.sleep(3)  # Until the stores have it.
    return (seconds() - before) / len(numbers) * 1e6


def ask(client: redis.Redis, query: str, first: int, count: int) -> float:
    """Returns milliseconds."""
    began = time.perf_counter()
    reply = client.execute_command("FT.SEARCH", "shipments", query, "SORTBY", "due", "LIMIT", 0, 20)
    taken = time.perf_counter() - began
    assert (reply[0], reply[1::2]) == (count, [f"s:{first + at}".encode() for at in range(20)])
    return taken * 1000


def main(count: int) -> None:
    with LocalCluster(list("abcdef"), {}, memory="128MiB") as cluster:
        clients = [redis.Redis(port=port, protocol=2) for port in cluster.ports.values()]
        clients[0].execute_command("MESH", "BALANCE", "OFF")
        print(f"a new document, with no index: {save(cluster, range(count // 2)):.0f} µs")
        for name, schema in INDEXES.items():
            clients[0].execute_command(*f"FT.CREATE {name} ON JSON PREFIX 1 s: SCHEMA {schema}".split())
        wait_until("indexing", lambda: not any(it.ft(name).info()["indexing"] for it in clients for name in INDEXES))
        print(f"with two: {save(cluster, range(count // 2, count)):.0f} µs")
        lots = random.choices(range(count // 20), k=600)
        few = [ask(random.choice(clients), f"@lot:{{l{lot}}}", lot * 20, 20) for lot in lots]
        many = [ask(random.choice(clients), "@status:{delayed}", 0, min(count, DELAYED)) for _ in range(200)]
        for name, times in (("20 hits", few), (f"the first 20 of {DELAYED}", many)):
            print(f"{name}: p50 {statistics.median(times):.1f} ms, p99 {statistics.quantiles(times, n=100)[98]:.1f} ms")


if __name__ == "__main__":
    main(int(sys.argv[1]))
