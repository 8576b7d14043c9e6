"""A large range moves from home to home while clients use it, a ship is dark, and the homes are killed and frozen."""

import asyncio
import contextlib
import json
import signal
from collections import Counter

from cluster import Cluster, mesh
from faults import are_caught_up
from resp import BROKEN, Command, Connection, Error, ask
from trial import Trial, eventually, served
from trials_apart import CORE, FIELD, level, own_cluster, start_all
from trials_returns import create, name, send, text

DOCUMENTS, MOVES = 40_000, 5


class Moving:
    def __init__(self, trial: Trial, cluster: Cluster, cores: list[str]) -> None:
        self.trial, self.rng, self.cluster, self.cores = trial, trial.rng, cluster, cores
        self.saved, self.unsure, self.deleted = Counter[int](), Counter[int](), set[int]()
        self.deleting, self.is_over = set[int](), False

    async def use(self, cell: str, mine: range) -> None:
        """Only it increments those documents."""
        while not self.is_over:
            await asyncio.sleep(0.05)
            with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(cell)) as connection:
                seen = Counter[int]()
                while not self.is_over:
                    own = self.rng.choice(mine[: self.rng.choice((20, len(mine)))])
                    self.unsure[own] += 1
                    reply = await connection.call("JSON.NUMINCRBY", name(own), "$.n", 1)
                    self.unsure[own] -= not reply.startswith("UNCERTAIN")
                    self.trial.holds("P20", not reply.startswith("ERR"), f"{name(own)} at {cell}: {reply}")
                    if not isinstance(reply, Error):
                        self.saved[own] += 1
                        (value,) = json.loads(reply)
                        is_due = seen[own] < value <= self.saved[own] + self.unsure[own]
                        self.trial.holds("P7", is_due, f"{name(own)} goes from {seen[own]} to {value} at {cell}")
                        seen[own] = value
                    await asyncio.sleep(0.004)

    async def move(self, is_troubled: bool) -> None:
        place = await mesh(CORE, "LOCATE", name(0))
        homes = [cell for cell in self.cores if cell in place["replicas"]]
        old, new = self.rng.choice(homes), self.rng.choice([cell for cell in self.cores if cell not in homes])

        async def is_begun() -> bool:
            await ask(CORE, "MESH", "MOVE", place["slot"], old, new, patience=10)
            return any(new in slot["homes"] + slot["joining"] for slot in await its_slot())

        async def its_slot() -> list[dict[str, list[str]]]:
            return [slot for slot in await mesh(CORE, "SLOTS") or [] if slot["id"] == place["slot"]]

        async def has_ended() -> bool:
            return any(not slot["moving"] for slot in await its_slot())

        self.trial.holds("P39", await eventually(is_begun), f"no move from {old} to {new} begins")
        for cell in self.rng.choices([*homes, new], k=4 * is_troubled):
            await asyncio.sleep(self.rng.uniform(0.02, 0.5))
            await self.trouble(cell)
        self.trial.holds("P39", await eventually(has_ended), f"the move from {old} to {new} does not end")
        self.trial.holds("P39", await eventually(lambda: are_caught_up(self.cores)), "not caught up after 60 s")

    async def trouble(self, cell: str) -> None:
        if self.rng.random() < 0.3:
            self.cluster.send(cell, signal.SIGSTOP)
            await asyncio.sleep(self.rng.uniform(0.5, 5))
            self.cluster.send(cell, signal.SIGCONT)
        else:
            await self.cluster.stop(cell)
            await self.cluster.start(cell)

    async def delete(self, numbers: range) -> None:
        replies = await send(CORE, [("DEL", name(number)) for number in numbers])
        self.trial.equal("P22", "the replies to deletions", set(replies), {1})
        self.deleted.update(number for number, reply in zip(numbers, replies, strict=True) if reply == 1)
        self.deleting.update(
            n for n, reply in zip(numbers, replies, strict=True) if reply == 1 or str(reply).startswith("UNCERTAIN")
        )


async def bulk_move(trial: Trial) -> None:
    """Odd documents are incremented, and some even ones deleted between moves. A former home must not revive those."""
    async with own_cluster(trial, cores=3, head="copies = 2") as (cluster, cells):
        moving = Moving(trial, cluster, cores := cells[:3])
        await start_all(trial, cluster, cells)
        await served(CORE, "MESH", "BALANCE", "OFF")
        tokens: list[Command] = [("MESH", "ONCE", f"token {i}", "INCR", "{east}tally") for i in range(100)]
        await send(CORE, [*map(create, range(DOCUMENTS)), ("SET", "{east}ends", 1, "EXAT", 4_000_000_000)])
        first_replies = await send(CORE, tokens)
        await level(trial, cells)
        await cluster.stop(FIELD)
        using = asyncio.gather(*(moving.use(cores[i % 3], range(2 * i + 1, DOCUMENTS, 12)) for i in range(6)))
        for turn in range(MOVES):
            await moving.move(is_troubled=turn > 0)
            await moving.delete(range(2 * turn, DOCUMENTS, 100))
        moving.is_over = True
        await using
        await level(trial, cores)
        wiped = trial.rng.choice([c for c in (await mesh(CORE, "LOCATE", name(0)))["replicas"] if c in cores[1:]])
        await cluster.stop(wiped)
        cluster.wipe(wiped)
        await asyncio.gather(cluster.start(wiped), cluster.start(FIELD))
        await asyncio.sleep(trial.rng.uniform(0.5, 3))
        await moving.trouble(wiped)
        await level(trial, cells)
        trial.equal("P14", "the replies to old tokens", await send(CORE, tokens), first_replies)
        for cell in cells:
            for number, reply in enumerate(await send(cell, [("JSON.GET", name(n)) for n in range(DOCUMENTS)])):
                document = json.loads(str(reply)) if reply and not isinstance(reply, Error) else {}
                is_right = document.get("text") == text(number, 0)
                is_right = is_right and 0 <= document["n"] - moving.saved[number] <= moving.unsure[number]
                is_right = number in moving.deleting if reply is None else is_right and number not in moving.deleted
                trial.holds("P1", is_right, f"{name(number)} ends as {reply!s:.80} at {cell}")
            trial.equal("P35", f"a deadline at {cell}", await served(cell, "EXPIRETIME", "{east}ends"), 4_000_000_000)
            trial.equal("P25", f"DBSIZE at {cell}", await served(cell, "DBSIZE"), DOCUMENTS + 2 - len(moving.deleted))
