"""Whether the reply to an increment counts all that its cell had answered before, on any connection.

By docs/clients.md, the one exception is a forwarded write that only cells out of reach have.
"""

import asyncio
import contextlib
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from resp import BROKEN, Connection
from timeline import GRACE
from trial import Trial


@dataclass
class Spell:
    cell: str
    start: float
    end: float


@dataclass(frozen=True)
class Increment:
    cell: str
    opened: float  # when its connection was
    sent: float
    answered: float
    total: int


class Pools:
    """Each key is incremented at one cell, by one client at a time."""

    def __init__(self, trial: Trial) -> None:
        self.trial = trial
        self.increments: dict[str, list[Increment]] = defaultdict(list)
        self.outages: list[Spell] = []
        self.unforwarded: list[Spell] = []  # in which a cell answered nothing that had waited for a link

    def note(self, key: str, cell: str, opened: float, sent: float, total: int) -> None:
        self.increments[key].append(Increment(cell, opened, sent, self.trial.age(), total))

    @contextlib.contextmanager
    def outage(self, cell: str) -> Iterator[None]:
        start = self.trial.age()
        yield
        self.outages.append(Spell(cell, start, self.trial.age()))

    async def watch(self, cell: str, stop: asyncio.Event) -> None:
        """`MESH STATUS` counts forwarded requests too, but asking for it hurries sync."""
        while not stop.is_set():
            await asyncio.sleep(0.02)
            with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(cell)) as connection:
                last, spell = None, Spell(cell, 0, 0)
                while not stop.is_set():
                    asked = self.trial.age()
                    waited = re.findall(r"wait_link_usec:(\d+)", await connection.call("INFO", "waits"))
                    if waited and waited == last:
                        spell.end = asked
                    else:
                        self.unforwarded.append(spell := Spell(cell, self.trial.age(), 0))
                    last = waited
                    await asyncio.sleep(0.02)

    def may_be_out_of_reach(self, write: Increment, later: Increment) -> bool:
        """A connection that has seen it must be closed instead."""
        is_holder_down = any(
            down.cell != write.cell and write.sent < down.end and down.start < later.answered
            for down in self.outages
            if later.sent < down.end + GRACE
        )
        spells = (spell for spell in self.unforwarded if spell.cell == write.cell)
        return (
            write.opened != later.opened
            and is_holder_down
            and not any(spell.start <= write.sent and write.answered <= spell.end for spell in spells)
        )

    def judge(self) -> None:
        for key, increments in self.increments.items():
            for saved, last in enumerate(increments, 1):
                is_due = last.total >= saved or last.total >= sum(
                    not self.may_be_out_of_reach(write, last) for write in increments[:saved]
                )
                what = f"{key} counts {last.total} of {saved} increments at {last.cell}, {last.answered:.2f} s in"
                self.trial.holds("P5", is_due, what)
