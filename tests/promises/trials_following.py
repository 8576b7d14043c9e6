"""Consumers of changes follow a tag from every cell, while its homes are stranded and killed and its slots move.

Each key is written for a few seconds and then left, so no later write covers up a change that a consumer missed.
"""

import asyncio
import contextlib
import json
import time

from cluster import mesh
from faults import between
from layout import CELLS, CORES, SHIPS
from resp import BROKEN, Command, Connection, Error, ask_all
from sessions import unique
from trial import Trial, eventually, served

MIXES = (("{b}", "strand,partition,courier,split"), ("{y}", "strand,kill,isolate,move,split"))
COUNTS, REMOVALS = (20, 1000), 4000


class Mirror:
    def __init__(self, trial: Trial, cell: str, prefix: str, count: int) -> None:
        self.trial, self.cell, self.prefix, self.cursor = trial, cell, prefix, "0"
        self.copy: dict[str, str | None] = {}
        self.count, self.rescans = count, 0

    async def turn_page(self, connection: Connection) -> bool:
        """True if nothing more follows. It keeps the reads of a page that it gives up, as a careless consumer would."""
        options = ("MATCH", self.prefix + "*", "COUNT", self.count, "BLOCK", 100)
        reply = await connection.call("MESH", "CHANGES", self.cursor, *options)
        if isinstance(reply, Error):
            return False
        page = json.loads(reply)
        self.rescans += bool(page["rescan"])
        names = page["keys"] + (list(self.copy) if page["rescan"] else [])
        values = dict(zip(names, await connection.pipeline([("GET", key) for key in names]), strict=True))
        self.copy |= {key: value for key, value in values.items() if not isinstance(value, Error)}
        if any(isinstance(value, Error) for value in values.values()):
            return False
        self.cursor = page["cursor"]
        return not page["more"] and not page["unreached"]

    async def follow(self, _: str, connection: Connection) -> None:
        while await self.trial.rest(0.05):
            await self.turn_page(connection)

    async def catch_up(self, rests_after_a_rescan: bool = False) -> bool:
        with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(self.cell)) as connection:
            async with asyncio.timeout(8):
                while not (await self.turn_page(connection) or (rests_after_a_rescan and self.rescans)):
                    await asyncio.sleep(0.005)
            return True
        return False

    async def judge(self, store: dict[str, str]) -> None:
        def differences() -> list[tuple[str, str | None, str | None]]:
            every = ((key, self.copy.get(key), store.get(key)) for key in sorted({*store, *self.copy}))
            return [each for each in every if each[1] != each[2]]

        async def has_ended() -> bool:
            return await self.catch_up() and not differences()

        self.trial.out.checked["P32"] += len(store)
        is_equal, wrong = await eventually(has_ended), differences()
        self.trial.holds(
            "P32",
            is_equal,
            f"a consumer at {self.cell} has {len(wrong)} keys wrong: {[each[1:] for each in wrong[:3]]}",
        )


async def follow_through(trial: Trial, tag: str, mix: str) -> None:
    prefix = f"{tag}followed:{unique()}:"

    async def write(_: str, connection: Connection) -> None:
        while await trial.rest(0.04):
            key = f"{prefix}{int(time.monotonic() * 20) - int(trial.rng.expovariate(1 / 30))}"
            commands: list[Command] = [("SET", key, trial.rng.randrange(10**6)), ("INCR", key), ("DEL", key)]
            await connection.call(*trial.rng.choice(commands))

    mirrors = [Mirror(trial, cell, prefix, count) for cell in CELLS for count in COUNTS]
    with trial.faults.aimed_at(tag):
        await trial.under_faults(mix, [*((m.cell, m.follow) for m in mirrors), *((c, write) for c in CELLS)], 20)
    await judge_all(mirrors, prefix)


async def judge_all(mirrors: list[Mirror], prefix: str) -> None:
    names = await served(CORES[0], "KEYS", prefix + "*")
    store = dict(zip(names, await ask_all(CORES[0], [("GET", key) for key in names]), strict=True))
    await asyncio.gather(*(mirror.judge(store) for mirror in mirrors))
    await ask_all(CORES[0], [("DEL", key) for key in names])


async def following(trial: Trial) -> None:
    for tag, mix in MIXES:
        await follow_through(trial, tag, mix)


async def rescan_beside(trial: Trial, prefix: str, names: list[str], junk: list[str], home: str, other: str) -> None:
    mirrors = [Mirror(trial, cell, prefix, count) for cell in SHIPS for count in COUNTS]

    async def write_and_follow(cell: str, commands: list[Command]) -> None:
        await ask_all(cell, [("MESH", "READS", "LOCAL"), *commands])
        await asyncio.gather(*(mirror.catch_up(rests_after_a_rescan=True) for mirror in mirrors))

    await write_and_follow(home, [("SET", key, "old") for key in names])
    await trial.level()
    with trial.faults.severed("cut", CORES, between([home], CORES), "reset"):
        await write_and_follow(home, [("SET", key, "new") for key in names])
        await ask_all(other, [("SET", key, 1) for key in junk])
        await asyncio.sleep(1)
        await ask_all(other, [("DEL", key) for key in junk])
        await asyncio.sleep(5)
        with trial.dark(home):
            await write_and_follow(other, [("SET", key, 1) for key in junk[:100]])
    await trial.level()
    trial.holds("P32", any(mirror.rescans for mirror in mirrors), "no consumer had to rescan")
    await judge_all(mirrors, prefix)


async def rescans(trial: Trial) -> None:
    """Ships read what only a stranded home has. It goes dark, and removals in the tag's other slot force a rescan.

    The consumers then rest until that home is back."""
    prefix = f"{{y}}followed:{unique()}:"
    names = [f"{prefix}{number}:{trial.rng.randbytes(200).hex()}" for number in range(REMOVALS)]
    places = dict(
        zip(names, map(json.loads, await ask_all(CORES[0], [("MESH", "LOCATE", k) for k in names])), strict=True)
    )
    names.sort(key=lambda key: places[key]["position"])
    await trial.faults.change_map("SPLIT", str(places[names[-50]]["slot"]), places[names[-50]]["position"])
    await trial.level()
    homes = (await mesh(CORES[0], "LOCATE", names[-1]))["replicas"]
    for home, other in zip(homes, [*homes[1:], homes[0]], strict=True):
        await rescan_beside(trial, prefix, names[-40:], names[:-60], home, other)
