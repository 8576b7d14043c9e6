"""Prints a cluster's rate, and the processor time that all its cells together spend on a request.

`commands` times each kind of command, first at every cell's ordinary port and then at the cluster ports. It needs
valkey-benchmark 9 on the path. `mix` times the relief mix, and checks its answers. `lone` times one client's `SET NX`
beside its `SET`, at each cell. Run it with `PYTHONPATH=examples`.
"""

import argparse
import datetime
import json
import os
import re
import socket
import statistics
import subprocess
import time
from pathlib import Path

import redis
from bench_serving import CPUS, pinned
from local_cluster import PROGRAM, LocalCluster

# K ends one of some 170,000 keys, and R is a random number. Some use the keys of those before them.
COMMANDS = {
    "SET": "SET vK __data__",
    "GET": "GET vK",
    "SET 4 KB": "SET wK __data__",
    "INCR": "INCR nK",
    "EXPIRE": "EXPIRE nK 9999",
    "INCR under a deadline": "INCR nK",
    "MESH ONCE": "MESH ONCE RRRR INCR oK",
    "HSET": "HSET hK R __data__",
    "SADD": "SADD sK R",
    "ZADD": "ZADD zK R R",
    "EDGE.ADD": "EDGE.ADD gK R hub 1",
    "JSON.SET": 'JSON.SET jK $ {"lot":"R","count":0}',
    "STOCK.ADD": "STOCK.ADD tK 1",
    "RPUSH": "RPUSH lK __data__",
    "XADD": "XADD xK * note __data__",
    "EVAL": "EVAL return(redis.call('INCR',KEYS[1])) 1 eK",
}
CLUSTER_PORT_OFFSET = 1000


def cpu_seconds(cluster: LocalCluster) -> float:
    stats = (Path(f"/proc/{cluster.process_id(cell)}/stat").read_text().split() for cell in cluster.ports)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def errors(cluster: LocalCluster) -> int:
    """At cluster ports, valkey-benchmark takes an error for an answer."""
    clients = (redis.Redis("127.0.0.1", port, protocol=2) for port in cluster.ports.values())
    return sum(int(word["count"]) for client in clients for word in client.info("errorstats").values())


def time_command(cluster: LocalCluster, options: argparse.Namespace, name: str, is_direct: bool) -> str:
    ports = list(cluster.ports.values())
    targets = (
        [f"-p {ports[0] + CLUSTER_PORT_OFFSET} --cluster --threads 4"] if is_direct else [f"-p {p}" for p in ports]
    )
    # For a cluster port the tool draws one of 16,384 tags, and four numbers under 11 give about as many.
    number = "__rand_int__" * 4
    line = re.sub(r"(?<=[a-z])K\b", "__rand_int__" + ("{tag}".ljust(48, "0") if is_direct else number), COMMANDS[name])
    line = re.sub(r"\bR+\b", lambda found: number * len(found[0]), line)
    sizes = f"-c {16 * len(ports) // len(targets)} -P {options.depth} -d {4096 if 'KB' in name else 256} -r 11"
    arguments = [f"{target} {sizes} --csv --duration {options.seconds} -- {line}".split() for target in targets]
    errors_before, before, load_cpus = errors(cluster), cpu_seconds(cluster), CPUS[options.cores :] or CPUS
    loads = [subprocess.Popen(pinned(load_cpus, "valkey-benchmark", *it), stdout=subprocess.PIPE) for it in arguments]
    outputs = [load.communicate()[0] for load in loads]
    spent = cpu_seconds(cluster) - before
    if any(load.returncode for load in loads):
        return "failed"
    rate = sum(float(output.splitlines()[-1].split(b'","')[-7]) for output in outputs)
    refused = errors(cluster) - errors_before
    return f"{rate / 1000:.0f}, {spent / (rate * options.seconds) * 1e6:.0f}" + (
        f" ({refused} errors)" if refused else ""
    )


def commands(cluster: LocalCluster, options: argparse.Namespace) -> None:
    print("| thousands a second, µs for each | ordinary ports | cluster ports |")
    for name in filter(re.compile(options.only).search, COMMANDS):
        ordinary, direct = (time_command(cluster, options, name, is_direct) for is_direct in (False, True))
        print(f"| {name} | {ordinary} | {direct} |", flush=True)


def mix(cluster: LocalCluster, options: argparse.Namespace) -> None:
    # The load stores its first keys meanwhile.
    start = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=2 + options.cells / 2)
    addresses = ",".join(f"127.0.0.1:{port}" for port in cluster.ports.values())
    line = f"bench --tests mix --json --address {addresses} --duration {options.seconds}s"
    line += f" --start-at {start:%Y-%m-%dT%H:%M:%S.%f}" + (f" --rate {options.rate}" if options.rate else "")
    line += " --cluster" * options.cluster
    command = pinned(CPUS[options.cores :] or CPUS, PROGRAM, *line.split())
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        time.sleep(max(0, start.timestamp() - time.time()))
        before = cpu_seconds(cluster)
        time.sleep(options.seconds)
        spent = cpu_seconds(cluster) - before
        [test] = json.loads(load.communicate()[0])["tests"]
    cost = spent / (test["requests_per_second"] * options.seconds) * 1e6
    print(
        f"{test['requests_per_second']:.0f} a second, {cost:.1f} µs, p99 {test['latency']['p99_ms']:.1f} ms, "
        f"{test['refusals']['count']} refused, {test['wrong_answers']['count']} wrong"
    )


def median_wait_ms(port: int, command: str, seconds: float) -> float:
    """Each request has a new key, in place of #."""
    waits, end = [], time.monotonic() + seconds
    with socket.create_connection(("127.0.0.1", port)) as connection:
        while (began := time.monotonic()) < end:
            connection.sendall(command.replace("#", str(time.time_ns())).encode() + b"\r\n")
            if (reply := connection.recv(1024)) != b"+OK\r\n":
                raise SystemExit(f"{command}: {reply!r}")
            waits.append(time.monotonic() - began)
    return statistics.median(waits) * 1000


def lone(cluster: LocalCluster, options: argparse.Namespace) -> None:
    first = next(iter(cluster.ports.values()))
    leader = redis.RedisCluster("127.0.0.1", first).get_node_from_key("{t}")
    for cell, port in cluster.ports.items():
        plain, decided = (median_wait_ms(port, f"SET {{t}}# v {option}", options.seconds) for option in ("", "NX"))
        role = " (the leader)" if leader and leader.port == port + CLUSTER_PORT_OFFSET else ""
        print(f"{cell}{role}: SET {plain:.2f} ms, SET NX {decided:.2f} ms", flush=True)


def main() -> None:
    cases = {case.__name__: case for case in (commands, mix, lone)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--cells", type=int, default=6)
    parser.add_argument("--cores", type=int, default=8, help="for all cells together; the load gets the rest")
    parser.add_argument("--threads", default="2", help="of each cell")
    parser.add_argument("--memory", default="1GiB", help="of each cell")
    parser.add_argument("--seconds", type=int, default=10, help="of each load")
    parser.add_argument("--depth", type=int, default=16, help="of the pipelines in `commands`")
    parser.add_argument("--rate", type=int, help="requests a second in `mix` [default: as fast as answered]")
    # It is off because most clients use the ordinary port. See journal/loads-that-are-no-limit.md.
    parser.add_argument("--cluster", action="store_true", help="send `mix` to the cluster ports")
    parser.add_argument("--only", default="", metavar="REGEX", help="only the `commands` that match")
    options = parser.parse_args()
    names, launcher = [f"c{number}" for number in range(options.cells)], pinned(CPUS[: options.cores])
    serve = ["--threads", options.threads]
    with LocalCluster(names, {}, launcher=launcher, memory=options.memory, options=serve) as cluster:
        cluster.connect(names[0]).execute_command("MESH", "BALANCE", "OFF")
        cases[options.case](cluster, options)


if __name__ == "__main__":
    main()
