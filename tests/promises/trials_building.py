"""Every depot queries indexes while they are built, and while clients write to the keys that match."""

import asyncio
import contextlib

from layout import CORES
from resp import Command, Connection, Error, ask, ask_all
from sessions import unique
from trial import Trial

KEYS, MATCHES, BATCH = 60_000, 100, 1000
BUILDS, SECONDS_EACH = 3, 6
STORED_AFTER = 11  # seconds, so that a build finds the keys on disk


class Shipments:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.prefix = trial, f"shipment{unique()}:"
        self.keys = [f"{self.prefix}{i}" for i in range(KEYS)]
        self.delayed = set(self.keys[:MATCHES])

    async def write(self, commands: list[Command]) -> None:
        for i in range(0, len(commands), BATCH):
            replies = await ask_all(CORES[0], commands[i : i + BATCH])
            self.trial.equal(
                "P22", f"errors of {commands[i][0]}", {it for it in replies if isinstance(it, Error)}, set()
            )

    async def touch(self) -> None:
        """No index has this field, so no answer may change."""
        while await self.trial.rest(0.05):
            await self.write([("HINCRBY", key, "views", 1) for key in self.delayed])

    async def query(self, cell: str, index: str) -> None:
        """`NOTREADY` is a true answer during a build, so this goes on until there have been others too."""
        trial, began, answers = self.trial, self.trial.age(), 0
        listing = ("FT.SEARCH", index, "@status:{delayed}", "NOCONTENT", "LIMIT", 0, 10_000)
        summing = ("FT.AGGREGATE", index, "*", "GROUPBY", 0, "REDUCE", "SUM", 1, "@kg", "AS", "kg", "TIMEOUT", 15_000)

        def is_answer(reply: object) -> bool:
            return not str(reply).startswith("NOTREADY") and trial.is_served(reply, f"a query of {index} at {cell}")

        with contextlib.closing(await Connection.open(cell)) as connection:
            while index not in await connection.call("FT._LIST") and trial.age() < began + SECONDS_EACH:
                await asyncio.sleep(0.005)
            while trial.age() < began + (SECONDS_EACH if answers else 60):
                where = f"at {cell}, {trial.age() - began:.2f} s after FT.CREATE"
                if is_answer(reply := await connection.call(*listing)):
                    got = (reply[0], len(reply) - 1, self.delayed ^ set(reply[1:]))
                    trial.equal(
                        "P72", f"the total, the rows and the wrong keys {where}", got, (MATCHES, MATCHES, set())
                    )
                    answers += 1
                if is_answer(reply := await connection.call(*summing)):
                    trial.equal("P72", f"a sum {where}", reply[1:], [["kg", str(KEYS)]])
                await asyncio.sleep(0.01)
        trial.holds("P72", answers, f"{index} gave no answer at {cell} in 60 s")


async def building(trial: Trial) -> None:
    it = Shipments(trial)
    await it.write(
        [
            (
                "HSET",
                key,
                "status",
                "delayed" if key in it.delayed else "fine",
                "kg",
                1,
                "note",
                trial.rng.randbytes(100).hex(),
            )
            for key in it.keys
        ]
    )
    await trial.level()
    trial.is_loading = True
    touching = asyncio.create_task(it.touch())
    await asyncio.sleep(STORED_AFTER)
    for _ in range(BUILDS):
        index, schema = f"index{unique()}", ("SCHEMA", "status", "TAG", "kg", "NUMERIC")
        reply = await ask(CORES[1], "FT.CREATE", index, "ON", "HASH", "PREFIX", 1, it.prefix, *schema, patience=20)
        trial.equal("P72", "FT.CREATE", reply, "OK")
        await asyncio.gather(*(it.query(cell, index) for cell in CORES))
        await ask(CORES[1], "FT.DROPINDEX", index, patience=20)
    trial.is_loading = False
    await touching
    await it.write([("DEL", key) for key in it.keys])
