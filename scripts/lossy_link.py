#!/usr/bin/env python3
"""Measures a link between two cells on real packets, with a rate cap, delay, loss and an MTU of 1,500.

Each case runs in two network namespaces of its own, joined by TUN devices whose packets this script carries.
It needs root and iproute2. Build first:

    cargo build --release -p cellmesh -p cellmesh-net --bins --examples
"""

import argparse
import collections
import concurrent.futures
import contextlib
import fcntl
import json
import os
import random
import select
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

Options = argparse.Namespace
Cuts = Sequence[tuple[float, float]]

# name: (bits a second, round trip in seconds)
LINKS = {"orbit": (50e6, 0.05), "lte": (14e6, 0.07), "vsat": (2e6, 0.6), "bgan": (400e3, 0.8)}
CELLS = {"depot": "198.51.100.1", "ship": "198.51.100.2"}
CLUSTER = f"""
[[cell]]
name = "depot"
tier = "core"
peer = "{CELLS["depot"]}:7400"
client = "127.0.0.1:7379"

[[cell]]
name = "ship"
tier = "field"
client = "127.0.0.1:7379"
"""
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
WARM_UP_SECONDS = 10
# (start, length) in seconds. The lengths fall on both sides of the time after which a silent link is given up.
CUTS = [(10, 1.5), (22, 3.5), (36, 6), (52, 9), (72, 30)]


class Direction:
    """One way of the link: a buffer of two round trips, then the cap, the loss and the delay."""

    def __init__(self, sink: int, rate: float, round_trip: float, loss: float) -> None:
        self.sink, self.rate, self.round_trip, self.loss = sink, rate, round_trip, loss
        self.random, self.free_at, self.carried_bytes = random.Random(sink), 0.0, 0
        self.flying: collections.deque[tuple[float, bytes]] = collections.deque()

    def send(self, packet: bytes, now: float) -> None:
        if self.free_at - now > 2 * self.round_trip:
            return
        self.carried_bytes += len(packet)
        self.free_at = max(self.free_at, now) + len(packet) * 8 / self.rate
        if self.random.random() >= self.loss:
            self.flying.append((self.free_at + self.round_trip / 2, packet))

    def deliver(self, now: float) -> float:
        """Returns the seconds until the next packet lands."""
        while self.flying and self.flying[0][0] <= now:
            os.write(self.sink, self.flying.popleft()[1])
        return self.flying[0][0] - now if self.flying else 0.05


@contextlib.contextmanager
def host(cell: str) -> Iterator[tuple[str, int]]:
    """A namespace with the cell's address on a TUN device. Yields the namespace's name and the device."""
    name = f"cm{os.getpid()}{cell}"
    subprocess.check_call(["ip", "netns", "add", name])
    try:
        with open("/dev/net/tun", "r+b", buffering=0) as device:
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_HEADER))
            subprocess.check_call(["ip", "link", "set", name, "netns", name])
            subprocess.check_call(["ip", "-n", name, "address", "add", f"{CELLS[cell]}/24", "dev", name])
            subprocess.check_call(["ip", "-n", name, "link", "set", name, "mtu", "1500", "up"])
            yield name, device.fileno()
    finally:
        subprocess.check_call(["ip", "netns", "delete", name])


def run(options: Options, link: str, load: str, seconds: int, cuts: Cuts = ()) -> tuple[Any, float, int]:
    """Returns the probe's report, when it started, and the IP bytes after the warm-up."""
    with tempfile.TemporaryDirectory() as folder, host("depot") as depot, host("ship") as ship:
        with open(f"{folder}/cluster.toml", "w") as file:
            file.write(CLUSTER)
        subprocess.check_output([f"{options.target}/cellmesh", "provision", file.name, "--out", folder])
        probe = f"{options.target}/examples/link_probe"
        ways = {a[1]: Direction(b[1], *LINKS[link], options.loss) for a, b in [(depot, ship), (ship, depot)]}
        with open(f"{folder}/report", "w+") as report:
            answerer = subprocess.Popen(["ip", "netns", "exec", depot[0], probe, f"{folder}/depot"])
            command = ["ip", "netns", "exec", ship[0], probe, f"{folder}/ship", "depot", load, str(seconds)]
            asker = subprocess.Popen(command, stdout=report)
            try:
                started, ip_bytes = carry(ways, asker, cuts)
            finally:
                for process in (answerer, asker):
                    process.kill()
            report.seek(0)
            return json.load(report), started, ip_bytes


def carry(ways: dict[int, Direction], asker: subprocess.Popen[bytes], cuts: Cuts) -> tuple[float, int]:
    started, warm_bytes = time.time(), 0
    while asker.poll() is None:
        pause = min(way.deliver(time.time()) for way in ways.values())
        for source in select.select(list(ways), [], [], pause)[0]:
            packet, now = os.read(source, 2048), time.time()
            if not any(start <= now - started < start + length for start, length in cuts):
                ways[source].send(packet, now)
        if time.time() - started < WARM_UP_SECONDS:
            warm_bytes = sum(way.carried_bytes for way in ways.values())
    return started, sum(way.carried_bytes for way in ways.values()) - warm_bytes


def loaded(options: Options, link: str, load: str) -> str:
    report, started, _ = run(options, link, load, options.seconds)
    answers = [answer for answer in report["answers"] if answer[0] - started >= WARM_UP_SECONDS]
    share = (answers[-1][2] - answers[0][2]) * 8 / (answers[-1][0] - answers[0][0]) / LINKS[link][0]
    times = sorted(answer[1] for answer in answers)
    return (
        f"payload {share:.0%} of the cap, requests p50 {times[len(times) // 2]:.0f} ms, "
        f"p99 {times[len(times) * 99 // 100]:.0f} ms, links {report['links']}, stalls {report['stalls']}"
    )


def idle(options: Options, link: str, _: str) -> str:
    report, _started, ip_bytes = run(options, link, "idle", options.seconds)
    return f"{ip_bytes * 86400 / (options.seconds - WARM_UP_SECONDS) / 1e6:.1f} MB a day, links {report['links']}"


def cut(options: Options, link: str, _: str) -> str:
    """A link is in use again when a request that was sent after its return reaches the other side."""
    report, started, _ip_bytes = run(options, link, "calm", int(sum(CUTS[-1])) + 10, CUTS)
    one_way = LINKS[link][1] / 2
    delays = []
    for start, length in CUTS:
        back = started + start + length
        answered = next(at for at, round_trip_ms, _bytes in report["answers"] if at - round_trip_ms / 1000 >= back)
        delays.append(f"{answered - one_way - back:.1f} s after a cut of {length} s")
    return "in use " + ", ".join(delays)


def main() -> None:
    cases: dict[str, Callable[[Options, str, str], str]] = {"bulk": loaded, "calm": loaded, "idle": idle, "cut": cut}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--links", nargs="+", choices=LINKS, default=list(LINKS))
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    parser.add_argument("--loss", type=float, default=0.01, help="the share of packets lost each way")
    parser.add_argument("--seconds", type=int, default=110)
    parser.add_argument("--target", default="target/release")
    options = parser.parse_args()
    runs = [(link, case) for case in options.cases for link in options.links]
    with concurrent.futures.ProcessPoolExecutor(len(runs)) as pool:
        results = [pool.submit(cases[case], options, link, case) for link, case in runs]
        for (link, case), result in zip(runs, results, strict=True):
            print(f"{link:6}{case:5} {result.result()}")


if __name__ == "__main__":
    main()
