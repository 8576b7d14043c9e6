"""Scripts and watched transactions add a mark to two hashes, while cells fail and the map changes."""

import contextlib
from functools import partial
from typing import Any

from layout import CELLS, CORES, TAGS
from resp import Command, Connection, Error, ask_all
from sessions import unique
from timeline import GRACE
from trial import Trial, served
from trials_queues import MIXES

# A script declares both hashes, one or none. If it lacks one, it is undone and run again.
ADD = """redis.call('HINCRBY', ARGV[2], ARGV[1], 1)
return {redis.call('HINCRBY', ARGV[2] .. ':twin', ARGV[1], 1), redis.call('HLEN', ARGV[2])}"""
LOOK = "return {redis.call('HGET', ARGV[2], ARGV[1]), redis.call('HGET', ARGV[2] .. ':twin', ARGV[1])}"


class Ledger:
    def __init__(self, trial: Trial, tag: str) -> None:
        self.trial, self.key = trial, f"{tag}ledger:{unique()}"
        self.keys = (self.key, f"{self.key}:twin")
        self.sent, self.saved = set[str](), set[str]()
        self.unanswered: dict[str, list[tuple[str, Command]]] = {cell: [] for cell in CELLS}

    def script(self, verb: str, text: str, mark: str) -> Command:
        declared = self.keys[: self.trial.rng.randint(0, 2)]
        return (verb, text, len(declared), *declared, mark, self.key)

    def note(self, mark: str, reply: Any, what: str) -> bool:
        if self.trial.is_served(reply, what) and reply:
            self.saved.add(mark)
            self.trial.equal("P5", f"the count of {mark} after {what}", reply[0], 1)
        elif not str(reply).startswith("UNCERTAIN"):
            self.sent.remove(mark)
        return mark in self.saved

    async def run_scripts(self, cell: str, connection: Connection) -> None:
        trial, unanswered = self.trial, self.unanswered[cell]
        while await trial.rest(0.1):
            what = f"a script on {self.key} at {cell}, {trial.age():.1f} s in,"
            if unanswered and not isinstance(reply := await connection.call(*unanswered[-1][1]), Error):
                self.note(unanswered.pop()[0], reply, f"the retry of {what}")
            self.sent.add(mark := str(unique()))
            command = self.script("EVAL", ADD, mark)
            if has_token := trial.rng.random() < 0.5:
                unanswered.append((mark, command := ("MESH", "ONCE", mark, *command)))
            reply = await connection.call(*command)
            if has_token and not str(reply).startswith("UNCERTAIN"):
                unanswered.pop()
            if self.note(mark, reply, what):
                if trial.is_served(shown := await connection.call(*self.script("EVAL_RO", LOOK, mark)), what):
                    trial.equal("P6", f"a look after {what}", shown, ["1", "1"])
                if has_token and not isinstance(again := await connection.call(*command), Error):
                    trial.equal("P14", f"the repeat of {what}", again, reply)

    async def watch(self, cell: str, connection: Connection) -> None:
        """At times the session itself, or another at its cell, changes the watched key before `EXEC`."""
        trial, watched = self.trial, f"{self.key}:watched:{cell}"
        with contextlib.closing(await Connection.open(cell)) as other:
            while await trial.rest(0.1):
                what, began = f"a transaction that watches {watched}, {trial.age():.1f} s in,", trial.age()
                if not trial.is_served(await connection.call("WATCH", watched), what):
                    return
                spoiler = trial.rng.choice((connection, other, None, None))
                is_spoiled = spoiler and trial.is_served(await spoiler.call("INCR", watched), what)
                await trial.rest(trial.rng.choice((0, 0.1)))
                self.sent.add(mark := str(unique()))
                additions: list[Command] = [("HINCRBY", key, mark, 1) for key in self.keys]
                reply = (await connection.pipeline([("MULTI",), *additions, ("EXEC",)]))[-1]
                trial.out.checked["P75"] += bool(is_spoiled)
                if self.note(mark, reply, what) and is_spoiled:
                    excuse = "X31" * (spoiler is other and trial.had_a_fault(since=began - GRACE))
                    trial.out.broken("P75", excuse, f"{what} commits after a write, its own: {spoiler is connection}")

    async def judge(self) -> None:
        for cell in CELLS:
            first, second = [await served(cell, "HGETALL", key) for key in self.keys]
            self.trial.holds(
                "P12", first == second, f"{self.key} at {cell} and its twin differ: { ({*first} ^ {*second}) }"
            )
            self.trial.equal("P5", f"the counts in {self.key} at {cell}", set(first[1::2]), {"1"})
            self.trial.equal("P1", f"the lost marks of {self.key} at {cell}", self.saved - set(first[::2]), set())
            self.trial.equal("P10", f"the refused marks in {self.key} at {cell}", set(first[::2]) - self.sent, set())
        await ask_all(CORES[0], [("DEL", *self.keys, *(f"{self.key}:watched:{cell}" for cell in CELLS))])


async def scripts(trial: Trial) -> None:
    for mix in MIXES:
        ledgers = [Ledger(trial, tag) for tag in TAGS]
        uses = [partial(use, ledger) for ledger in ledgers for use in (Ledger.run_scripts, Ledger.watch)]
        await trial.under_faults(mix, [(cell, use) for cell in CELLS for use in uses])
        for ledger in ledgers:
            await ledger.judge()
