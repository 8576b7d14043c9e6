"""Many cells write the same keys while cells fail and slots move."""

import asyncio
import contextlib
import signal
from collections import Counter
from typing import Any

from cluster import mesh
from drawn import Drawn, whole_reads
from layout import CELLS, CORES, TAGS
from resp import BROKEN, Connection, Error, ask
from sessions import unique
from settling import tidy
from trial import Trial, served
from trials_apart import CORE, level, own_cluster, start_all

MIXES = ("isolate,partition,move,hold,latency", "kill,flap,courier,retire,slow,move", "two-losses,isolate,move")
SIZES = {  # the command that counts, and how many items a whole read has for each
    "hash": ("HLEN", 2),
    "set": ("SCARD", 1),
    "zset": ("ZCARD", 2),
    "list": ("LLEN", 1),
    "stream": ("XLEN", 1),
}
THRONG, TALLIES = 40, [f"{{east}}tally:{i}" for i in range(20)]


async def compare_replicas(trial: Trial, key: str) -> None:
    reads = whole_reads(key, kind := await served(CORES[0], "TYPE", key))
    due = [await served(CORES[0], *read) for read in reads]
    for read, reply in zip(reads, due, strict=True):
        await trial.everywhere("P3", reply, *read)
    if kind in SIZES:
        await trial.everywhere("P3", len(due[0]) // SIZES[kind][1], SIZES[kind][0], key)


async def scramble(trial: Trial) -> None:
    """Whatever commands of every type are concurrent, all replicas end alike, and count what they have."""
    families = [Drawn(f"{tag}scrambled:{unique()}:", trial.rng) for tag in TAGS * 6]

    async def use(cell: str, connection: Connection) -> None:
        await connection.call("MESH", "READS", trial.rng.choice(("MERGED", "LOCAL")))
        while await trial.rest(0.02):
            await connection.pipeline(trial.rng.choice(families).request())

    for mix in MIXES:
        await trial.under_faults(mix, [(cell, use) for cell in CELLS * 2])
        for key in (keys := [key for family in families for key in family.keys]):
            await compare_replicas(trial, key)
    await tidy(keys)
    trial.cluster.notice_exits()
    trial.equal("P38", "the cells that failed by themselves", trial.cluster.exits, [])


async def throng(trial: Trial) -> None:
    """Forty ships count on one tag while that moves, its homes are killed, and groups of ships freeze or restart."""
    rng, saved, unsure, stop = trial.rng, Counter[str](), Counter[str](), asyncio.Event()

    async def count(cell: str, connection: Connection) -> None:
        seen = Counter[str]()
        while not stop.is_set():
            unsure[key := rng.choice(TALLIES)] += 1
            total, shown = await connection.pipeline([("INCR", key), ("GET", key)], patience=60)
            unsure[key] -= not str(total).startswith("UNCERTAIN")
            saved[key] += (is_saved := not isinstance(total, Error))
            if not isinstance(shown, Error):
                what = f"{key} goes from {seen[key]} to {shown} at {cell}"
                trial.holds("P7", int(shown or 0) >= seen[key] + is_saved, what)
                seen[key] = int(shown or 0)
                trial.holds("P5", seen[key] <= saved[key] + unsure[key], what)
            await asyncio.sleep(rng.uniform(0, 0.2))

    async def use(cell: str) -> None:
        while not stop.is_set():
            await asyncio.sleep(0.1)
            with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(cell)) as connection:
                await count(cell, connection)

    async def trouble(cell: str, is_killed: bool, seconds: float) -> None:
        await cluster.stop(cell) if is_killed else cluster.send(cell, signal.SIGSTOP)
        await asyncio.sleep(seconds)
        await cluster.start(cell) if is_killed else cluster.send(cell, signal.SIGCONT)

    async with own_cluster(trial, cores=6, fields=THRONG) as (cluster, cells):
        await start_all(trial, cluster, cells)
        using, cores = asyncio.gather(*map(use, cells)), cells[:6]
        for _ in range(10):
            place: Any = await mesh(rng.choice(cores), "LOCATE", TALLIES[0]) or {"replicas": cores[:1], "slot": 0}
            homes = [cell for cell in cores if cell in place["replicas"]]
            await ask(
                CORE, "MESH", "MOVE", place["slot"], rng.choice(homes), rng.choice([*{*cores} - {*homes}] or homes)
            )
            some, is_killed = [*rng.sample(cells[6:], 12), *rng.sample(cores, rng.randrange(2))], rng.random() < 0.5
            await asyncio.gather(*(trouble(cell, is_killed, rng.uniform(4, 6)) for cell in some))
            await asyncio.sleep(rng.uniform(0, 2))
        stop.set()
        await using
        await level(trial, cells)
        finals = dict(zip(TALLIES, await served(CORE, "MGET", *TALLIES), strict=True))
        for key, total in finals.items():
            trial.holds("P1", 0 <= int(total) - saved[key] <= unsure[key], f"{key} ends as {total} of {saved[key]}")
        for cell in cells:
            trial.equal("P3", f"the tallies at {cell}", await served(cell, "MGET", *TALLIES), [*finals.values()])
