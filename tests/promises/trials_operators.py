"""Trials of what keeps an operator's or a library's mistake from costing data."""

import asyncio
import json
from typing import Any

from resp import Command, Error, ask_all
from trial import Trial, eventually
from trials_apart import CORE, FIELD, PASSWORD, level, own_cluster, start_all

SIGN_IN: Command = ("AUTH", PASSWORD)
FAR_CELL = '[[cell]]\nname = "far"\ntier = "field"\nclient = "192.0.2.70:7379"\nholds = ["{far}"]'  # never started


async def signed_in(cell: str, *command: str | int) -> Any:
    return (await ask_all(cell, [SIGN_IN, command]))[1]


async def flushing(trial: Trial) -> None:
    """One address of the cluster is beyond loopback."""
    names = ("{east}kept", "{west}kept")
    flushes: list[list[Command]] = [
        [("FLUSHALL",)],
        [("flushdb", "async")],
        [("MESH", "ONCE", "token", "FLUSHALL")],
        [("MULTI",), ("FLUSHDB",), ("EXEC",)],
    ]

    async def are_refused(when: str) -> None:
        for cell in cells:
            for commands in flushes:
                reply = (await ask_all(cell, [SIGN_IN, *commands]))[-1]
                is_refused = isinstance(reply[0] if isinstance(reply, list) else reply, Error)
                trial.holds("P61", is_refused, f"{when}, {cell} answers {commands} with {reply}")
            trial.equal("P61", f"{when}, the keys at {cell}", await signed_in(cell, "EXISTS", *names), 2)

    async def switch(word: str, *heard_by: str) -> None:
        async def has_spread() -> bool:
            return all([json.loads(await signed_in(c, "MESH", "STATUS")).get("flush") == word for c in heard_by])

        reply = await signed_in(CORE, "MESH", "FLUSH", word)
        trial.holds("P61", reply == "OK" and await eventually(has_spread), f"MESH FLUSH {word} gets {reply}")

    async def fill() -> None:
        for key in names:
            await signed_in(CORE, "SET", key, 1)
        await level(trial, cells, SIGN_IN)

    async with own_cluster(trial, cores=2, head=f'password = "{PASSWORD}"', tail=FAR_CELL) as (cluster, cells):
        await start_all(trial, cluster, cells, SIGN_IN)
        await fill()
        await are_refused("at first")
        await switch("on", *cells)
        trial.equal("P61", "a flush that is allowed", await signed_in(FIELD, "FLUSHALL"), "OK")
        trial.equal("P61", "the keys after it", await signed_in(FIELD, "EXISTS", *names), 0)
        trial.holds("P61", "flush" in cluster.log(FIELD).read_text(), "the log says nothing of a flush")
        await fill()
        await cluster.stop(FIELD)
        await switch("off", *cells[:2])
        await asyncio.gather(*map(cluster.stop, cells[:2]))
        await cluster.start(FIELD)
        reply = await signed_in(FIELD, "FLUSHALL")
        trial.holds("P61", isinstance(reply, Error), f"a dark ship answers FLUSHALL with {reply}")
        await start_all(trial, cluster, cells[:2], SIGN_IN)
        await level(trial, cells, SIGN_IN)
        await are_refused("after OFF and a restart")
