"""Many clients send on without waiting for replies, while the cells stand still again and again."""

import asyncio
import itertools
import signal
import time
from collections import Counter
from typing import Any

from cluster import mesh
from resp import BROKEN, Command, Connection, Error, ask
from trial import Trial, local
from trials_apart import CORE, FIELD, level, own_cluster, start_all

CONNECTIONS, SECONDS = 40, 30


class Stream:
    """One connection. Only it increments its key, and a transaction does so twice."""

    def __init__(self, trial: Trial, cell: str, key: str) -> None:
        self.trial, self.cell, self.key = trial, cell, key
        self.sent: asyncio.Queue[list[Command]] = asyncio.Queue()
        self.least = self.most = self.overloads = 0

    async def run(self, end: float) -> None:
        connection = await Connection.open(self.cell)
        sending = asyncio.create_task(self.send(connection, end))
        try:
            while request := await self.sent.get():
                async with asyncio.timeout(20):
                    self.judge(request, [await connection.read() for _ in request])
        except BROKEN as error:
            self.trial.holds("P21", False, f"a connection to {self.cell} ends with {error!r}")
            self.most += 10**9
        sending.cancel()
        connection.close()

    async def send(self, connection: Connection, end: float) -> None:
        rng, increment = self.trial.rng, ("INCR", self.key)
        for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            requests: list[list[Command]] = [
                [increment],
                [("GET", self.key)],
                [("MESH", "ONCE", f"{self.key} {number}", *increment)],
                [("MULTI",), increment, increment, ("EXEC",)],
                [("MULTI",), increment, ("DISCARD",)],
            ]
            self.sent.put_nowait(request := rng.choice(requests))
            for command in request:
                connection.send([command])
                await asyncio.sleep(rng.choice((0, 0, 0.02, 0.1, 0.5)))
        self.sent.put_nowait([])

    def judge(self, request: list[Command], replies: list[Any]) -> None:
        trial, last, what = self.trial, replies[-1], f"at {self.cell}, {request} gets {replies}"
        words = [reply.partition(" ")[0] if isinstance(reply, Error) else "" for reply in replies]
        self.overloads += words.count("OVERLOAD")
        if "OVERLOAD" in words:
            trial.holds("P64", set(words[words.index("OVERLOAD") :]) == {"OVERLOAD"}, what)
        trial.holds("P19", set(words) <= {"", "OVERLOAD", "BEHIND", "UNCERTAIN", "NOREPLICA"}, what)
        trial.holds("P12", all(isinstance(reply, Error) or reply in ("OK", "QUEUED") for reply in replies[:-1]), what)
        step = {"GET": 0, "DISCARD": 0, "EXEC": 2}.get(str(request[-1][0]), 1)
        if words[-1] == "UNCERTAIN":
            self.most += step
        elif not words[-1] and request[-1] != ("DISCARD",):
            value = int((last[-1] if isinstance(last, list) else last) or 0)
            self.least, self.most = self.least + step, self.most + step
            trial.holds("P10", self.least <= value <= self.most, f"{what}, and {self.least} to {self.most} was due")


async def overload(trial: Trial) -> None:
    async with own_cluster(trial, cores=2) as (cluster, cells):
        await start_all(trial, cluster, cells)
        places = itertools.product((CORE, FIELD), ("{east}", "{west}"), range(CONNECTIONS // 2))
        streams = [Stream(trial, cell, f"{tag}{cell}:{number}") for cell, tag, number in places]
        end = time.monotonic() + SECONDS
        running = asyncio.gather(*(stream.run(end) for stream in streams))
        for paused in itertools.cycle(([FIELD], cells[:2], [CORE], cells)):
            await asyncio.sleep(trial.rng.uniform(0.3, 2))
            if time.monotonic() > end:
                break
            for what, seconds in ((signal.SIGSTOP, trial.rng.uniform(2.2, 3.4)), (signal.SIGCONT, 0)):
                for cell in paused:
                    cluster.send(cell, what)
                await asyncio.sleep(seconds)
        await running
        await level(trial, cells)
        seen = Counter[str]()
        for stream in streams:
            seen[stream.cell] += stream.overloads
            value = int(await local("core-2", "GET", stream.key) or 0)
            trial.holds("P10", stream.least <= value <= stream.most, f"{stream.key} ends as {value}: {vars(stream)}")
        for cell, count in seen.items():
            trial.holds("P64", count, f"{cell} never said OVERLOAD")
            refusals = (await mesh(cell, "STATUS"))["refusals"]
            trial.equal("P64", f"the refusals that {cell} has counted", refusals.get("OVERLOAD"), count)
            trial.equal("P64", f"a write at {cell} afterwards", await ask(cell, "SET", "{west}after", 1), "OK")
