"""Large keys that cross a thin link, which breaks while they do. A reader may see only states that the writer had."""

import asyncio
import contextlib
import hashlib
import json
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from cluster import mesh
from layout import CELLS, CORES
from resp import Command, Error, ask_all
from trial import Trial, local, served

SHIP, TAG = "ship-2", "{b}"
MEMBERS, RATE = 3000, 60_000
SHORT_LIFE, LONG_LIFE = 3, 3600


def members(count: int = MEMBERS) -> list[str]:
    """They do not compress, so each key takes the link some time."""
    return [os.urandom(10).hex() for _ in range(count)]


def flat(pairs: Iterable[tuple[str | int, str | int]]) -> list[str | int]:
    return [word for pair in pairs for word in pair]


@dataclass
class Change:
    """The reader has the writes `before`. It is dark during those `after`, by when each short life has ended."""

    read: Command
    before: list[Command]
    after: list[Command]
    while_dark: list[Command] = field(default_factory=list)  # before the short lives end
    states: list[str] = field(default_factory=list)


def changes(name: Callable[[str], str]) -> list[Change]:
    old, new = members(), members()

    def of_set(key: str, before: list[Command], after: list[Command], *dark: Command) -> Change:
        return Change(("SMEMBERS", key), before, after, list(dark))

    rows, ranks, document, edges = map(name, ("rows", "ranks", "document", "edges"))
    renamed, spare, shrunk, refilled, reset = map(name, ("renamed", "spare", "shrunk", "refilled", "reset"))
    return [
        Change(
            ("HGETALL", rows),
            [("HSET", rows, *flat((m, 0) for m in old))],
            [("HSET", rows, *flat((m, 1) for m in old)), ("HSET", rows, "0 done", 1), ("HDEL", rows, *old[::2])],
        ),
        Change(("ZRANGE", ranks, 0, -1), [], [("ZADD", ranks, *flat(enumerate(new))), ("ZPOPMIN", ranks, 1000)]),
        Change(
            ("JSON.GET", document),
            [("JSON.SET", document, "$", "{}")],
            [("JSON.MERGE", document, "$", json.dumps(dict.fromkeys(part, 1))) for part in (old[:1000], new[:1000])],
        ),
        Change(("EDGE.IN", edges, "hub"), [], [("EDGE.ADD", edges, member, "hub", 1) for member in new[:200]]),
        of_set(
            renamed,
            [("SADD", renamed, *old), ("EXPIRE", renamed, LONG_LIFE)],
            [("SADD", spare, *old, *new[:500]), ("RENAME", spare, renamed)],
        ),
        of_set(shrunk, [("SADD", shrunk, *old), ("EXPIRE", shrunk, SHORT_LIFE)], [], ("SPOP", shrunk, MEMBERS)),
        of_set(
            refilled,
            [("SADD", refilled, "0", "8", "z"), ("EXPIRE", refilled, SHORT_LIFE)],
            [("SADD", refilled, *new)],
            ("DEL", refilled),
        ),
        of_set(reset, [("SADD", reset, *old), ("EXPIRE", reset, SHORT_LIFE)], [], ("SET", reset, 1), ("DEL", reset)),
    ]


def state_of(reply: Any) -> str:
    digest = hashlib.sha256(str(reply).encode()).hexdigest()[:8]
    return f"{len(reply or '')} long ({digest})"


async def run_at(cell: str, change: Change, commands: list[Command]) -> None:
    """Notes the state after each command."""
    for command in commands:
        change.states.append(state_of((await ask_all(cell, [command, ("MESH", "READS", "LOCAL"), change.read]))[-1]))


@contextlib.asynccontextmanager
async def watched(trial: Trial, each: list[Change], cells: Iterable[str]) -> AsyncIterator[None]:
    async def watch(cell: str) -> None:
        torn: set[str | int] = set()
        while True:
            for change in each:
                if not isinstance(reply := await local(cell, *change.read), Error) and change.read[1] not in torn:
                    is_whole = state_of(reply) in change.states
                    torn |= set() if is_whole else {change.read[1]}
                    what = (
                        f"{cell} shows {change.read[1]} as {state_of(reply)}, and its writer had {change.states[-6:]}"
                    )
                    trial.holds("P59", is_whole, what)
                await asyncio.sleep(0.02)

    watchers = [asyncio.create_task(watch(cell)) for cell in cells]
    yield
    for watcher in watchers:
        watcher.cancel()
    for outcome in await asyncio.gather(*watchers, return_exceptions=True):
        assert isinstance(outcome, asyncio.CancelledError), outcome


async def cross(trial: Trial, is_upload: bool, mishaps: Callable[[list[str]], Awaitable[None]]) -> list[Change]:
    """`mishaps` runs while the changes cross, and is given the homes."""
    prefix = f"{TAG}whole:{time.monotonic():.0f}:"
    each = changes(lambda name: prefix + name)
    homes = [cell for cell in (await mesh(CORES[0], "LOCATE", prefix))["replicas"] if cell in CORES]
    writer, readers = (SHIP, homes[:2]) if is_upload else (homes[0], [SHIP])
    for change in each:
        change.states.append(state_of(await served(writer, *change.read)))
        await run_at(writer, change, [command for command in change.before if command[0] != "EXPIRE"])
    await trial.level()
    await ask_all(writer, [command for change in each for command in change.before if command[0] == "EXPIRE"])
    await asyncio.sleep(1.5)
    with trial.faults.capped("slow", SHIP, RATE, 0.02):
        with trial.dark(SHIP):
            for change in each:
                await run_at(writer, change, change.while_dark)
            await asyncio.sleep(SHORT_LIFE)
            for change in each:
                change.states = [state_of(await local(readers[0], *change.read)), *change.states[-1:]]
                await run_at(writer, change, change.after)
        async with watched(trial, each, readers):
            await mishaps(homes)
            await trial.level()
    return each


async def whole(trial: Trial) -> None:
    """The link drops, both ends are killed, and the slot moves."""
    faults = trial.faults

    async def mishaps(homes: list[str]) -> None:
        async def move() -> None:
            slot = (await mesh(homes[-1], "LOCATE", TAG))["slot"]
            await faults.change_map("MOVE", str(slot), homes[0], min(set(CORES) - set(homes)))

        async def cut() -> None:
            with trial.dark(SHIP):
                await asyncio.sleep(1)

        kills = [partial(faults.kill, cell=cell) for cell in (SHIP, trial.rng.choice(homes))]
        steps: list[Callable[[], Awaitable[None]]] = [cut, move, *kills]
        for step in trial.rng.sample(steps, len(steps)):
            await asyncio.sleep(trial.rng.uniform(1, 2.5))
            await step()

    for is_upload in (False, True):
        each = await cross(trial, is_upload, mishaps)
        for change in each:
            got = {cell: state_of(await served(cell, *change.read)) for cell in CELLS}
            trial.equal("P3", f"{change.read[1]} ends", got, dict.fromkeys(CELLS, change.states[-1]))
        await ask_all(SHIP, [("DEL", change.read[1]) for change in each])


async def whole_or_lost(trial: Trial) -> None:
    """The sender's disk is lost while its keys cross."""

    async def mishaps(_: list[str]) -> None:
        await asyncio.sleep(trial.rng.uniform(2, 4))
        await trial.cluster.stop(SHIP)
        trial.cluster.wipe(SHIP)
        await trial.cluster.start(SHIP)

    each = await cross(trial, True, mishaps)
    for change in each:
        got = {state_of(await served(cell, *change.read)) for cell in CELLS}
        is_whole = len(got) == 1 and got <= set(change.states)
        trial.holds("P59", is_whole, f"{change.read[1]} ends as {got}, and its writer had {change.states[-6:]}")
    await ask_all(SHIP, [("DEL", change.read[1]) for change in each])
