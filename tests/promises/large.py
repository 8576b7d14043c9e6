"""Clients of collections that are too large to cross a link or to merge in one piece.

One command adds or removes a *batch* of `WIDTH` members, which are spread over the key's byte order. A writer adds its
batches in turn, and keeps only the last few. So any state of a key says whether it is made of whole commands, in order.
"""

import asyncio
import contextlib
import itertools
import json
import random
import time
from collections import Counter
from typing import Any

from layout import CELLS, TAGS
from record import Look
from resp import BROKEN, Command, Connection, Error, ask, ask_all
from sessions import unique

WIDTH, KEPT = 1009, 1
COMMANDS = {  # add, remove, count, read
    "set": ("SADD", "SREM", "SCARD", "SMEMBERS"),
    "hash": ("HSET", "HDEL", "HLEN", "HKEYS"),
    "zset": ("ZADD", "ZREM", "ZCARD", "ZRANGE"),
    "object": ("JSON.MERGE", "JSON.DEL", "JSON.OBJLEN", "JSON.OBJKEYS"),
}


def kind_of(key: str) -> str:
    return key.split(":")[1]


def write(key: str, writer: int, batch: int, is_removal: bool) -> Command:
    kind, members = kind_of(key), [f"{i}.{writer}.{batch}" for i in range(WIDTH)]
    verb = COMMANDS[kind][is_removal]
    if kind == "object" and is_removal:  # A merge of nulls would store them, if the key had just been deleted.
        return (verb, key, f"${json.dumps(members)}")
    if kind == "object":
        return (verb, key, "$", json.dumps(dict.fromkeys(members, batch)))
    if is_removal or kind == "set":
        return (verb, key, *members)
    pairs = ((member, str(batch)) if kind == "hash" else (str(batch), member) for member in members)
    return (verb, key, *itertools.chain.from_iterable(pairs))


def read(key: str) -> Command:
    return (COMMANDS[kind_of(key)][3], key, *((0, -1) if kind_of(key) == "zset" else ()))


def look_at(cell: str, key: str, reply: Any) -> Look:
    if isinstance(reply, int):
        return Look(cell, key, time.monotonic(), reply, None)
    batches = Counter((int(member.split(".")[1]), int(member.split(".")[2])) for member in reply or ())
    return Look(cell, key, time.monotonic(), batches.total(), dict(batches))


class LargeKeys:
    def __init__(self, round_number: int, rng: random.Random, pace: float) -> None:
        self.names = [f"{tag}large:{rng.choice(list(COMMANDS))}:{round_number}" for tag in TAGS]
        self.rng, self.pace, self.looks = rng, pace, list[Look]()

    async def run(self, stop: asyncio.Event) -> None:
        self.stop = stop
        await asyncio.gather(*(self.client(cell, each) for cell in CELLS for each in (self.write_some, self.read_some)))

    async def client(self, cell: str, work: Any) -> None:
        while not self.stop.is_set():
            with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(cell)) as connection:
                await work(cell, connection)
            await asyncio.sleep(0.1)

    async def rest(self, seconds: float) -> bool:
        """False once the round's load is to end."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.stop.wait(), self.rng.expovariate(self.pace / seconds))
        return not self.stop.is_set()

    async def write_some(self, _: str, connection: Connection) -> None:
        """It gives up at the first error, since the order of its writes is then open."""
        key, writer = self.rng.choice(self.names), unique() % 10**9
        for batch in range(self.rng.randint(3, 12)):
            commands = [write(key, writer, batch, False), *[write(key, writer, batch - KEPT, True)] * (batch >= KEPT)]
            for command in [("DEL", key)] * (self.rng.random() < 0.08) + commands:
                if not await self.rest(2) or isinstance(await connection.call(*command), Error):
                    return

    async def read_some(self, cell: str, connection: Connection) -> None:
        """Counts cost little, so most looks are counts."""
        await connection.call("MESH", "READS", self.rng.choice(("LOCAL", "LOCAL", "MERGED")))
        for _ in range(200):
            if not await self.rest(0.03):
                return
            key = self.rng.choice(self.names)
            reply = await connection.call(
                *(read(key) if self.rng.random() < 0.01 else (COMMANDS[kind_of(key)][2], key))
            )
            if not isinstance(reply, Error):
                self.looks.append(look_at(cell, key, reply))

    async def finish(self) -> list[Look]:
        """Reads each key everywhere, and then deletes it. A cell that refuses has no look."""
        finals = []
        for cell in CELLS:
            replies = await ask_all(cell, [("MESH", "READS", "LOCAL"), *map(read, self.names)])
            answers = zip(self.names, replies[1:], strict=True)
            finals += [look_at(cell, key, reply) for key, reply in answers if not isinstance(reply, Error)]
        await ask(CELLS[0], "DEL", *self.names)
        return finals
