#!/usr/bin/env python3
"""What an answered request costs the depots, with far more keys than their memory holds:

    yardstick.py FOLDER PROGRAM [STORM OPTION…]

Runs the calm of `cellmesh storm` on this machine, with PROGRAM as the cells. It prints the depots' processor time for
each kind of thread, and then the whole. Options replace those below, such as `--core 20 --rate 10000`.
A FOLDER keeps its stored keys for the next run with the same sizes. Use a new one for each way of storing them.

$STORM names another program to make the load, so that two builds get the same. $PROFILE names a file for a profile by
`perf`, and the depots' ids are written beside it. The ports are fixed, so give each run a network namespace of its own.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

OPTIONS = (
    "--core 6 --regions 1 --dark 0 --keys 20000000 --rate 24000 --hot 300 --threads 2 --memory 256MiB"
    " --steps calm --period 8s"
)
REGIONS_PER_HOST = 2


def depots(folder: Path) -> list[str]:
    found = subprocess.run(["pgrep", "-f", f"serve.*{folder}/[0-9]+/cells/core-"], capture_output=True)
    return found.stdout.decode().split()


def threads(pids: list[str]) -> dict[tuple[str, str], list[int]]:
    """By thread and kind: the nanoseconds that it ran and waited for a processor, and its turns."""
    times = {}
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            kind = re.sub(r"[-_ :]?\d+$", "", (task / "comm").read_text().strip())
            times[task.name, kind] = [int(word) for word in (task / "schedstat").read_text().split()]
        except OSError:  # It has just ended.
            continue
    return times


def seconds_used(pids: list[str]) -> float:
    """Also by threads that have ended."""
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def wait_for(line: str, log: Path, storm: subprocess.Popen[bytes]) -> None:
    while f"] {line}" not in log.read_text():
        if storm.poll() is not None:
            sys.exit(log.read_text())
        time.sleep(0.05)


def start(folder: Path, program: str, options: dict[str, str]) -> list[subprocess.Popen[bytes]]:
    count = int(options["--core"]) + 1 + -(-int(options["--regions"]) // REGIONS_PER_HOST)
    hosts = ",".join(f"127.0.0.{place + 1}" for place in range(count))
    line = [os.environ.get("STORM", program), "storm", "--json", "--password", "storm", "--hosts", hosts]
    line += ["--program", program, *(word for pair in options.items() for word in pair)]
    places = []
    for place in map(str, range(1, count + 1)):
        with (folder / f"{place}.json").open("w") as out, (folder / f"{place}.log").open("w") as log:
            places.append(subprocess.Popen([*line, "--place", place, "--dir", folder / place], stdout=out, stderr=log))
    return places


def main(folder: Path, program: str, changes: list[str]) -> int:
    words = [*OPTIONS.split(), *changes]
    folder.mkdir(parents=True, exist_ok=True)
    places, log = start(folder, program, dict(zip(words[::2], words[1::2], strict=True))), folder / "1.log"
    try:
        wait_for("calm 1", log, places[0])
        pids = depots(folder)
        first, used, began = threads(pids), seconds_used(pids), time.monotonic()
        if profile := os.environ.get("PROFILE"):
            # By processor, since perf cannot attach to a process whose threads come and go.
            record = ["perf", "record", "-q", "-e", "cpu-clock", "-F", "997", "-g", "-o", profile]
            processors = ",".join(map(str, os.sched_getaffinity(0)))
            places.append(subprocess.Popen([*record, "-C", processors, "--", "sleep", "8"]))
            Path(f"{profile}.pids").write_text(",".join(pids))
        wait_for("calm 3", log, places[0])
        last, used, seconds = threads(pids), seconds_used(pids) - used, time.monotonic() - began
        for process in places:
            process.wait()
    finally:
        for process in places:
            process.terminate()
    report = json.loads((folder / "1.json").read_text())
    calm = report["loads"][0]
    answered = (
        calm["per_second_at_each_core_cell"] * len(pids) * seconds * (1 - calm["refused"] / calm["core"]["count"])
    )
    ran, waited, turns = Counter[str](), Counter[str](), Counter[str]()
    for (thread, kind), figures in last.items():
        for total, now, before in zip((ran, waited, turns), figures, first.get((thread, kind), [0] * 3), strict=True):
            total[kind] += now - before
    print(f"{'for each request':18} µs run  µs waited  turns")
    for kind, nanoseconds in ran.most_common(10):
        micros = [total / answered / 1e3 for total in (nanoseconds, waited[kind])]
        print(f"{kind:18} {micros[0]:6.1f} {micros[1]:10.1f} {turns[kind] / answered:6.2f}")
    print(f"p50 {calm['core']['p50_ms']:.1f} ms, p99 {calm['core']['p99_ms']:.1f} ms, {calm['refused']} refused")
    print(f"{'passed' if report['passed'] else 'FAILED'}: {used / answered * 1e6:.1f} µs for each answered request")
    return 0 if report["passed"] else 1


if __name__ == "__main__":
    arguments = sys.argv[1:]
    sys.exit(main(Path(arguments[0]).resolve(), arguments[1], arguments[2:]) if len(arguments) > 1 else __doc__)
