"""Clerks on ships ask whether their writes have reached a depot, while links are cut, cells die and slots move."""

import asyncio
import json
import time
from dataclasses import dataclass
from typing import Any

from layout import CORES, HOLDS, SHIPS
from resp import Connection, Error, ask, ask_all
from sessions import unique
from trial import Trial, served

MIXES = ("isolate,cut,kill,slow,flap", "isolate,kill-all,move,split,hold", "courier,strand,partition,kill")
KEYS_EACH = 6


@dataclass
class Record:
    """A set that one clerk changes. Each step adds a higher number, or removes the highest."""

    key: str
    is_ticked: bool = True
    added: int = 0
    is_removed: bool = False
    is_in_doubt: bool = False


async def walk(connection: Connection, pattern: str, count: int) -> set[str] | None:
    cursor, keys = "0", set[str]()
    while True:
        reply = await connection.call("MESH", "UNSENT", cursor, "MATCH", pattern, "COUNT", count)
        if isinstance(reply, Error) or not (page := json.loads(reply))["complete"]:
            return None
        cursor, keys = page["cursor"], keys | set(page["keys"])
        if cursor == "0":
            return keys


async def homes_with(record: Record) -> tuple[int, int]:
    """How many depots show the record's last change by themselves, and how many cannot tell."""

    async def look(depot: str) -> bool | None:
        info: Any = ("MESH", "KEYINFO", record.key)
        replies = await ask_all(depot, [("MESH", "READS", "LOCAL"), info, ("SMEMBERS", record.key), info], 3)
        if any(isinstance(reply, Error) for reply in replies):
            return None
        if not all(json.loads(reply)["served"] for reply in replies[1::2]):
            located = await ask(depot, "MESH", "LOCATE", record.key)
            return None if isinstance(located, Error) or depot in json.loads(located)["replicas"] else False
        return f"seen {record.added}" in replies[2] and (str(record.added) in replies[2]) != record.is_removed

    looks = await asyncio.gather(*map(look, CORES))
    return looks.count(True), looks.count(None)


async def change(trial: Trial, cell: str, connection: Connection, record: Record) -> None:
    is_removal = record.added > 0 and not record.is_removed and not record.is_in_doubt and trial.rng.random() < 0.5
    record.added += not is_removal
    record.is_ticked, record.is_removed, record.is_in_doubt = False, is_removal, True
    write = (
        ("SREM", record.key, record.added) if is_removal else ("SADD", record.key, record.added, f"seen {record.added}")
    )
    wait = ("WAIT", trial.rng.randint(1, 3), trial.rng.choice((1, 300)), *trial.rng.choice(((), ("OWN",))), "CORE")
    reply, count = await connection.pipeline([write, wait])
    record.is_in_doubt = isinstance(reply, Error)
    if not record.is_in_doubt and isinstance(count, int) and count > 0:
        having, unknown = await homes_with(record)
        trial.holds(
            "P15", count <= having + unknown, f"{wait} at {cell} gives {count}, but {having} homes have {record}"
        )


async def ask_about(trial: Trial, cell: str, connection: Connection, records: list[Record], pattern: str) -> None:
    question = ("MESH", "SENT", *(record.key for record in records))
    before = await connection.call(*question)
    listed = await walk(connection, pattern, trial.rng.choice((1, 3, 1000)))
    after = await connection.call(*question)
    if not all(trial.is_served(reply, f"MESH SENT at {cell}") for reply in (before, after)):
        return
    for record, first, last in zip(records, before, after, strict=True):
        what = f"{trial.age():.1f} s in, {cell} says {first} and {last} of {record}"
        trial.holds("P150", {first, last} <= {0, 1} and record.is_ticked <= first <= last, what)
        if listed is not None and first == last:
            trial.holds("P151", (record.key in listed) == (last == 0), f"{what}, and lists {listed}")
        if last == 1 and not record.is_ticked and not record.is_in_doubt:
            record.is_ticked = True
            trial.holds("P149", sum(await homes_with(record)) > 0, f"{what}, which no home has")


async def sent(trial: Trial) -> None:
    name = unique()
    records = {
        ship: [Record(f"{tag}sent:{name}:{ship}:{n}") for tag in HOLDS[ship] for n in range(KEYS_EACH)]
        for ship in SHIPS
    }

    async def clerk(cell: str, connection: Connection) -> None:
        while await trial.rest(0.05):
            if trial.rng.random() < 0.4:
                await change(trial, cell, connection, trial.rng.choice(records[cell]))
            await ask_about(trial, cell, connection, records[cell], f"*sent:{name}:{cell}:*")

    for mix in MIXES:
        await trial.under_faults(mix, [(ship, clerk) for ship in SHIPS])
        deadline = time.monotonic() + 5
        for ship in SHIPS:
            keys = [record.key for record in records[ship]]
            while (reply := await served(ship, "MESH", "SENT", *keys)) != [1] * len(
                keys
            ) and time.monotonic() < deadline:
                await asyncio.sleep(0.1)
            trial.equal("P150", f"the ticks at {ship}, 5 s after all cells were level", reply, [1] * len(keys))
    await ask(CORES[0], "DEL", *(record.key for some in records.values() for record in some))
