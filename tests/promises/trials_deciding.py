"""Cells race for locks, watched values and elements while the map changes, and while leaders restart, die or freeze."""

import asyncio
import math
import time
from functools import partial

from layout import CELLS, CORES, HOLDS, SOMETIMES_HELD, TAGS
from record import Fault
from resp import Command, Connection, ask_all
from sessions import unique
from trial import Trial, served

SCRIPT = "local n = (tonumber(redis.call('GET', KEYS[1])) or 0) + 1; redis.call('SET', KEYS[1], n); return n"
ELEMENTS, WAYS = 10_000, ("lock", "list", "script", "watched")
CUT_AFTER = 3.0  # for a link to count as cut
REDIAL = 3.0  # for it to come up after its fault has ended, and for a lease from before that to end


def are_apart(faults: list[Fault]) -> bool:
    """Whether these together leave two running depots with no path between them, or stop both homes of a decision."""
    up = set(CORES) - {cell for f in faults if f.effect in ("down", "loss") and not f.is_routine for cell in f.cells}
    cut = {frozenset(pair) for f in faults if f.effect == "cut" for pair in f.pairs}
    reached = set(sorted(up)[:1])
    for _ in CORES:
        reached |= {b for a in reached for b in up if frozenset((a, b)) not in cut}
    return reached != up or len(CORES) - len(up) >= 2


def may_be_apart(faults: list[Fault], since: float, until: float) -> bool:
    """Whether depots were apart at some time in between, and had been for a link's timeout."""
    near = [f for f in faults if f.start < until and since - CUT_AFTER < f.end + REDIAL]
    began = math.inf
    for at in sorted({at for f in near for at in (f.start, f.end + REDIAL) if at < until} | {until}):
        if max(since, began + CUT_AFTER) <= at:
            return True
        began = min(began, at) if are_apart([f for f in near if f.start <= at < f.end + REDIAL]) else math.inf
    return False


class Race:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.name = trial, unique()
        self.won: dict[tuple[str, object], tuple[str, float]] = {}

    async def attempt(self, cell: str, connection: Connection, way: str, key: str) -> object:
        async def call(*command: str | int) -> object:
            reply = await connection.call(*command)
            return reply if self.trial.is_served(reply, f"{command[0]} of {key} at {cell}") else None

        if way == "lock":
            return await call("SET", key, cell, "NX", "EX", 300)
        if way == "list":
            return await call("LPOP", key)
        if way == "script":
            return await call("EVAL", SCRIPT, 1, key)
        replies = await connection.pipeline([("WATCH", key), ("GET", key)])
        if not all(self.trial.is_served(reply, f"a watched read of {key} at {cell}") for reply in replies):
            raise ConnectionError
        value = int(replies[1] or 0) + 1
        await connection.pipeline([("MULTI",), ("SET", key, value)])
        return await call("EXEC") and value

    async def contend(self, tag: str, ways: tuple[str, ...], cell: str, connection: Connection) -> None:
        trial = self.trial
        while await trial.rest(0.03):
            sent = time.monotonic()
            way = ways[(moment := int(sent * 10)) % len(ways)]  # so that all want the same thing at once
            # A counter lasts a second, since one that a merge has set back would give all its values again.
            key = f"{tag}{self.name}:{way}:{ {'lock': moment, 'list': 0}.get(way, int(sent)) }"
            if prize := await self.attempt(cell, connection, way, key):
                trial.out.checked["P73"] += 1
                if first := self.won.get((key, prize)):
                    now = time.monotonic()
                    what = (
                        f"{trial.age():.2f} s in, {cell} wins {prize} of {key}, {now - first[1]:.2f} s after {first[0]}"
                    )
                    trial.out.broken("P73", "X80" * may_be_apart(trial.faults.record.faults, first[1], now), what)
                self.won[key, prize] = (cell, time.monotonic())

    async def run(self, *mixes: str) -> None:
        for tag in TAGS:
            await served(CORES[0], "RPUSH", f"{tag}{self.name}:list:0", *range(ELEMENTS))
        await self.trial.level()
        for mix in mixes:
            clients = [
                (cell, partial(self.contend, tag, ways))
                for tag in TAGS
                for cell in CELLS
                if cell in CORES or tag not in (*HOLDS[cell], SOMETIMES_HELD)
                for ways in (WAYS[:1], WAYS[1:])
            ]
            await self.trial.under_faults(mix, clients)
            await asyncio.sleep(1)
        ways = {key.split(":")[1] for key, _ in self.won}
        self.trial.equal("P73", "the ways in which somebody won", ways, set(WAYS))
        deletions: list[Command] = [("DEL", key) for key in await served(CORES[0], "KEYS", f"*{self.name}:*")]
        await ask_all(CORES[0], deletions)


async def deciding(trial: Trial) -> None:
    await Race(trial).run("split,move,hold,drain", "upgrade")


async def absent_leaders(trial: Trial) -> None:
    """The links have different delays, so a leader that returns is heard by one cell after another."""
    await Race(trial).run("maintenance,latency")


async def failing_leaders(trial: Trial) -> None:
    await Race(trial).run("dead-home", "frozen-home", "kill,blink,move")
