#!/usr/bin/env python3
"""Runs `cellmesh drill` with each field cell behind a line that caps, delays and loses real packets.

The core cells and the drill share one network namespace, and each field cell has its own. The drill's clients reach a
field cell beside its line. Options that this script does not know go to the drill. It needs root and iproute2.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from packets import LINKS, Line, join_directly, namespace, restart

CORE_ADDRESS = "198.51.100.1"
# Addresses are taken from one block of 256, four for each field cell.
FIELD_CELLS_MAX = 63
# No connection outlasts a real blackout, so none may outlast this one.
DARK_SECONDS_MIN = 10


def parse() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("link", choices=LINKS)
    parser.add_argument("--core", type=int, default=6)
    parser.add_argument("--field", type=int, default=6, choices=range(1, FIELD_CELLS_MAX + 1), metavar="N")
    parser.add_argument("--loss", type=float, default=0.01, help="the share of packets lost each way")
    parser.add_argument("--queue", type=float, default=0.1, help="the seconds of packets that wait before the cap")
    parser.add_argument("--serve", default="--threads 2 --memory 512MiB --log warn", help="the options of each cell")
    parser.add_argument("--program", default="target/release/cellmesh", help="runs the drill")
    parser.add_argument("--cells", help="runs the cells, if another program should")
    parser.add_argument("--driver", help="a program that takes the drill's place, such as the long_backlog example")
    parser.add_argument("--lit", type=int, default=0, help="how many of the last field cells are never cut off")
    return parser.parse_known_args()


def main() -> int:
    options, drill_options = parse()
    shape = LINKS[options.link]._replace(loss=options.loss, queue=options.queue)
    cells = options.cells or options.program
    with contextlib.ExitStack() as stack:
        folder, core = stack.enter_context(tempfile.TemporaryDirectory()), stack.enter_context(namespace("core"))
        # The drill's hooks make and remove these files.
        cut, capped, restarting = (Path(folder, name) for name in ("cut", "capped", "restart"))
        places = {f"core-{number + 1}": (core, CORE_ADDRESS) for number in range(options.core)}
        for number in range(options.field):
            field = stack.enter_context(namespace(f"field{number + 1}"))
            line = Line((core, CORE_ADDRESS), (field, f"198.51.100.{number + 2}"), shape)
            is_cut = cut.exists if number < options.field - options.lit else bool
            stack.enter_context(line.carried(is_cut, lambda: not capped.exists()))
            places[f"field-{number + 1}"] = (field, join_directly(core, field, number))

        drill = [options.driver] if options.driver else [options.program, "drill"]
        drill += ["--core", str(options.core), "--field", str(options.field)]
        drill += ["--hosts", ",".join(address for _, address in places.values()), "--password", "lossy-drill"]
        with open(f"{folder}/cluster.toml", "w") as file:
            subprocess.check_call([*drill, "--print-cluster"], stdout=file)
        subprocess.check_output([cells, "provision", file.name, "--out", folder])
        commands = [
            ["ip", "netns", "exec", host, cells, "serve", "--dir", f"{folder}/{name}", *options.serve.split()]
            for name, (host, _) in places.items()
        ]
        running = stack.enter_context(contextlib.ExitStack())
        restart(commands, running)

        drill += ["--link-mbit", str(shape.rate / 1e6), "--round-trip", f"{shape.round_trip * 1000:.0f}ms"]
        drill += ["--cap", f"touch {capped}", "--cut", f"touch {cut}"]
        drill += ["--restart", f"touch {restarting}; while [ -e {restarting} ]; do sleep 0.1; done"]
        drill += ["--restore", f"sleep {DARK_SECONDS_MIN}; rm {cut}"]
        process = stack.enter_context(subprocess.Popen(["ip", "netns", "exec", core, *drill, *drill_options]))
        while process.poll() is None:
            if restarting.exists():
                restart(commands, running)
                restarting.unlink()
            time.sleep(0.1)
        return process.returncode


if __name__ == "__main__":
    sys.exit(main())
