#!/usr/bin/env python3
"""Times the return of a ship that holds much and has changed little, over a line that loses real packets.

Each end changes its own keys in the dark, and removes half of those. The slot then moves and all cells restart.
Every change and both totals are checked. It needs root and iproute2.
"""

import argparse
import contextlib
import json
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice
from pathlib import Path

from packets import LINKS, Line, join_directly, namespace, restart

CORE_ADDRESS = "198.51.100.1"
PASSWORD = "lossy-return"
PIPELINE = 5000
Address = tuple[str, int]


def ask(cell: Address, requests: Iterable[str]) -> list[str]:
    """The replies, none of which may be an array. A missing value is the empty string."""
    replies, left = [], chain([f"AUTH {PASSWORD}"], requests)
    with socket.create_connection(cell) as link, link.makefile("rb") as lines:
        while page := list(islice(left, PIPELINE)):
            link.sendall("\r\n".join([*page, ""]).encode())
            for _ in page:
                line = lines.readline().decode()
                if not line or line[0] == "-":
                    raise ConnectionError(line)
                replies.append(
                    line[1:-2] if line[0] != "$" else "" if line[1] == "-" else lines.readline().decode()[:-2]
                )
    return replies[1:]


def wait_until(is_done: Callable[[], bool]) -> None:
    while True:
        with contextlib.suppress(OSError):
            if is_done():
                return
        time.sleep(0.05)


def key(index: int) -> str:
    return f"{{east}}:pallet:{index}"


def value(index: int, version: int) -> str:
    return f"{(2 * index + version) * 0x9E3779B97F4A7C15 % 2**64:016x}"


def changes(options: argparse.Namespace, end: int) -> dict[str, str]:
    indexes = range(end, options.held, options.held // options.changed)
    return {key(index): "" if number % 2 else value(index, 1) for number, index in enumerate(indexes)}


def wait_until_shown(cell: Address, wanted: dict[str, str]) -> None:
    left = iter(wanted.items())
    while page := dict(islice(left, PIPELINE)):
        requests = ["MESH READS LOCAL", *(f"GET {name}" for name in page)]
        wait_until(lambda: ask(cell, requests)[1:] == list(page.values()))  # noqa: B023


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("link", choices=LINKS)
    parser.add_argument("--held", type=int, default=200_000)
    parser.add_argument("--changed", type=int, default=1000, help="at each end")
    parser.add_argument("--returns", type=int, default=3, help="how often the ship goes dark and returns")
    parser.add_argument("--program", default="target/release/cellmesh")
    parser.add_argument("--upgrade-from", metavar="PROGRAM", help="runs the cells until the first return")
    parser.add_argument("--rest", type=float, default=0, help="the seconds from the restart until the line is up")
    return parser.parse_args()


def main() -> None:
    options = parse()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        core, field = stack.enter_context(namespace("core", is_new=False)), stack.enter_context(namespace("ship"))
        cut, capped = folder / "cut", folder / "capped"
        line = Line((core, CORE_ADDRESS), (field, "198.51.100.2"), LINKS[options.link])
        stack.enter_context(line.carried(cut.exists, lambda: not capped.exists()))
        ship = (join_directly(core, field, 0), 7379)
        cells = {"one": (CORE_ADDRESS, 7379), "two": (CORE_ADDRESS, 7479), "ship": ship}
        text = f'copies = 1\npassword = "{PASSWORD}"\n'
        for name, (host, port) in cells.items():
            rest = (
                'tier = "field"\nholds = ["{east}"]' if name == "ship" else f'tier = "core"\npeer = "{host}:{port + 1}"'
            )
            text += f'[[cell]]\nname = "{name}"\nclient = "{host}:{port}"\n{rest}\n'
        (folder / "cluster.toml").write_text(text)
        first_program = options.upgrade_from or options.program
        subprocess.check_output([first_program, "provision", folder / "cluster.toml", "--out", folder])
        running = stack.enter_context(contextlib.ExitStack())

        def start(program: str) -> None:
            serve = [program, "serve", "--threads", "2", "--log", "error", "--dir"]
            hosts = {name: field if name == "ship" else core for name in cells}
            restart([["ip", "netns", "exec", hosts[name], *serve, f"{folder}/{name}"] for name in cells], running)

        def slot() -> dict[str, list[str]]:
            place, slots = map(json.loads, ask(cells["one"], [f"MESH LOCATE {key(0)}", "MESH SLOTS"]))
            return next(dict(it) for it in slots if it["id"] == place["slot"])

        start(first_program)
        wait_until(lambda: ask(cells["one"], ["MESH BALANCE OFF"]) == ["OK"])
        home = slot()["homes"][0]
        ask(cells[home], (f"SET {key(index)} {value(index, 0)}" for index in range(options.held)))
        count = options.held
        for number in range(options.returns):
            wait_until(lambda: ask(ship, ["MESH READS LOCAL", "DBSIZE"])[1] == str(count))  # noqa: B023
            cut.touch()
            capped.touch()
            of_core, of_ship = changes(options, 2 * number), changes(options, 2 * number + 1)
            for cell, made in (cells[home], of_core), (ship, of_ship):
                ask(cell, (f"SET {name} {text}" if text else f"DEL {name}" for name, text in made.items()))
                count -= list(made.values()).count("")
            if not options.upgrade_from:
                earlier, home = home, "two" if home == "one" else "one"
                ask(cells["one"], [f"MESH MOVE {slot()['id']} {earlier} {home}"])
                wait_until(lambda: slot()["homes"] == [home] and not slot()["moving"])  # noqa: B023
            start(options.program)
            wait_until(lambda: all(ask(cell, ["MESH READS LOCAL", "GET {east}"]) for cell in cells.values()))
            time.sleep(options.rest)
            cut.unlink()
            wait_until(lambda: any(link["up"] for link in json.loads(ask(ship, ["MESH STATUS"])[0])["links"]))
            started = time.monotonic()
            with ThreadPoolExecutor() as threads:
                list(threads.map(wait_until_shown, [ship, cells[home]], [of_core, of_ship]))
            print(f"{options.held} held: merged {time.monotonic() - started:.1f} s after the link was up", flush=True)
            capped.unlink()
        totals = [ask(cell, ["MESH READS LOCAL", "DBSIZE"])[1] for cell in (ship, cells[home])]
        if totals != [str(count)] * 2:
            raise SystemExit(f"the cells have {totals} keys, and not {count}")


if __name__ == "__main__":
    main()
