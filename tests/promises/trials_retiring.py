"""`RETIRE` must refuse a linked cell whose writes stand behind a thin link, whoever made them."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator

from cluster import mesh
from faults import between
from layout import CELLS, CORES
from links import Shape
from resp import Command, Error, ask, ask_all
from sessions import unique
from settling import admit_all, tidy
from trial import Trial


@contextlib.asynccontextmanager
async def unsent_at(trial: Trial, cell: str, author: str, tag: str) -> AsyncIterator[None]:
    """Meanwhile `cell` has writes of `author` that are far from reaching any other."""
    names, others = [f"{tag}unsent:{unique()}" for _ in range(100)], set(CELLS) - {cell, author}
    shapes = {
        pair: Shape("", 0.02, 4e3 if author == cell else 2e4, str(pair[0] == cell)) for pair in between([cell], others)
    }
    shapes |= dict.fromkeys(between({author} - {cell}, others), Shape("reset"))
    with trial.faults.shaped("slow", [cell], shapes):
        await asyncio.sleep(3 * (author != cell))  # until the author has turned to it
        writes: list[Command] = [("SET", key, os.urandom(9000).hex()) for key in names]
        replies = await ask_all(author, [*writes, ("WAIT", copies := int(author != cell), 30_000, "OWN")], patience=40)
        trial.equal("P63", f"the copies of what {author} wrote", replies[-1], copies)
        yield
    await admit_all()
    await trial.level()
    await trial.everywhere("P1", len(names), "EXISTS", *names)
    await tidy(names)


async def is_not_retired(trial: Trial, cell: str, asked: str, when: str) -> None:
    reply = await ask(asked, "MESH", "RETIRE", cell, patience=30)
    trial.holds("P42", isinstance(reply, Error), f"{when}, RETIRE of {cell} with unsent writes gets {reply}")


async def retiring(trial: Trial) -> None:
    ship, faults = "ship-2", trial.faults
    replicas = (await mesh(ship, "LOCATE", "{b}"))["replicas"]
    homes, asked = [cell for cell in CORES if cell in replicas], next(cell for cell in CORES if cell not in replicas)

    async def break_the_link() -> None:
        await asyncio.sleep(2.5)
        with trial.dark(ship):
            await asyncio.sleep(1.5)

    async with unsent_at(trial, ship, ship, "{b}"):
        await asyncio.gather(is_not_retired(trial, ship, asked, "as its link breaks"), break_the_link())
    async with unsent_at(trial, ship, ship, "{b}"):
        pauses = (faults.pause(home, 5) for home in homes[:2])
        await asyncio.gather(is_not_retired(trial, ship, asked, "with two homes frozen"), *pauses)
    async with unsent_at(trial, ship, ship, "{b}"):
        await is_not_retired(trial, ship, asked, "at once")
        status = await mesh(ship, "STATUS")
        trial.holds("P44", status["backlog_bytes"] and not status["caught_up"], f"behind a backlog: {status}")
        await is_not_retired(trial, ship, asked, "asked again")
        trial.equal("P42", "FORCE", await ask(asked, "MESH", "RETIRE", ship, "FORCE", patience=20), "OK")
        trial.equal("P42", "ADMIT", await ask(asked, "MESH", "ADMIT", ship, patience=20), "OK")
    home = next(cell for cell in (await mesh(ship, "LOCATE", "{b}"))["replicas"] if cell in CORES)  # it may have moved
    for relay, author, tag in ((home, ship, "{b}"), ("ship-1", "ship-3", "{a}")):
        async with unsent_at(trial, relay, author, tag):
            await trial.cluster.stop(author)
            await is_not_retired(trial, relay, asked, "with their author gone")
            await trial.cluster.start(author)
