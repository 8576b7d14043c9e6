"""Times each command on small and large values with valkey-benchmark, beside Valkey, and prints a Markdown table.

Needs valkey-server and valkey-benchmark 9 on the path, and redis-py. Run it as
`PYTHONPATH=examples python3 scripts/bench_commands.py`.
"""

import argparse
import contextlib
import os
import re
import statistics
import subprocess
import tempfile
from collections.abc import Iterator

import redis
from local_cluster import LocalCluster, free_ports, wait_until

# In a case, M is a random member of its collection (the same throughout one sequence), N another, and DATA a value.
# A removal is paired with the write that undoes it, so that it always has something to remove.
CASES = """
GET v:M | MGET v:M v:N | STRLEN v:M | GETRANGE v:M 2 9 | EXISTS v:M | TYPE v:M | TTL v:M
SET v:M DATA | SET v:M DATA EX 9999 | MSET v:M DATA v:N DATA | GETSET v:M DATA | SETRANGE v:M 3 x
APPEND v:M x ; SET v:M DATA | DEL v:M ; SET v:M DATA | EXPIRE v:M 9999 ; PERSIST v:M | COPY v:M w:M REPLACE
INCR n:M | INCRBYFLOAT f:M 0.1
HGET h M | HMGET h M N | HEXISTS h M | HLEN h | HGETALL h | HSCAN h 0 | HRANDFIELD h
HSET h M N | HINCRBY h n:M 1 | HINCRBYFLOAT h f:M 0.1 | HDEL h M ; HSET h M N | HSET h M N ; EXPIRE h 9999
SISMEMBER s M | SCARD s | SMEMBERS s | SSCAN s 0 | SRANDMEMBER s | SINTER s s2 | SUNION s s2 | SDIFF s s2
SREM s M ; SADD s M | SADD s new:M ; SPOP s | SUNIONSTORE s3 s s2
ZSCORE z M | ZRANK z M | ZCARD z | ZCOUNT z M +inf | ZRANGE z 0 9 WITHSCORES | ZRANGE z M +inf BYSCORE LIMIT 0 10
ZRANGE z 0 -1 | ZSCAN z 0 | ZINTER 2 z z2 | ZUNION 2 z z2
ZADD z N M | ZINCRBY z 1 M | ZINCRBY z 0.1 M | ZREM z M ; ZADD z N M | ZADD z N new:M ; ZPOPMIN z
ZUNIONSTORE z3 2 z z2
"""
# A name, the members of a collection, and the bytes of a string.
SIZES = [("small", 10, 16), ("large", 10_000, 16_384)]
FILLS = {"v": "SET v:M DATA", "h": "HSET h M 1", "s": "SADD s M", "z": "ZADD z N M", "g": "EDGE.ADD g M hub 1"}
WHOLE_KEY = re.compile(r"HGETALL|SMEMBERS|INTER|UNION|DIFF|0 -1")
PLACEHOLDERS = {"M": "__rand_1st__", "N": "__rand_2nd__", "DATA": "__data__"}


def cases_matching(pattern: str) -> list[str]:
    return [case for case in map(str.strip, re.split(r"[|\n]", CASES)) if case and re.search(pattern, case)]


def benchmark(port: int, case: str, options: list[object]) -> float:
    """Commands a second."""
    words = re.sub(r"\b(M|N|DATA)\b", lambda name: PLACEHOLDERS[name[0]], case).split()
    command = ["valkey-benchmark", "-p", str(port), "--csv", *map(str, options), "--", *words]
    return float(subprocess.check_output(command, text=True).splitlines()[-1].split('","')[1])


def fill(port: int, case: str, members: int, value_bytes: int = 16) -> None:
    """Runs the case once for each member."""
    clients, depth = (1, 1) if members < 1000 else (10, 100)
    benchmark(port, case, ["--sequential", "-r", members, "-n", members, "-d", value_bytes, "-c", clients, "-P", depth])


def rate(port: int, case: str, members: int, value_bytes: int, arguments: argparse.Namespace) -> float:
    clients, depth = (4, 1) if members >= 1000 and WHOLE_KEY.search(case) else (32, arguments.depth)
    return benchmark(
        port, case, ["--duration", arguments.seconds, "-r", members, "-d", value_bytes, "-c", clients, "-P", depth]
    )


@contextlib.contextmanager
def valkey(launcher: list[str]) -> Iterator[int]:
    [port] = free_ports(1)
    with tempfile.TemporaryDirectory() as folder:
        options = f"--port {port} --bind 127.0.0.1 --dir {folder} --appendonly yes --appendfsync always"
        command = [*launcher, "valkey-server", *options.split(), "--save", ""]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as server:
            try:
                client = redis.Redis("127.0.0.1", port)
                wait_until("Valkey to start", lambda: client.info()["process_id"] == server.pid)
                yield port
            finally:
                server.kill()


def compare_commands(launcher: list[str], arguments: argparse.Namespace) -> None:
    print("| command | size | Valkey, thousands/s | cellmesh ÷ Valkey | forwarded ÷ Valkey |\n" + "| --- " * 5 + "|")
    for size, members, value_bytes in SIZES:
        cluster = LocalCluster(
            core=["home"], field={"edge": ["{elsewhere}"]}, launcher=launcher, memory=arguments.memory
        )
        with valkey(launcher) as peer, cluster:
            for case in cases_matching(arguments.only):
                for port in (peer, cluster.ports["home"]):
                    redis.Redis("127.0.0.1", port).flushall()
                    for key in re.findall(r"\b(v(?=:)|[hsz]2?\b)", case):
                        fill(port, FILLS[key[0]].replace(f" {key[0]} ", f" {key} "), members, value_bytes)
                ports = (peer, *cluster.ports.values())
                runs = [
                    [rate(port, case, members, value_bytes, arguments) for port in ports]
                    for _ in range(arguments.repeats)
                ]
                theirs, local, forwarded = map(statistics.median, zip(*runs, strict=True))
                figures = f"{theirs / 1000:.4g} | {local / theirs:.2f} | {forwarded / theirs:.2f}"
                print(f"| `{case}` | {size} | {figures} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", metavar="REGEX", help="only the cases that match")
    parser.add_argument("--seconds", type=int, default=1, help="the length of one run")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case, of which the median counts")
    parser.add_argument("--memory", default="4GiB", help="each cell's memory")
    parser.add_argument("--depth", type=int, default=16, help="commands in each pipeline")
    arguments = parser.parse_args()
    # The servers get four cores, and the load the rest if there are any.
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[4:] or cores)
    compare_commands(["taskset", "-c", ",".join(map(str, cores[:4]))], arguments)


if __name__ == "__main__":
    main()
