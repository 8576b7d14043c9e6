"""Times each command that takes many keys or members, or walks past many that do not show, at each kind of port.

Beside it, other clients of that cell and of a home use other keys. It fails if one of them is refused or waits over a
second, or if the command gets an error. Run it as `PYTHONPATH=examples python3 scripts/bench_wide.py`.
"""

import argparse
import json
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import redis
from local_cluster import LocalCluster

DEPOTS = ["a", "b", "c", "d"]
TAG = "{wide}"
WAIT_MAX_SECONDS = 1.0
LUA = "for _, key in ipairs(KEYS) do redis.call('incr', key) end"

# In a request, `@` is a name of the case's own under the tag, `N` the size, and `[…]` comes once for each number `#`.
# A part in brackets that ends with `;` is a command each time. The last of a case's requests is timed.
STRINGS, HASH, SET, RANKED = "MSET [@# 1]", "HSET @ [# 1]", "SADD @ [#]", "ZADD @ [# #]"
LIST, STREAM = "RPUSH @ [#]", "[XADD @ 1-# f 1;]"
GROUP = [STREAM, "XGROUP CREATE @ g 0", "XREADGROUP GROUP g c STREAMS @ >"]
CASES = {
    "MSET": [STRINGS],
    "MSET, spread": ["MSET [spread# 1]"],
    "MSETNX": ["MSETNX [@# 1]"],
    "MSETEX": ["MSETEX N [@# 1] EX 600"],
    "MGET": [STRINGS, "MGET [@#]"],
    "EXISTS": [STRINGS, "EXISTS [@#]"],
    "DEL": [STRINGS, "DEL [@#]"],
    "FINAL DEL": [STRINGS, "MESH FINAL DEL [@#]"],
    "ONCE MSET": ["MESH ONCE @ MSET [@# 1]"],
    "MULTI": ["MULTI; [INCR @#;] EXEC"],
    "MULTI, pushes": ["MULTI; [SET @# 1; RPUSH @ #;] EXEC"],
    "MULTI, decided": ["MULTI; [SETNX @# 1;] EXEC"],
    "WATCH": ["WATCH [@#]; MULTI; SET @ 1; EXEC"],
    "EVAL": ["EVAL LUA N [@#]"],
    "JSON.MGET": ["[JSON.SET @# $ 1;]", "JSON.MGET [@#] $"],
    "JSON.ARRAPPEND": ["JSON.SET @ $ EMPTY", "JSON.ARRAPPEND @ $ [#]"],
    "SUNION": ["[SADD @# #;]", "SUNION [@#]"],
    "SUNIONSTORE": ["[SADD @# #;]", "SUNIONSTORE @ [@#]"],
    "ZUNIONSTORE": ["[ZADD @# 1 #;]", "ZUNIONSTORE @ N [@#]"],
    "LMPOP": ["RPUSH @ 1", "LMPOP M [@#] @ LEFT"],
    "BLPOP": ["RPUSH @ 1", "BLPOP [@#] @ 1"],
    "XREAD": ["XREAD STREAMS [@#] [0]"],
    "EDGE.PATH": ["EDGE.PATH N [@#] x y"],
    "HSET": [HASH],
    "HMGET": [HASH, "HMGET @ [#]"],
    "HDEL": [HASH, "HDEL @ [#]"],
    "HGETDEL": [HASH, "HGETDEL @ FIELDS N [#]"],
    "SADD": [SET],
    "SMISMEMBER": [SET, "SMISMEMBER @ [#]"],
    "SREM": [SET, "SREM @ [#]"],
    "FINAL SREM": [SET, "MESH FINAL SREM @ [#]"],
    "SPOP": [SET, "SPOP @ N"],
    "ZADD": [RANKED],
    "ZADD NX": ["ZADD @ NX [# #]"],
    "ZMSCORE": [RANKED, "ZMSCORE @ [#]"],
    "ZREM": [RANKED, "ZREM @ [#]"],
    "ZPOPMIN": [RANKED, "ZPOPMIN @ N"],
    "GEOADD": ["GEOADD @ [1 1 #]"],
    "RPUSH": [LIST],
    "RPUSH of ids": [STRINGS, LIST],
    "LPOP": [LIST, "LPOP @ N"],
    "LREM": ["RPUSH @ [x]", "LREM @ 0 x"],
    "XADD": ["XADD @ * [# 1]"],
    "XDEL": [STREAM, "XDEL @ [1-#]"],
    "XREADGROUP": GROUP,
    "XACK": [*GROUP, "XACK @ g [1-#]"],
    "XCLAIM": [*GROUP, "XCLAIM @ g d 0 [1-#] JUSTID"],
    "past expired keys": ["MSETEX N [@# 1] PX 1", "SCAN 0 MATCH @* COUNT 1000"],
    "past final removals": [SET, "MESH FINAL SREM @ [#]", "SADD @ x", "SMEMBERS @; SRANDMEMBER @; SCARD @; SPOP @"],
    "past removed entries": [STREAM, "XADD @ 2-1 f 1", "XDEL @ [1-#]", "XRANGE @ - + COUNT 1; XLEN @"],
    "past popped elements": [LIST, "RPUSH @ x", "LPOP @ N", "LPOP @"],
    "past dead pending entries": [*GROUP, "XTRIM @ MAXLEN 0", "XAUTOCLAIM @ g d 0 0 COUNT 1"],
}


def expand(request: str, name: str, size: int) -> list[list[str]]:
    head, *parts = request.replace("@", name).split("[")
    for part in parts:
        repeated, rest = part.split("]")
        head += " ".join(repeated.replace("#", str(number + 1)) for number in range(size)) + rest
    exact = {"N": str(size), "M": str(size + 1), "EMPTY": "[]", "LUA": LUA}
    return [[exact.get(word, word) for word in command.split()] for command in head.split(";") if command.strip()]


def connect(port: int) -> Any:
    return redis.Connection(host="127.0.0.1", port=port, protocol=2, socket_timeout=300)


def send(connection: Any, commands: list[list[str]]) -> tuple[float, str]:
    """Gives the time until the last reply begins, and the first error."""
    packed, errors = connection.pack_commands(commands), []
    began = time.monotonic()
    sender = threading.Thread(target=connection.send_packed_command, args=(packed, False))
    sender.start()
    for _ in commands:
        connection.can_read(300)
        took = time.monotonic() - began
        try:
            connection.read_response()
        except redis.ResponseError as error:
            errors.append(str(error))
    sender.join()
    return took, errors[0] if errors else ""


@contextmanager
def bystanders(ports: list[int]) -> Iterator[list[tuple[float, str]]]:
    """Each writes and reads keys all over the ring. The list gets each request's time and error."""
    outcomes: list[tuple[float, str]] = []
    has_ended = threading.Event()

    def use(port: int) -> None:
        connection, turn = connect(port), 0
        connection.connect()
        while turn == 0 or not has_ended.wait(0.02):
            turn += 1
            outcomes.append(send(connection, [["INCR", f"other{port}.{turn % 16}"], ["GET", f"other{turn % 64}"]]))
        connection.disconnect()

    threads = [threading.Thread(target=use, args=(port,)) for port in ports]
    for thread in threads:
        thread.start()
    try:
        yield outcomes
    finally:
        has_ended.set()
        for thread in threads:
            thread.join()


def ways_in(cluster: LocalCluster) -> dict[str, tuple[int, list[int]]]:
    """For each way in: its port, and those of its bystanders."""
    with cluster.connect(DEPOTS[0]) as client:
        client.execute_command("MESH", "BALANCE", "OFF")
        replicas = json.loads(client.execute_command("MESH", "LOCATE", TAG))["replicas"]
    with redis.RedisCluster("127.0.0.1", cluster.ports[DEPOTS[0]] + 1000) as client_of_all:
        leader: Any = client_of_all.get_node_from_key(TAG)
    ports, home = cluster.ports, leader.port - 1000
    cells = {
        "home": next(ports[cell] for cell in DEPOTS if cell in replicas and ports[cell] != home),
        "depot": next(ports[cell] for cell in DEPOTS if cell not in replicas),
        "holder": ports["holder"],
        "ship": ports["ship"],
    }
    return {way: (port, [port, home]) for way, port in cells.items()} | {"cluster": (leader.port, [home])}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--sizes", type=int, nargs="+", default=[100, 10_000, 100_000])
    parser.add_argument("--ways", nargs="+", default=["home", "depot", "cluster", "holder", "ship"])
    arguments = parser.parse_args()
    print(f"| ms: the command, the others' worst | size | {' | '.join(arguments.ways)} |")
    is_sound = True
    for case in arguments.cases:
        with LocalCluster(DEPOTS, {"holder": [TAG], "ship": ["{own}"]}, options=["--threads", "2"]) as cluster:
            ways = ways_in(cluster)
            for size in arguments.sizes:
                columns = []
                for way in [way for way in arguments.ways if (way, case) != ("cluster", "MSET, spread")]:
                    connection = connect(ways[way][0])
                    connection.connect()
                    *setup, timed = (expand(request, f"{TAG}{way}.{size}:", size) for request in CASES[case])
                    errors = [send(connection, commands)[1] for commands in setup]
                    cluster.wait_until_level()
                    with bystanders(ways[way][1]) as outcomes:
                        took, error = send(connection, timed)
                        # The other replicas merge it meanwhile.
                        time.sleep(0.1 + took)
                    connection.disconnect()
                    worst = max(seconds for seconds, _ in outcomes)
                    errors += [error, *(f"other: {error}" for _, error in outcomes if error)]
                    complaint = next((error[:60] for error in errors if error), "")
                    is_sound &= worst <= WAIT_MAX_SECONDS and not complaint
                    columns.append(f"{took * 1000:.0f}, {worst * 1000:.0f} {complaint}".strip())
                print(f"| {case} | {size} | {' | '.join(columns)} |", flush=True)
    return int(not is_sound)


if __name__ == "__main__":
    sys.exit(main())
