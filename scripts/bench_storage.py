"""Measures what a cell's storage costs: memory, disk, restart time, and latency on data far larger than memory.

Run it as `PYTHONPATH=examples python3 scripts/bench_storage.py memory`, or with `space`, `restart` or `large`.
Each cell gets four cores and the load gets the rest. `restart` needs 15 GB of disk, and `large` 60 GB.
"""

import argparse
import contextlib
import itertools
import json
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from bench_serving import CPUS, answers, pinned
from local_cluster import PROGRAM, LocalCluster

CORES = 4
MIB = 1 << 20


class Cell:
    def __init__(self, cluster: LocalCluster, name: str) -> None:
        self.cluster, self.name = cluster, name
        self.folder, self.port = cluster.folder(name), cluster.ports[name]

    def crash(self, is_cold: bool) -> float:
        """Kills the cell and starts it again. Returns how many seconds the start took."""
        self.cluster.kill(self.name)
        if is_cold:
            self.empty_page_cache()
        started = time.monotonic()
        self.cluster.start(self.name)
        while not answers(self.port):
            self.cluster.check_running(self.name)
            time.sleep(0.01)
        return time.monotonic() - started

    def empty_page_cache(self) -> None:
        for path in filter(Path.is_file, (self.folder / "data").rglob("*")):
            with path.open("rb") as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def wait_until_quiet(self) -> None:
        """Waits for the flush that follows the last write, and for the compactions after that."""
        before = -1.0
        while (now := self.cpu_seconds()) - before > 0.2:
            before = now
            time.sleep(8)

    def _process_file(self, name: str) -> str:
        return Path(f"/proc/{self.cluster.process_id(self.name)}/{name}").read_text()

    def written_bytes(self) -> int:
        lines = self._process_file("io").splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("write_bytes"))

    def memory_mib(self, field: str) -> int:
        lines = self._process_file("status").splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(field)) >> 10

    def cpu_seconds(self) -> float:
        user, system = self._process_file("stat").split()[13:15]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    def disk_mib(self, part: str = "") -> int:
        usage = subprocess.run(["du", "-sk", self.folder / "data" / part], capture_output=True, text=True)
        return int(usage.stdout.split()[0]) >> 10


@contextlib.contextmanager
def cluster(count: int, memory: str, has_ship: bool = False) -> Iterator[list[Cell]]:
    core, field = [f"c{index}" for index in range(count)], {"ship": ["16383-16383"]} if has_ship else {}
    names = [*core, *field]
    launchers = {name: pinned(CPUS[index * CORES :][:CORES] or CPUS[:CORES]) for index, name in enumerate(names)}
    with LocalCluster(core, field, memory=memory, own_launchers=launchers) as running:
        yield [Cell(running, name) for name in names]


def load(cells: list[Cell], *options: object) -> list[str]:
    addresses = [word for cell in cells for word in ("--address", f"127.0.0.1:{cell.port}")]
    return pinned(CPUS[len(cells) * CORES :] or CPUS, PROGRAM, "bench", "--json", *addresses, *options)


def send_all(cell: Cell, commands: Iterator[bytes]) -> None:
    """Sends inline commands that each have a reply of one line."""
    with socket.create_connection(("127.0.0.1", cell.port)) as link, link.makefile("rb") as replies:
        while batch := list(itertools.islice(commands, 1000)):
            link.sendall(b"\r\n".join([*batch, b""]))
            if refusals := [reply for _ in batch if (reply := replies.readline()).startswith(b"-")]:
                raise SystemExit(refusals[0])


def memory(options: argparse.Namespace) -> None:
    cases = [("set", "4KiB", 1), ("hset", "256B", 1), ("sadd", "256B", 1), ("mix", "256B", 1), ("mix", "256B", 3)]
    for budget in options.budgets:
        peaks = []
        for test, size, count in cases:
            with cluster(count, budget) as cells:
                sizes = ["--pipeline", 16, "--value-size", size, "--duration", f"{options.seconds or 15}s"]
                [measured] = json.loads(subprocess.check_output(load(cells, "--tests", test, *sizes)))["tests"]
                peak = max(cell.memory_mib("VmHWM") for cell in cells)
                peaks.append(f"{test} on {count}: {peak} at {measured['requests_per_second'] / 1000:.0f}k")
        print(f"peak MiB with --memory {budget}:", ", ".join(peaks))


def space(_: argparse.Namespace) -> None:
    cases = [("keys", b"SET k%d %s", b"DEL k%d", 10**6, 100), ("members", b"HSET h %d %s", b"HDEL h %d", 10**6, 100)]
    for name, write, remove, count, size in [*cases, ("large values", *cases[0][1:3], 200_000, 5000)]:
        with cluster(1, "1GiB") as [cell]:
            send_all(cell, (write % (index, os.urandom(size // 2).hex().encode()) for index in range(count)))
            time.sleep(15)
            full = cell.disk_mib("store")
            send_all(cell, (remove % index for index in range(count)))
            time.sleep(15)
            print(
                f"{count} {name}: store {full} MiB, after removal {cell.disk_mib('store')}, log {cell.disk_mib('log')}"
            )


def restart(options: argparse.Namespace) -> None:
    with cluster(1, "1GiB") as cells:
        [cell] = cells
        while cell.disk_mib("store") < options.gib << 10:
            for size in ["4KiB", "256B"]:
                sizes = ["--value-size", size, "--keys", 10**7, "--skew", 0, "--pipeline", 16]
                subprocess.check_output(load(cells, "--tests", "set", *sizes))
        for is_cold, test in itertools.product([False, True], ["set", "incr", "sadd", "mix"]):
            sizes = ["--pipeline", 16, "--duration", "60s", *(["--keys", 10**7, "--skew", 0] if test != "mix" else [])]
            writer = subprocess.Popen(
                load(cells, "--tests", test, *sizes), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
            time.sleep(12)
            stored, took = cell.disk_mib("store"), cell.crash(is_cold)
            writer.kill()
            writer.wait()
            cache = "cold" if is_cold else "warm"
            print(f"killed under {test} with {stored} MiB stored, page cache {cache}: serving after {took:.2f} s")


def large(options: argparse.Namespace) -> None:
    """Three homes, each with the clients of one core cell at peak, and so with twice as many replicated writes."""
    with cluster(3, f"{options.gib * 1024 // 10}MiB") as cells:
        sizes = ["--preload", f"{options.gib}GiB", "--rate", 3 * 37_500, "--duration", f"{options.seconds or 600}s"]
        report = json.loads(subprocess.run(load(cells, "--tests", "mix", *sizes), stdout=subprocess.PIPE).stdout)
        print(json.dumps(report))
        for cell in cells:
            print(f"peak memory {cell.memory_mib('VmHWM')} MiB, store {cell.disk_mib('store')} MiB")


def main() -> None:
    cases = {case.__name__: case for case in [memory, space, restart, large]}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--gib", type=int, default=10, help="how much data `restart` and `large` store")
    parser.add_argument("--seconds", type=int, help="how long `memory` and `large` run each load")
    parser.add_argument("--budgets", nargs="+", default=["64MiB", "128MiB", "256MiB", "1GiB"], help="for `memory`")
    options = parser.parse_args()
    for case in options.cases:
        cases[case](options)


if __name__ == "__main__":
    main()
