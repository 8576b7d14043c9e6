#!/usr/bin/env python3
"""Runs rounds of load and faults on real cells, and checks the record against journal/promise-list.md."""

import argparse
import asyncio
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cluster import Cluster
from faults import MIXES, NAMES, Faults
from judge import judge, save
from judge_ending import agreed, spoiled
from layout import CELLS, CORES, SMALL_DISKS, cluster_file
from links import Relay
from load import Load
from record import Record
from settling import cpu_ticks, settle, tidy, watch_disk, watch_map, watch_processors, watch_status
from trial import Trial
from trials import TRIALS
from verdicts import CROWDING, Verdicts, explain, table


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=300, help="no round begins after this long")
    parser.add_argument("--faults", help=f"some of {','.join(NAMES)}; `none`; or `any`, for a new draw in each round")
    parser.add_argument("--round", type=float, default=15, help="for how many seconds of a round faults begin")
    parser.add_argument("--gap", type=float, help="mean seconds between two faults; 0.3 to 3 by chance")
    parser.add_argument("--tail", type=float, help="seconds of load after a round's last fault; 0, 2 or 20 by chance")
    parser.add_argument("--pace", type=float, default=1, help="scales the load, which is about 2,000 requests a second")
    parser.add_argument("--copies", type=int, help="2 or 3 by the seed")
    parser.add_argument("--horizon", type=float, help="in seconds; 3 or ten days by the seed")
    parser.add_argument(
        "--keep", type=Path, default=Path("target/promises"), help="for the records and logs of what fails"
    )
    # It gains the records of passing rounds, and is off because they fill the disk; turn it on to check the judge.
    # Not measured; no journal entry.
    parser.add_argument("--keep-all", action="store_true", help="keep the passing rounds too")
    parser.add_argument("--each", type=int, default=3, help="how many violations of each kind to show")
    parser.add_argument("--trials", default="all", help=f"run first: some of {','.join(TRIALS)}; `all`; or `none`")
    options = parser.parse_args()
    chosen = {"all": set(TRIALS), "none": set()}.get(options.trials, set(options.trials.split(",")))
    if unknown := chosen - set(TRIALS):
        parser.error(f"unknown trials: {unknown}")
    options.trials = [name for name in TRIALS if name in chosen]  # early ones need tags that later ones split
    if unknown := set((options.faults or "any").split(",")) - {*NAMES, "any", "none"}:
        parser.error(f"unknown faults: {unknown}")
    rng = random.Random(options.seed)
    copies, horizon = rng.choice((2, 3, 3)), rng.choice((3, 864_000))
    options.copies, options.horizon = options.copies or copies, options.horizon or horizon
    return options


def enter_own_network() -> None:
    """Runs this program again in a network namespace that has only loopback, and with mounts of its own."""
    if "CHECK_HAS_OWN_NETWORK" not in os.environ:
        as_root = ["--map-root-user"] if os.geteuid() else []
        command = ["unshare", "--net", "--mount", *as_root, sys.executable, "-B", "-u", *sys.argv]
        os.execvpe("unshare", command, os.environ | {"CHECK_HAS_OWN_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Run:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.rng = options, random.Random(options.seed)
        self.load, relay = Load(options.seed, options.pace), Relay()  # before any thread, since they fork
        self.cluster = Cluster(folder, cluster_file(options.copies, options.horizon), SMALL_DISKS)
        self.faults = Faults(self.cluster, relay, self.load.lanes, self.rng, options.gap)
        self.checked, self.counts, self.totals = Counter[str](), Counter[tuple[str, str]](), Counter[str]()

    async def rounds(self) -> None:
        last, mixes = None, list[str]()
        try:
            await asyncio.gather(*map(self.cluster.start, CELLS))
            await asyncio.sleep(5)  # past the check at start
            await tidy([])
            for name in self.options.trials:
                await self.one_trial(name)
            end = time.monotonic() + self.options.seconds
            while time.monotonic() < end and not (last and (last.unsettled or last.exits)):
                mixes = mixes or self.rng.sample(MIXES, len(MIXES))
                mix = self.options.faults or mixes.pop() + self.rng.choice(("", ",latency"))
                last = await self.one_round(self.faults.draw_mix(mix), last)
        finally:
            await self.cluster.close()

    async def one_trial(self, name: str) -> None:
        self.totals["trials"] += 1
        self.faults.record = Record(name, [], self.options.copies, self.options.horizon, time.monotonic())
        trial, log_sizes = Trial(self.faults, self.rng), self.log_sizes()
        await TRIALS[name](trial)
        await tidy([])
        self.checked += trial.out.checked
        self.counts += trial.out.counts()
        failed, checked = len(trial.out.violations), trial.out.checked.total()
        print(f"trial {name}: {failed} of {checked} checks failed, in {trial.age():.0f} s")
        if trial.out.violations:
            print(explain(self.faults.record, trial.out.violations, self.options.each))
            self.keep_logs(self.faults.record, log_sizes)

    async def one_round(self, mix: list[str], last: Record | None) -> Record:
        options = self.options
        self.totals["rounds"] += 1
        name = f"seed-{options.seed}-round-{self.totals['rounds']}"
        record = Record(name, mix, options.copies, options.horizon, time.monotonic())
        if last:
            record.base, record.ignored = agreed(last), last.ignored | spoiled(last)
        log_sizes = self.log_sizes()
        watchers = [asyncio.create_task(watch_map(record, cell)) for cell in CORES]
        watchers += [asyncio.create_task(watch_status(record, cell)) for cell in CELLS]
        watchers.append(asyncio.create_task(watch_processors(record)))
        watchers.append(asyncio.create_task(watch_disk(record, self.cluster.folder / "synced")))
        before = cpu_ticks()
        self.load.start(self.totals["rounds"])
        await self.faults.run(record, options.round)
        await asyncio.sleep(self.rng.choice((0, 2, 2, 20)) if options.tail is None else options.tail)
        await self.load.stop(record)
        record.stopped, after = time.monotonic(), cpu_ticks()
        record.cpu_busy = (after[0] - before[0]) / (after[1] - before[1])
        await settle(record)
        await self.load.finish(record)
        for watcher in watchers:
            watcher.cancel()
        self.cluster.notice_exits()
        self.cluster.notice_missing_payloads()
        record.exits += self.cluster.exits
        record.peak_bytes = self.cluster.peak_bytes()
        record.links_up = [link for link in self.cluster.links_up() if link[0] > record.start]
        verdicts = judge(record)
        self.report(record, verdicts, log_sizes)
        if not record.unsettled:
            await tidy(self.faults.ballast)
        return record

    def report(self, record: Record, verdicts: Verdicts, log_sizes: dict[str, int]) -> None:
        served = Counter(op.verb for op in record.ops if op.outcome == "ok")
        reads = served["read"] + served["list"] + served["stock-get"] + served["toil"]
        self.totals.update(
            requests=len(record.ops), reads=reads, writes=served.total() - reads - served["wait"] - served["wait-own"]
        )
        self.totals.update("map changes" if f.effect == "map" else "faults" for f in record.faults)
        self.checked += verdicts.checked
        self.counts += verdicts.counts()
        failures = [violation for violation in verdicts.violations if violation.is_failure]
        summary = " ".join(f"{p}/{x or 'NONE'}:{n}" for (p, x), n in Verdicts(violations=failures).counts().items())
        print(
            f"{record.name} {','.join(record.mix)}:",
            f"{len(record.ops)} requests in {record.stopped - record.start:.0f} s,",
            f"level after {record.level_after:.1f} s, CPU {record.cpu_busy:.0%} busy,",
            f"slowest sync {record.slowest_sync:.2f} s: {summary or 'ok'}",
        )
        if failures:
            print(explain(record, failures, self.options.each))
        if failures or self.options.keep_all:
            save(record, self.keep_logs(record, log_sizes) / "record.gz")

    def log_sizes(self) -> dict[str, int]:
        return {cell: self.cluster.log(cell).stat().st_size for cell in CELLS}

    def keep_logs(self, record: Record, since: dict[str, int]) -> Path:
        kept: Path = self.options.keep / record.name
        kept.mkdir(parents=True, exist_ok=True)
        began = datetime.now(UTC) - timedelta(seconds=time.monotonic() - record.start)
        (kept / "began").write_text(f"{began.isoformat()}\n")
        for cell, size in since.items():
            (kept / f"{cell}.log").write_bytes(self.cluster.log(cell).read_bytes()[size:])
        for story in self.cluster.folder.glob("*.story"):
            shutil.move(story, kept / story.name)
        return kept


def main() -> None:
    options = parse_options()
    enter_own_network()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = Path(tempfile.mkdtemp(prefix="promises-"))
    print(f"seed {options.seed}: {options.copies} copies, a horizon of {options.horizon:.0f} s")
    run = Run(options, folder)
    try:
        asyncio.run(run.rounds())
    finally:
        for process in multiprocessing.active_children():
            process.kill()
        shutil.rmtree(folder, ignore_errors=True)
    print(table(run.checked, run.counts))
    print("totals:", ", ".join(f"{count} {name}" for name, count in run.totals.items()))
    failing = sum(n for (_, excuse), n in run.counts.items() if not excuse)
    crowded = sum(n for (_, excuse), n in run.counts.items() if excuse in CROWDING)
    print(f"{failing} violations with no excuse, and {crowded} with no CPU to spare")
    sys.exit(bool(failing or crowded))


if __name__ == "__main__":
    main()
