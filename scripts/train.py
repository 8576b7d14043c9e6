"""Runs the loads whose counts guide a release's build. `profiled_build.sh` calls it, with a folder for the counts.

The compiler takes code that never ran here for cold, and makes it small in place of quick. So the loads are wide:
a blackout, the relief mix and every kind of command, at homes, at cells that forward and at the cluster ports.
"""

import os
import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import redis
from bench_cluster import COMMANDS
from bench_commands import FILLS, SIZES, WHOLE_KEY, cases_matching
from local_cluster import PROGRAM, LocalCluster

DEPOTS = ["a", "b", "c", "d"]
# What neither benchmark has, in the words of `bench_commands`.
OTHER_CASES = [
    "SET d:M DATA NX ; GETDEL d:M",
    "MULTI ; INCR n:M ; SET v:M DATA ; EXEC",
    "LPUSH l M ; LRANGE l 0 9 ; RPOPLPUSH l l2 ; LPOP l2",
    "XADD x * note DATA ; XREADGROUP GROUP crew one COUNT 1 STREAMS x > ; XREVRANGE x + - COUNT 10",
    "STOCK.ADD t:M 2 ; STOCK.TAKE t:M 1",
    "EDGE.ADD g M hub 1 ; EDGE.DEL g N hub",
    'JSON.SET j:M $ {"port":"pN","kg":M} ; JSON.NUMINCRBY j:M $.kg 1 ; JSON.GET j:M $.kg',
    "FT.SEARCH lots @port:{pM} ; FT.SEARCH lots * SORTBY kg LIMIT 0 10",
    "PUBLISH news DATA ; SCAN 0",
]


def run_tool(counts: Path, line: str) -> None:
    """Its cells' counts stay, and its own go."""
    with subprocess.Popen([PROGRAM, *line.split()]) as tool:
        status = tool.wait()
    (counts / f"{tool.pid}.profraw").unlink()
    if status:
        sys.exit(f"cellmesh {line} failed")


def send(client: redis.Redis | redis.RedisCluster, case: str, members: int, value_bytes: int, count: int) -> None:
    """Sends the case so often, in pipelines of every depth."""
    while count > 0:
        depth, pipeline = min(count, random.choice([1, 1, 4, 16, 64])), client.pipeline(transaction=False)
        for _ in range(depth):
            draws = {name: str(random.randrange(members)) for name in "MN"} | {"DATA": "x" * value_bytes}
            line = case.replace("RRRR", os.urandom(8).hex())
            for name, value in draws.items():
                line = re.sub(rf"(?<![A-Z]){name}\b", value, line)
            for command in line.split(" ; "):
                pipeline.execute_command(*command.split())
        pipeline.execute()
        count -= depth


def send_commands(cluster: LocalCluster) -> None:
    kinds = [re.sub(r"\bR\b", "N", re.sub(r"(?<=[a-z])K\b", "k:M", line)) for line in COMMANDS.values()]
    kinds = [kind.replace("__data__", "DATA") for kind in kinds]
    clients = [redis.Redis("127.0.0.1", port) for port in cluster.ports.values()]
    for client in clients:
        client.response_callbacks.clear()
    direct = redis.RedisCluster("127.0.0.1", cluster.ports[DEPOTS[0]])
    index = "FT.CREATE lots ON JSON PREFIX 1 j: SCHEMA $.port AS port TAG $.kg AS kg NUMERIC SORTABLE"
    for command in (index, "XGROUP CREATE x crew $ MKSTREAM"):
        clients[0].execute_command(*command.split())
    for _, members, value_bytes in SIZES:
        for key in ("v", "h", "s", "s2", "z", "z2"):
            send(clients[0], FILLS[key[0]].replace(f" {key[0]} ", f" {key} "), members, value_bytes, members // 2)
        for case in [*cases_matching(""), *kinds, *OTHER_CASES]:
            count = 2 if members >= 1000 and WHOLE_KEY.search(case) else 50
            for client in clients:
                send(client, case, members, value_bytes, count)
        for case in kinds:
            send(direct, case, members, value_bytes, 500)


def main(counts: Path) -> None:
    os.environ["LLVM_PROFILE_FILE"] = str(counts / "%p.profraw")
    with tempfile.TemporaryDirectory() as folder:
        run_tool(counts, f"drill --core 4 --field 3 --rate 2000 --dir {folder}/heavy")
        run_tool(counts, f"drill --core 3 --field 2 --rate 2000 --small-items --dir {folder}/small")
    with LocalCluster(DEPOTS, {"ship": ["{ship}"]}, options=["--threads", "2"]) as cluster:
        addresses = ",".join(f"127.0.0.1:{cluster.ports[depot]}" for depot in DEPOTS)
        for port in ("", "--cluster"):
            bench = f"bench --address {addresses} --connections 32 --keys 20000 {port}"
            run_tool(counts, f"{bench} --tests mix --duration 6s")
            run_tool(counts, f"{bench} --tests mix --duration 6s --rate 10000")
            run_tool(counts, f"{bench} --duration 500ms")
            run_tool(counts, f"{bench} --duration 500ms --pipeline 16")
        send_commands(cluster)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
