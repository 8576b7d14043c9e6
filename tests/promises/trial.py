"""What the scripted trials share. Each runs on the cluster with no load, and with keys that no round uses."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from faults import Faults, between
from judge_refusals import BEHIND
from layout import CELLS
from resp import Command, ask, ask_all
from settling import why_not_level
from timeline import GRACE
from verdicts import Verdicts


class Trial:
    def __init__(self, faults: Faults, rng: random.Random) -> None:
        self.faults, self.cluster, self.rng, self.out = faults, faults.cluster, rng, Verdicts()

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
