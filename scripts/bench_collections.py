"""Times commands on a set, a hash, a ranked list and a graph at 1,000 members and at 5 million.

Then it restarts the cell, and times the first command of each kind that could have to read the whole key. Every reply
is checked. Run it as `PYTHONPATH=examples python3 scripts/bench_collections.py`, after `cargo build --release --bins
--examples`. `--link-bytes` needs valkey-benchmark on the path.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import redis
from bench_commands import FILLS, fill
from local_cluster import LocalCluster, wait_until

DRIVER = Path(__file__).parents[1] / "target/release/examples/members"
CHANGES = {"s": "SADD s new", "h": "HINCRBY h new 1", "z": "ZADD z inf new", "g": "EDGE.ADD g new port 1"}
FEW = 1000


def first_commands(key: str, members: int) -> dict[str, Callable[[Any], bool]]:
    """Each with its check, once the key has the member of `CHANGES` too."""
    commands: dict[str, dict[str, Callable[[Any], bool]]] = {
        "s": {"SCARD s": lambda count: count == members + 1, "SSCAN s 0": lambda page: len(page[1]) == 10},
        "h": {"HLEN h": lambda count: count == members + 1, "HSCAN h 0": lambda page: len(page[1]) == 10},
        "z": {"ZRANK z new": lambda rank: rank == members, "ZCOUNT z -inf (inf": lambda count: count == members},
        "g": {"EDGE.IN g port": lambda edges: len(edges) == 1, "EDGE.COUNT g": lambda count: count == members + 1},
    }
    return commands[key] | {command: lambda count: count == 1 for command in (f"EXPIRE {key} 9999", f"DEL {key}")}


def rates(port: int, key: str, members: int, arguments: argparse.Namespace) -> dict[str, list[float]]:
    """Fills the key, and gives each command's rate at each depth."""
    options = [f"--{name}={getattr(arguments, name)}" for name in ("seconds", "repeats", "depths")]
    found: dict[str, list[float]] = {}
    for line in subprocess.check_output([str(DRIVER), str(port), key, str(members), *options], text=True).splitlines():
        command, _, rate = line.split()
        found.setdefault(command, []).append(float(rate))
    return found


def sent_bytes(client: redis.Redis) -> int:
    return int(json.loads(client.execute_command("MESH", "STATUS"))["link_bytes_sent"])


def link_bytes(key: str, members: int, memory: str) -> int:
    """What one new member costs a link."""
    with LocalCluster(core=["home"], field={"ship": ["*"]}, memory=memory) as cluster:
        fill(cluster.ports["home"], FILLS[key], members)
        cluster.wait_until_caught_up()
        time.sleep(2)
        client = cluster.connect("home")
        before = sent_bytes(client)
        client.execute_command(*CHANGES[key].split())
        client.wait(1, 10_000)
        return sent_bytes(client) - before


def time_after_restart(cluster: LocalCluster, key: str, members: int) -> None:
    cluster.connect("home").execute_command(*CHANGES[key].split())
    for command, is_right in first_commands(key, members).items():
        cluster.stop("home")
        cluster.start("home")
        client = cluster.connect("home")
        wait_until("the cell to serve", lambda: client.exists("nothing") == 0)  # noqa: B023
        started = time.monotonic()
        reply = client.execute_command(*command.split())
        milliseconds = (time.monotonic() - started) * 1000
        if not is_right(reply):
            raise AssertionError(f"{command} gave {reply}")
        print(f"first `{command}` after a restart: {milliseconds:.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", default="shzg", help="which of the four, by their first letters")
    parser.add_argument("--members", type=int, default=5_000_000, help="the large size")
    parser.add_argument("--seconds", type=int, default=1, help="the length of one run")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case, of which the median counts")
    parser.add_argument("--depths", default="1,16", help="commands in each pipeline")
    parser.add_argument("--memory", default="1GiB", help="the cell's memory")
    # It gains the bytes that a change sends, and is off because it replaces the timings; turn it on to judge the wire
    # format. Not measured as a gain; see journal/large-keys.md.
    parser.add_argument("--link-bytes", action="store_true", help="only measure what a change sends to another cell")
    arguments = parser.parse_args()
    # The cell gets four cores, and the load the rest if there are any.
    cores = sorted(os.sched_getaffinity(0))
    launcher = ["taskset", "-c", ",".join(map(str, cores[:4]))]
    for key in arguments.keys:
        if arguments.link_bytes:
            print(f"`{CHANGES[key]}` sends {link_bytes(key, arguments.members, arguments.memory)} B", flush=True)
            continue
        os.sched_setaffinity(0, cores[4:] or cores)
        found = []
        for members in (FEW, arguments.members):
            with LocalCluster(core=["home"], field={}, launcher=launcher, memory=arguments.memory) as cluster:
                found.append(rates(cluster.ports["home"], key, members, arguments))
                if members > FEW:
                    time_after_restart(cluster, key, members)
        for command in found[0]:
            pairs = zip(found[0][command], found[1][command], strict=True)
            cells = (f"{few / 1000:.0f} → {many / 1000:.0f} ({few / many:.1f} x)" for few, many in pairs)
            print(f"| `{command}` | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
