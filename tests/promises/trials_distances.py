"""Cells that are far apart race for locks and elements. Distance is no fault, so nothing excuses a second winner."""

import asyncio
import contextlib
from collections import Counter

from faults import between
from layout import CORES, SHIPS
from resp import Connection, ask_all
from sessions import unique
from trial import Trial, served

LOCKS, PIPELINES = 500, 2
QUEUES, ELEMENTS, POPS = 15, 20_000, 8


async def claim(cell: str, locks: list[str]) -> list[object]:
    """As redis-py, which gets 2.9 s for each reply. A client with no name gets that for the whole pipeline."""
    with contextlib.closing(await Connection.open(cell)) as connection:
        await connection.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
        return await connection.pipeline([("SET", key, cell, "NX") for key in locks], patience=300)


async def long_pipelines(trial: Trial) -> None:
    """Each depot gets one pipeline that claims the same keys. The depots are 40 ms apart."""
    with trial.faults.distant(between(CORES, CORES), 0.04):
        await asyncio.sleep(5)
        for _ in range(PIPELINES):
            locks = [f"lock:{unique()}" for _ in range(LOCKS)]
            claims = (claim(cell, locks) for cell in CORES)
            for key, *replies in zip(locks, *await asyncio.gather(*claims), strict=True):
                answers = [reply for reply in replies if trial.is_served(reply, f"a pipelined claim of {key}")]
                due = (1,) if answers == replies else (0, 1)
                trial.holds("P73", answers.count("OK") in due, f"the depots' claims of {key} get {replies}")
            await ask_all(CORES[0], [("DEL", key) for key in locks])


async def race_for(trial: Trial, queue: str) -> None:
    """A depot pops for as long as the ships do."""
    given = Counter[str]()

    async def pop(cell: str, connection: Connection) -> None:
        if trial.is_served(element := await connection.call("LPOP", queue), f"LPOP of {queue} at {cell}"):
            given[element] += 1
            what = f"{trial.age():.1f} s in, {cell} is taker {given[element]} of element {element} of {queue}"
            trial.holds("P73", element is not None and given[element] == 1, what)

    async def pop_at(ship: str) -> None:
        with contextlib.closing(await Connection.open(ship)) as connection:
            for _ in range(POPS):
                await pop(ship, connection)

    with contextlib.closing(await Connection.open(depot := trial.rng.choice(CORES))) as connection:
        await pop(depot, connection)
        ships = asyncio.gather(*map(pop_at, SHIPS))
        while not ships.done():
            await pop(depot, connection)
            await asyncio.sleep(0.005)
        await ships


async def satellite(trial: Trial) -> None:
    """Ships that are 600 ms away pop from queues that they do not hold, and whose leaders they may have yet to dial."""
    queues = [f"{{queue{i}}}{unique()}" for i in range(QUEUES)]
    for queue in queues:
        trial.equal("P71", f"the length of {queue}", await served(CORES[0], "RPUSH", queue, *range(ELEMENTS)), ELEMENTS)
    await trial.level()
    with trial.faults.distant(between(SHIPS, CORES), 0.6):
        await asyncio.sleep(5)
        await asyncio.gather(*(race_for(trial, queue) for queue in queues))
    await ask_all(CORES[0], [("DEL", queue) for queue in queues])
