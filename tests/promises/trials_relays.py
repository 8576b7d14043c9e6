"""A field cell is the only one in reach that has other cells' writes. They must still merge."""

import asyncio
import subprocess

from cluster import Cluster
from resp import Command, ask, ask_all
from trial import Trial, eventually, local, served
from trials_apart import CORE, FIELD, level, own_cluster, start_all

AUTHOR = "field-2"
READS: list[Command] = [("GET", "{east}count"), ("SCARD", "{east}crew"), ("HLEN", "{east}large")]


async def write(cell: str, name: str) -> None:
    large = [word for i in range(3000) for word in (f"{name} {i}", "v")]
    crew: list[Command] = [("SADD", "{east}crew", f"{name} {i}") for i in range(20)]
    await served(cell, "INCR", "{east}count")
    await ask_all(cell, [*crew, ("SREM", "{east}crew", f"{name} 0"), ("HSET", "{east}large", *large)])


async def shown(cell: str) -> list[object]:
    return [await local(cell, *read) for read in READS]


def renew(cluster: Cluster, cell: str) -> None:
    command = [cluster.program, "renew", cell, "--out", str(cluster.folder / "cells")]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


async def relays(trial: Trial) -> None:
    async def passes(what: str, source: str, *targets: str) -> None:
        await served(source, *READS[0])
        due = await shown(source)

        async def has_come() -> bool:
            return all([await shown(cell) == due for cell in targets])

        trial.holds("P65", await eventually(has_come), f"{what}: {[await shown(c) for c in targets]}, not {due}")

    async def die_in_mid_stream(author: str) -> None:
        """It is killed as soon as its neighbour shows some of a stream of writes."""
        before = await local(FIELD, *READS[0])
        stream = asyncio.create_task(ask_all(author, [("INCR", "{east}count")] * 20_000))
        while await local(FIELD, *READS[0]) == before and not stream.done():
            await asyncio.sleep(0.001)
        await cluster.stop(author)
        await stream
        await asyncio.sleep(0.5)
        await cluster.stop(FIELD)
        await cluster.start(FIELD)

    async with own_cluster(trial, cores=2, fields=2, tail=f'neighbors = ["{FIELD}"]') as (cluster, cells):
        cores, backup = cells[:2], cluster.folder / "backup"
        await start_all(trial, cluster, cells)
        trial.holds("P46", await cluster.tool(CORE, "backup", "--to", backup), "a backup fails")
        for way in ("link", "renewed link", "courier"):
            await asyncio.gather(*map(cluster.stop, cores))
            await write(AUTHOR, way)
            await passes(f"to a neighbour, before a {way}", AUTHOR, FIELD)
            if way == "renewed link":
                await cluster.stop(AUTHOR)
                renew(cluster, AUTHOR)
                await cluster.start(AUTHOR)
                await write(AUTHOR, "new key")
                await passes("to a neighbour, with a new key", AUTHOR, FIELD)
            await die_in_mid_stream(AUTHOR)
            if way == "courier":
                await served(FIELD, *READS[0])
                due, file = await shown(FIELD), cluster.folder / "courier"
                trial.holds("P47", await cluster.tool(FIELD, "courier", "pack", file), "pack fails")
                await cluster.stop(FIELD)
                await asyncio.gather(*map(cluster.start, cores))
                await served(CORE, *READS[0])
                trial.holds("P47", await cluster.tool(CORE, "courier", "unpack", file), "unpack fails")
                trial.equal("P65", "a neighbour's writes by courier", await shown(CORE), due)
                await cluster.start(FIELD)
            else:
                await asyncio.gather(*map(cluster.start, cores))
                await passes(f"a dead neighbour's writes by {way}", FIELD, *cores)
            await cluster.start(AUTHOR)
            await level(trial, cells)
        await write(AUTHOR, "through the core")
        await write(cores[1], "the core's own")
        await level(trial, cells)
        await cluster.stop(AUTHOR)
        await cluster.stop(cores[1])
        await die_in_mid_stream(CORE)
        cluster.wipe(CORE)
        trial.holds("P46", await cluster.tool(CORE, "restore", "--from", backup), "a restore fails")
        await cluster.start(CORE)
        await passes("to a restored home", FIELD, CORE)
        await asyncio.gather(cluster.start(cores[1]), cluster.start(AUTHOR))
        await level(trial, cells)
        await passes("in the end", FIELD, *cells)
        trial.equal("P65", "the members", await ask(CORE, "SCARD", "{east}crew"), 6 * 19)
