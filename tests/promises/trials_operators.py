"""Trials of what keeps an operator's or a library's mistake from costing data."""

import asyncio
import json
import subprocess
from pathlib import Path
from typing import Any

import keys
from layout import host
from record import Marks
from resp import Command, Error, ask, ask_all
from trial import Trial, eventually, local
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


async def undelete(trial: Trial) -> None:
    """After a backup some keys are deleted, some written, and some deleted while a dark ship writes to them."""
    kinds = sorted(set(keys.KINDS) - {"pair"})
    gone, written, untouched, dark = ([f"{{east}}:{kind}:{i}:0" for kind in kinds] for i in range(4))
    names = gone + written + untouched + dark
    large = [f"member {i}" for i in range(25_000)]

    async def add(cell: str, some: list[str], mark: int) -> None:
        await ask_all(cell, [command for key in some for command in keys.add(key, mark)])

    async def run(*words: str | Path) -> bool:
        command = [cluster.program, "undelete", "--backup", backup, *words, "--host", host(CORE)]
        done = await asyncio.to_thread(subprocess.run, command, capture_output=True, timeout=120)
        return done.returncode == 0

    async def marks_at(cell: str) -> dict[str, Marks]:
        return {key: keys.decode(key, await local(cell, *keys.read(key))) for key in names}

    async with own_cluster(trial, cores=2) as (cluster, cells):
        await start_all(trial, cluster, cells)
        await add(FIELD, names, 1)
        await ask_all(CORE, [("SADD", "{east}large", *large), ("EXPIRE", "{east}large", 3600)])
        await level(trial, cells)
        trial.holds("P62", await cluster.tool(FIELD, "backup", "--to", backup := cluster.folder / "b"), "no backup")
        await asyncio.gather(*map(cluster.stop, cells[:2]))
        await add(FIELD, dark, 2)
        await cluster.stop(FIELD)
        await start_all(trial, cluster, cells[:2])
        await add(CORE, written, 2)
        await ask(CORE, "DEL", *gone, *dark, "{east}large")
        before = await marks_at(CORE)
        trial.holds("P62", not await run("--match", "*"), "a backup of one tag passes for one of all keys")
        trial.holds("P62", await run("--match", "{east}*", "--dry-run"), "a dry run fails")
        trial.holds("P62", not await run("--match", "{east}*"), "it writes unasked beside a dark holder")
        trial.equal("P62", "after a refusal and a dry run", await marks_at(CORE), before)
        for _ in range(2):
            trial.holds("P62", await run("--match", "{east}*", "--force"), "undelete fails")
        await start_all(trial, cluster, [FIELD])
        await level(trial, cells)
        due: dict[str, Marks] = dict.fromkeys(gone + untouched, (1,))
        due |= {key: (2,) if keys.kind_of(key) == "string" else (1, 2) for key in written + dark}
        for cell in cells:
            for key, marks in (await marks_at(cell)).items():
                trial.equal("P62", f"{key} at {cell}", marks, due[key])
            size, life = await ask_all(cell, [("SCARD", "{east}large"), ("TTL", "{east}large")])
            trial.holds("P62", size == len(large) and 3000 < life <= 3600, f"{size} members live for {life} s")
