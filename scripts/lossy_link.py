#!/usr/bin/env python3
"""Measures a link between two cells on real packets, with a rate cap, delay, loss and an MTU of 1,500.

Each case runs in two network namespaces of its own, joined by TUN devices whose packets this script carries.
It needs root and iproute2. Build first:

    cargo build --release -p cellmesh -p cellmesh-net --bins --examples
"""

import argparse
import concurrent.futures
import json
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from typing import Any

from packets import LINKS, Line, namespace

Options = argparse.Namespace
Cuts = Sequence[tuple[float, float]]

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
WARM_UP_SECONDS = 10
# (start, length) in seconds. The lengths fall on both sides of the time after which a silent link is given up.
CUTS = [(10, 1.5), (22, 3.5), (36, 6), (52, 9), (72, 30)]


def run(options: Options, link: str, load: str, seconds: int, cuts: Cuts = ()) -> tuple[Any, float, int]:
    """Returns the probe's report, when it started, and the IP bytes after the warm-up."""
    with tempfile.TemporaryDirectory() as folder, namespace("depot") as depot, namespace("ship") as ship:
        with open(f"{folder}/cluster.toml", "w") as file:
            file.write(CLUSTER)
        subprocess.check_output([f"{options.target}/cellmesh", "provision", file.name, "--out", folder])
        probe = f"{options.target}/examples/link_probe"
        shape = LINKS[link]._replace(loss=options.loss, queue=2 * LINKS[link].round_trip)
        line = Line((depot, CELLS["depot"]), (ship, CELLS["ship"]), shape)
        with open(f"{folder}/report", "w+") as report:
            answerer = subprocess.Popen(["ip", "netns", "exec", depot, probe, f"{folder}/depot"])
            command = ["ip", "netns", "exec", ship, probe, f"{folder}/ship", "depot", load, str(seconds)]
            asker = subprocess.Popen(command, stdout=report)
            try:
                started, ip_bytes = carry(line, asker, cuts)
            finally:
                for process in (answerer, asker):
                    process.kill()
            report.seek(0)
            return json.load(report), started, ip_bytes


def carry(line: Line, asker: subprocess.Popen[bytes], cuts: Cuts) -> tuple[float, int]:
    started, warm_bytes = time.time(), 0
    while asker.poll() is None:
        line.carry(lambda: any(start <= time.time() - started < start + length for start, length in cuts))
        if time.time() - started < WARM_UP_SECONDS:
            warm_bytes = line.carried_bytes()
    return started, line.carried_bytes() - warm_bytes


def loaded(options: Options, link: str, load: str) -> str:
    report, started, _ = run(options, link, load, options.seconds)
    answers = [answer for answer in report["answers"] if answer[0] - started >= WARM_UP_SECONDS]
    share = (answers[-1][2] - answers[0][2]) * 8 / (answers[-1][0] - answers[0][0]) / LINKS[link].rate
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
    one_way = LINKS[link].round_trip / 2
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
