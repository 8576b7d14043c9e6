"""Many clients send on without waiting for replies, while others flood the cells, which also stand still at times."""

import asyncio
import contextlib
import itertools
import signal
import time
from collections import Counter
from typing import Any

from cluster import mesh
from faults import FLOOD_EDGES
from resp import BROKEN, Command, Connection, Error, ask, ask_all
from trial import Trial, local
from trials_apart import CORE, FIELD, level, own_cluster, start_all

CONNECTIONS, SECONDS = 40, 30
FLOODERS, FLOOD_WORK = 32, 20  # connections to each cell, and the seconds of work that they keep waiting there
GRAPH = "{east}toil"
SEARCH = ("EDGE.PATH", 1, GRAPH, 0, "nowhere")


class Stream:
    """One connection. Only it increments its key, and a transaction does so twice."""

    def __init__(self, trial: Trial, cell: str, key: str) -> None:
        self.trial, self.cell, self.key = trial, cell, key
        self.sent: asyncio.Queue[list[Command]] = asyncio.Queue()
        self.least = self.most = self.overloads = self.refused_transactions = 0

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
            self.refused_transactions += len(request) > 1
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


async def flood(trial: Trial, cell: str, depth: int, end: float) -> int:
    """Sends pipelines of searches with no pause, and gives how many got `OVERLOAD`."""
    overloads = 0
    with contextlib.closing(await Connection.open(cell)) as connection:
        try:
            while time.monotonic() < end:
                replies = await connection.pipeline([SEARCH] * depth)
                words = Counter(reply and reply.partition(" ")[0] for reply in replies)
                trial.holds("P19", set(words) <= {None, "OVERLOAD", "BEHIND"}, f"searches at {cell} get {words}")
                overloads += words["OVERLOAD"]
        except BROKEN as error:
            trial.holds("P64", False, f"a pipeline of a flood at {cell} ends with {error!r}")
    return overloads


async def flood_depth() -> int:
    """It goes by what a search costs, so that a faster program or machine is overloaded too."""
    began = time.monotonic()
    await ask_all(CORE, [SEARCH] * 100)
    return max(2, round(FLOOD_WORK / FLOODERS * 100 / (time.monotonic() - began)))


async def overload(trial: Trial) -> None:
    async with own_cluster(trial, cores=2) as (cluster, cells):
        await start_all(trial, cluster, cells)
        await ask_all(CORE, [("EDGE.ADD", GRAPH, i // 2, i + 1, 1) for i in range(FLOOD_EDGES)])
        await level(trial, cells)
        depth, flooded = await flood_depth(), [CORE, FIELD] * FLOODERS
        places = itertools.product((CORE, FIELD), ("{east}", "{west}"), range(CONNECTIONS // 2))
        streams = [Stream(trial, cell, f"{tag}{cell}:{number}") for cell, tag, number in places]
        end = time.monotonic() + SECONDS
        running = asyncio.gather(*(stream.run(end) for stream in streams))
        flooding = asyncio.gather(*(flood(trial, cell, depth, end) for cell in flooded))
        for paused in itertools.cycle(([FIELD], cells[:2], [CORE], cells)):
            await asyncio.sleep(trial.rng.uniform(0.3, 2))
            if time.monotonic() > end:
                break
            for what, seconds in ((signal.SIGSTOP, trial.rng.uniform(2.2, 3.4)), (signal.SIGCONT, 0)):
                for cell in paused:
                    cluster.send(cell, what)
                await asyncio.sleep(seconds)
        await running
        seen = Counter[str]()
        for cell, count in zip(flooded, await flooding, strict=True):
            seen[cell] += count
        await level(trial, cells)
        for stream in streams:
            seen[stream.cell] += stream.overloads
            value = int(await local("core-2", "GET", stream.key) or 0)
            trial.holds("P10", stream.least <= value <= stream.most, f"{stream.key} ends as {value}: {vars(stream)}")
        for cell, count in seen.items():
            is_tried = any(stream.refused_transactions for stream in streams if stream.cell == cell)
            trial.holds("P64", is_tried, f"{cell} never said OVERLOAD to a transaction")
            refusals = (await mesh(cell, "STATUS"))["refusals"]
            trial.equal("P64", f"the refusals that {cell} has counted", refusals.get("OVERLOAD"), count)
            trial.equal("P64", f"a write at {cell} afterwards", await ask(cell, "SET", "{west}after", 1), "OK")
