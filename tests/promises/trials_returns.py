"""A large backlog merges while clients use its keys at the homes, and the homes and the ship are killed."""

import asyncio
import contextlib
import json
import random
from collections import Counter

from cluster import mesh
from pools import Pools
from resp import BROKEN, Command, Connection, Error, ask, ask_all
from trial import Trial, served
from trials_apart import CORE, FIELD, level, own_cluster, start_all

OLD, NEW, CONVOY = 10_000, 30_000, 80_000
WORDS = [f"{word}{i}" for word in ("pallet", "berth", "rice", "crane") for i in range(200)]


def name(number: int) -> str:
    return f"{{east}}shipment:{number}"


def text(number: int, version: int) -> str:
    """It compresses, and its length lies on both sides of what a store keeps apart."""
    rng = random.Random(number * 2 + version)
    return " ".join(rng.choices(WORDS, k=rng.choice((20, 120, 500))))


def create(number: int) -> Command:
    return ("JSON.SET", name(number), "$", json.dumps({"n": 0, "text": text(number, 0)}))


async def send(cell: str, commands: list[Command]) -> list[object]:
    return [reply for at in range(0, len(commands), 2000) for reply in await ask_all(cell, commands[at : at + 2000])]


async def bulk_return(trial: Trial) -> None:
    """In the dark the ship adds 1,000 to every old document, rewrites or deletes some, and makes new ones."""
    rng, saved, unsure, stop = trial.rng, Counter[int](), Counter[int](), asyncio.Event()
    deleted, rewritten = range(0, OLD, 7), range(1, OLD, 7)
    touched, pools = [number for number in range(OLD) if number not in deleted], Pools(trial)

    def is_whole(number: int, reply: object) -> bool:
        if reply is None:
            return number >= OLD or number in deleted
        versions = [text(number, version) for version in range(1 + (number in rewritten))]
        return json.loads(str(reply))["text"] in versions

    async def use(cell: str, mine: list[int]) -> None:
        """Only it increments those documents, and a session never goes back."""
        while not stop.is_set():
            await asyncio.sleep(0.05)
            with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(cell)) as connection:
                seen: dict[int, int] = {}
                opened = trial.age()
                while not stop.is_set():
                    own, other = rng.choice(mine[: rng.choice((20, len(mine)))]), rng.randrange(OLD + NEW)
                    unsure[own] += 1
                    commands: list[Command] = [("JSON.NUMINCRBY", name(own), "$.n", 1), ("JSON.GET", name(other))]
                    sent = trial.age()
                    total, document = await connection.pipeline(commands)
                    unsure[own] -= not total.startswith("UNCERTAIN")
                    if not isinstance(total, Error):
                        saved[own] += 1
                        (value,) = json.loads(total)
                        is_due = value % 1000 <= saved[own] + unsure[own] and value < 2000
                        trial.holds("P5", is_due, f"{name(own)} is {value} at {cell} after {saved[own]} increments")
                        pools.note(name(own), cell, opened, sent, value % 1000)
                        has_risen = value > (last := seen.get(own, 0)) and value % 1000 > last % 1000
                        trial.holds("P7", has_risen, f"{name(own)} goes from {last} to {value} at {cell}")
                        seen[own] = value
                    if not isinstance(document, Error):
                        trial.holds("P59", is_whole(other, document), f"{name(other)} at {cell}: {document!s:.80}")
                    await asyncio.sleep(0.004)

    async with own_cluster(trial, cores=2) as (cluster, cells):
        await start_all(trial, cluster, cells)
        await send(CORE, [create(number) for number in range(OLD)])
        await level(trial, cells)
        await asyncio.gather(*map(cluster.stop, cells[:2]))
        backlog: list[Command] = [("JSON.NUMINCRBY", name(number), "$.n", 1000) for number in range(OLD)]
        backlog += [("JSON.SET", name(number), "$.text", json.dumps(text(number, 1))) for number in rewritten]
        backlog += [*(("DEL", name(number)) for number in deleted), *map(create, range(OLD, OLD + NEW))]
        trial.equal("P9", "refusals in the dark", [r for r in await send(FIELD, backlog) if isinstance(r, Error)], [])
        await cluster.stop(FIELD)
        await start_all(trial, cluster, cells[:2])
        users = (use(cells[i % 2], touched[i::8]) for i in range(8))
        using = asyncio.gather(*users, *(pools.watch(cell, stop) for cell in cells[:2]))
        await asyncio.sleep(1)
        await cluster.start(FIELD)
        for cell in rng.sample(cells, 3) * 2:
            await asyncio.sleep(rng.uniform(0.2, 1.2))
            with pools.outage(cell):
                await cluster.stop(cell)
                await cluster.start(cell)
        await asyncio.sleep(3)
        stop.set()
        await using
        pools.judge()
        await level(trial, cells)
        numbers = range(OLD + NEW)
        views = [await send(cell, [("JSON.GET", name(number)) for number in numbers]) for cell in cells]
        for number, reply, *others in zip(numbers, *views, strict=True):
            trial.holds("P3", others == [reply] * 2, f"the cells end with {name(number)} apart")
            document = json.loads(str(reply)) if reply else {}
            least = saved[number] + 1000 * (number < OLD)
            is_right = document.get("text") == text(number, number in rewritten)
            is_right = not document if number in deleted else is_right and 0 <= document["n"] - least <= unsure[number]
            trial.holds("P1", is_right, f"{name(number)} ends as {reply!s:.80}, with {least} due")
        for cell in cells:
            trial.equal("P25", f"DBSIZE at {cell}", await served(cell, "DBSIZE"), OLD + NEW - len(deleted))


async def convoy(trial: Trial) -> None:
    """After a restart, several ships bring documents to all homes of a range at once, while that moves."""
    async with own_cluster(trial, cores=5, fields=4) as (cluster, cells):
        cores, ships = cells[:5], cells[5:]
        await start_all(trial, cluster, cells)
        await served(CORE, "MESH", "BALANCE", "OFF")
        await asyncio.gather(*map(cluster.stop, cores))
        creations = [create(number) for number in range(CONVOY)]
        await asyncio.gather(*(send(ship, creations[i :: len(ships)]) for i, ship in enumerate(ships)))
        await asyncio.gather(*map(cluster.stop, ships))
        await start_all(trial, cluster, cores)
        for core in cores:
            cluster.lag_knob(core).write_bytes(bytes(trial.rng.choice((0, 20, 60))))
        await asyncio.gather(*map(cluster.start, ships))
        for _ in range(20):
            if place := await mesh(CORE, "LOCATE", name(0)):
                await ask(CORE, "MESH", "MOVE", place["slot"], *trial.rng.sample(cores, 2))
            await asyncio.sleep(0.3)
        await level(trial, cells)
        for cell in (await mesh(CORE, "LOCATE", name(0)))["replicas"]:
            replies = await send(cell, [("JSON.GET", command[1]) for command in creations])
            for command, reply in zip(creations, replies, strict=True):
                is_right = str(reply).startswith("{") and json.loads(str(reply)) == json.loads(str(command[3]))
                trial.holds("P1", is_right, f"{command[1]} ends as {reply!s:.80} at {cell}")
