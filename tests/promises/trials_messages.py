"""Every cell publishes numbered messages, plainly, in transactions and in scripts, and every cell listens."""

import asyncio
import contextlib
import itertools
from collections import Counter
from dataclasses import dataclass, field
from functools import partial

from layout import CELLS, CORES, TAGS
from resp import BROKEN, Command, Connection, ask
from sessions import unique
from timeline import GRACE
from trial import Trial

SCRIPT = "redis.call('PUBLISH', ARGV[1], ARGV[2]); return redis.call('INCR', KEYS[1] .. ':undeclared')"
MIXES = ("split,move,hold,drain", "upgrade", "kill,pause,isolate,cut,flap,move")
SETTLING = 2  # seconds for word of a subscriber to spread, and for a message to cross


@dataclass
class Listener:
    cell: str
    since: float
    until: float = float("inf")
    heard: list[str] = field(default_factory=list)


class Channel:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.name = trial, f"news:{unique()}"
        self.listeners: list[Listener] = []
        self.published: dict[str, float] = {}
        self.refused: set[str] = set()

    async def listen(self, cell: str, verb: str) -> None:
        while True:
            with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(cell)) as connection:
                if isinstance(await connection.call(verb, self.name + "*" * (verb == "PSUBSCRIBE")), list):
                    self.listeners.append(listener := Listener(cell, self.trial.age()))
                    with contextlib.suppress(*BROKEN):
                        while isinstance(message := await connection.read(), list):
                            listener.heard.append(message[-1])
                    listener.until = self.trial.age()
            await asyncio.sleep(0.1)

    async def publish(self, ways: tuple[str, ...], cell: str, connection: Connection) -> None:
        publisher = f"{cell} {'+'.join(ways)} {unique() % 10**9}"
        for number in itertools.count():
            if not await self.trial.rest(self.trial.rng.choice((0, 0.1))):
                return
            way, key = self.trial.rng.choice(ways), self.trial.rng.choice(TAGS) + self.name
            message = f"{publisher}:{number}:{way}"
            requests: dict[str, list[Command]] = {
                "plain": [("PUBLISH", self.name, message)],
                "multi": [("MULTI",), ("INCR", key), ("PUBLISH", self.name, message), ("EXEC",)],
                "script": [("EVAL", SCRIPT, 1, key, self.name, message)],
            }
            if self.trial.is_served(reply := (await connection.pipeline(requests[way]))[-1], message):
                self.published[message] = self.trial.age()
            elif not reply.startswith("UNCERTAIN"):
                self.refused.add(message)

    def is_due(self, message: str, listener: Listener) -> bool:
        """Both cells were linked, and there was no fault."""
        record, at = self.trial.faults.record, self.published[message]
        ends = {listener.cell, message.split()[0]}
        near = (f for f in record.faults if f.start - SETTLING < record.start + at < f.end + GRACE)
        is_calm = all(f.is_routine and not ends & set(f.cells) for f in near)
        return listener.since + SETTLING < at < listener.until - SETTLING and is_calm

    def judge(self, listener: Listener) -> None:
        def none(what: str, messages: list[str]) -> None:
            some = [f"{message} at {self.published.get(message, 0):.2f} s" for message in messages[:4]]
            self.trial.holds("P74", not messages, f"at {listener.cell}, {len(messages)} messages {what}: {some}")

        due, heard = [each for each in self.published if self.is_due(each, listener)], Counter(listener.heard)
        self.trial.out.checked["P74"] += len(due)
        none("never came", [message for message in due if not heard[message]])
        none("came twice", [message for message, count in heard.items() if count > 1])
        none("came though they were refused", sorted(self.refused & set(heard)))
        highest, late = Counter[str](), set[str]()
        for message in listener.heard:
            publisher, number, _ = message.split(":")
            highest[publisher] = max(highest[publisher], int(number))
            late.update([message] * (int(number) < highest[publisher]))
        none("of plain publishers came after later ones", [each for each in due if each in late and "+" not in each])
        none("came after later ones", [each for each in due if each in late and "+" in each])


async def messages(trial: Trial) -> None:
    channel = Channel(trial)
    listening = asyncio.gather(*(channel.listen(cell, verb) for cell in CELLS for verb in ("SUBSCRIBE", "PSUBSCRIBE")))
    kinds = (("plain",), ("plain", "multi", "script"))
    publishers = [(cell, partial(channel.publish, ways)) for cell in CELLS for ways in kinds]
    for mix in MIXES:
        await trial.under_faults(mix, publishers)
    await trial.under_faults("none", publishers, seconds=GRACE)
    await asyncio.sleep(SETTLING)
    listening.cancel()
    await asyncio.gather(listening, return_exceptions=True)
    for listener in channel.listeners:
        channel.judge(listener)
    await ask(CORES[0], "DEL", *(f"{tag}{channel.name}{end}" for tag in TAGS for end in ("", ":undeclared")))
