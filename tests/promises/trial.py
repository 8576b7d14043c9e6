"""What the scripted trials share. Each runs with no load but its own, and with keys that no round uses."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from faults import Faults, between
from judge_refusals import AFTERMATH, BEHIND, DEADLINE, REFUSALS
from layout import CELLS
from resp import BROKEN, Command, Connection, Error, ask, ask_all
from settling import admit_all, why_not_level
from timeline import GRACE
from verdicts import Verdicts

Client = Callable[[str, Connection], Awaitable[None]]


class Trial:
    def __init__(self, faults: Faults, rng: random.Random) -> None:
        self.faults, self.cluster, self.rng, self.out = faults, faults.cluster, rng, Verdicts()
        self.is_loading = False

    def holds(self, promise: str, is_true: object, otherwise: str) -> None:
        self.out.checked[promise] += 1
        if not is_true:
            self.out.broken(promise, "", otherwise)

    def equal(self, promise: str, what: str, got: object, due: object) -> None:
        self.holds(promise, got == due, f"{what}: got {got}, and {due} was due")

    def dark(self, *cells: str) -> contextlib.AbstractContextManager[None]:
        """Cuts each of them off from all others."""
        return self.faults.severed("isolate", cells, between(cells), "reset") if cells else contextlib.nullcontext()

    async def level(self) -> None:
        deadline = time.monotonic() + 60
        while (reason := await why_not_level()) and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
        self.holds("P39", not reason, f"not level after 60 s: {reason}")

    async def under_faults(self, mix: str, clients: Iterable[tuple[str, Client]], seconds: float = 12) -> None:
        """Runs each client at its cell, on one connection after another, through those faults. Ends when level."""

        async def run(cell: str, client: Client) -> None:
            while await self.rest(0.1):
                with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(cell)) as connection:
                    await client(cell, connection)

        self.is_loading, self.faults.record.mix = True, mix.split(",")
        running = asyncio.gather(*(run(*each) for each in clients))
        await self.faults.run(self.faults.record, seconds)
        await asyncio.sleep(2)
        self.is_loading = False
        await running
        self.faults.layers = []
        self.faults.push_layers()
        await admit_all()
        await self.level()

    async def rest(self, mean_seconds: float) -> bool:
        """False once the clients are to end."""
        await asyncio.sleep(self.rng.uniform(0, 2 * mean_seconds))
        return self.is_loading

    def age(self) -> float:
        return time.monotonic() - self.faults.record.start

    def had_a_fault(self, since: float) -> bool:
        record = self.faults.record
        return any(not fault.is_routine and fault.end > record.start + since for fault in record.faults)

    def is_served(self, reply: object, what: str) -> bool:
        """An error must be a refusal. It needs a fault during its request, or just before it."""
        if isinstance(reply, Error):
            what = f"{self.age():.1f} s in, {what} gets {reply}"
            self.holds("P19", reply.startswith((*REFUSALS, "ERR the query has passed its time limit")), what)
            lasts = AFTERMATH if reply.startswith("BEHIND a backlog") else GRACE
            self.holds("P22", self.had_a_fault(since=self.age() - DEADLINE - lasts), what)
        return not isinstance(reply, Error)

    async def everywhere(self, promise: str, due: object, *command: str | int) -> None:
        """A cell is level before it has dialled the homes that it only forwards to, so a cut gets its `GRACE`."""
        linked_by = max((f.end for f in self.faults.record.faults if f.end < math.inf), default=0) + GRACE
        for cell in CELLS:
            while str(reply := await local(cell, *command)).startswith("NOREPLICA") and time.monotonic() < linked_by:
                await asyncio.sleep(0.1)
            self.equal(promise, f"{' '.join(map(str, command))} at {cell}", reply, due)


async def eventually(is_true: Callable[[], Awaitable[object]]) -> bool:
    """Whether it comes true within 60 s."""
    deadline = time.monotonic() + 60
    while not await is_true():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.2)
    return True


async def local(cell: str, *command: str | int) -> Any:
    return (await ask_all(cell, [("MESH", "READS", "LOCAL"), command]))[1]


async def transactions(cell: str, each: Iterable[list[Command]]) -> list[Any]:
    """Runs each list of commands in a `MULTI`, and gives the replies of `EXEC`."""
    commands: list[Command] = [("MESH", "READS", "LOCAL")]
    ends = []
    for transaction in each:
        commands += [("MULTI",), *transaction, ("EXEC",)]
        ends.append(len(commands) - 1)
    replies = await ask_all(cell, commands)
    return [replies[end] for end in ends]


async def served(cell: str, *command: str | int) -> Any:
    """Asks until the reply is no refusal, as after a start."""
    deadline = time.monotonic() + 30
    while str(reply := await ask(cell, *command)).startswith((*BEHIND, "NOTREADY", "NOREPLICA", "CLOSED")):
        if time.monotonic() > deadline:
            break
        await asyncio.sleep(0.1)
    return reply
