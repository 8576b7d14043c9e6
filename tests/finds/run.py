"""Runs the scripts by which testers have shown bugs on real cells, each in a network namespace of its own.

A script exits with 1 while its bug is there. Those in open.txt are expected to fail. One of them that passes is
only named, since some need luck. It needs root, iproute2, nftables and gcc, and takes the program from $CELLMESH.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
SECONDS_MAX = 900
IN_OWN_NETWORK = ["unshare", "--mount", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# These want many processors, so they run only by name.
LARGE = {"limits", "loss"}


def open_bugs() -> list[Path]:
    lines = (HERE / "open.txt").read_text().splitlines()
    return [HERE / line for line in lines if line and not line.startswith("#")]


def scripts_in(place: Path) -> list[Path]:
    """A script's name is a sentence. A library's is one word, and a load with a checker ends in `_stress`."""
    if not place.is_dir():
        return [place]
    found = [script for script in sorted(place.rglob("*_*.py")) if not script.stem.endswith("_stress")]
    return [script for script in found if script.parent == place or script.parent.name not in LARGE]


def run(script: Path, arguments: list[str], log: Path) -> int:
    command = [*IN_OWN_NETWORK, sys.executable, "-B", str(script), *arguments]
    with tempfile.TemporaryDirectory() as scratch, log.open("w") as output:
        environment = os.environ | {"SCRATCH": scratch, "CELLMESH": os.path.abspath(os.environ["CELLMESH"])}
        child = subprocess.Popen(
            command, stdout=output, stderr=output, env=environment, cwd=scratch, start_new_session=True
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(SECONDS_MAX)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        return child.wait()


def is_as_expected(script: Path, arguments: list[str], logs: Path) -> bool:
    name, began = script.relative_to(HERE).with_suffix("").as_posix(), time.monotonic()
    log, is_open = logs / f"{name.replace('/', '.')}.log", script in open_bugs() and not arguments
    passes = run(script, arguments, log) == 0
    last_line = log.read_text(errors="replace").strip().rpartition("\n")[2]
    if passes:
        verdict = "passed, though it is marked," if is_open else "passed"
    elif is_open:
        verdict = "failed as expected" if last_line.startswith("BUG") else "gave no verdict"
    else:
        verdict = "FAILED"
    print(f"{name} {verdict} in {time.monotonic() - began:.0f} s: {last_line[:200]}", flush=True)
    return passes or is_open


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("places", nargs="*", default=["."], help="folders or scripts, named from this file's folder")
    parser.add_argument("--open", action="store_true", help="only those that are expected to fail")
    parser.add_argument("--control", action="store_true", help="leave each script's trigger out")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--logs", type=Path, default=HERE.parents[1] / "target/tmp/finds")
    options = parser.parse_args()
    chosen = [script for place in options.places for script in scripts_in((HERE / place).resolve())]
    if missing := [str(script) for script in chosen + open_bugs() if not script.is_file()]:
        parser.error(f"there is no {', '.join(missing)}")
    if "CELLMESH" not in os.environ:
        parser.error("set CELLMESH to the program")
    chosen = [script for script in chosen if script in open_bugs() or not options.open]
    options.logs.mkdir(parents=True, exist_ok=True)
    arguments = ["control"] if options.control else []
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda script: is_as_expected(script, arguments, options.logs), chosen))
    print(f"{results.count(True)} of {len(results)} did as expected; their output is in {options.logs}")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
