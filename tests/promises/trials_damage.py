"""Damage to the large values of a dark cell, which has unsent writes to them and beside them."""

import asyncio
import json
import os
import random
from pathlib import Path
from typing import Any

from resp import Command, Error, ask, ask_all
from trial import Trial, eventually, served
from trials_apart import CORE, FIELD, level, own_cluster, start_all

KEYS, VALUE_BYTES, DAMAGE_GAP = 60, 3000, 9000


def value() -> str:
    return os.urandom(VALUE_BYTES // 2).hex()


def damage_values(store: Path, rng: random.Random) -> int:
    """Flips a bit in about every third large value."""
    files = list(store.glob("*.blob"))
    for file in files:
        content = bytearray(file.read_bytes())
        for at in range(rng.randrange(100, DAMAGE_GAP), len(content) - 100, DAMAGE_GAP):
            content[at] ^= 0x10
        file.write_bytes(content)
    return len(files)


async def lost_payloads(trial: Trial) -> None:
    """Each read is right or refused. Only values that no other cell had are given up, and only by an operator."""
    shared: list[Command] = []
    unsent: list[Command] = []
    sole: list[Command] = []  # the reads of values that the field cell alone has
    reads: list[Command] = []
    for i in range(KEYS):
        last, edited, single, mixed = (f"{{east}}{name}:{i}" for name in ("last", "edited", "single", "mixed"))
        shared += [("HSET", last, "stays", value(), "goes", "small"), ("HSET", mixed, "old", value(), "goes", value())]
        shared += [
            ("JSON.SET", edited, "$", json.dumps({"n": 1, "goes": 1, "text": value()})),
            ("SET", single, value()),
        ]
        unsent += [("HDEL", last, "goes"), ("JSON.NUMINCRBY", edited, "$.n", 2), ("JSON.DEL", edited, "$.goes")]
        unsent += [("SET", single, value()), ("HSET", mixed, "new", value(), "small", 1), ("HDEL", mixed, "goes")]
        sole += [("GET", single), ("HGET", mixed, "new")]
        reads += [("HGETALL", last), ("JSON.GET", edited), ("HMGET", mixed, "old", "goes", "small")]
    reads += sole

    async def refused_at(cell: str, may_be_gone: bool = False) -> set[Command]:
        got = (await ask_all(cell, [("MESH", "READS", "LOCAL"), *reads]))[1:]
        for read, reply in zip(reads, got, strict=True):
            is_allowed = isinstance(reply, Error) or reply == due[read] or (may_be_gone and read in sole and not reply)
            trial.holds("P60", is_allowed, f"{read} at {cell} gives {brief(reply)} for {brief(due[read])}")
        return {read for read, reply in zip(reads, got, strict=True) if isinstance(reply, Error)}

    async def is_mended(may_be_gone: bool) -> bool:
        refused = set[Command]().union(*[await refused_at(cell, may_be_gone) for cell in cells])
        return not refused if may_be_gone else refused <= set(sole)

    for is_released in (False, True):
        async with own_cluster(trial, cores=2) as (cluster, cells):
            await start_all(trial, cluster, cells)
            await ask_all(FIELD, shared)
            await level(trial, cells)
            await cluster.stop(FIELD)
            if is_released:
                trial.equal("P60", "RELEASE", await served(CORE, "MESH", "RELEASE", FIELD, "{east}"), "OK")
            await asyncio.gather(*map(cluster.stop, cells[:2]))
            await cluster.start(FIELD)
            await served(FIELD, *reads[0])
            await ask_all(FIELD, unsent)
            due = dict(zip(reads, await ask_all(FIELD, reads), strict=True))
            await asyncio.sleep(12)  # until the store has been flushed
            await cluster.stop(FIELD)
            cluster.damaged.add(FIELD)
            trial.holds("P60", damage_values(cluster.data(FIELD) / "store", trial.rng), "no file has large values")
            await cluster.start(FIELD)
            for _ in range(20):  # The cell restarts when it finds the damage.
                await refused_at(FIELD)
                await asyncio.sleep(0.4)
            await asyncio.gather(*map(cluster.start, cells[:2]))
            await level(trial, cells)
            trial.holds("P60", await eventually(lambda: is_mended(False)), "values that another cell has stay lost")
            await ask(CORE, "MESH", "ACCEPTLOSS", FIELD)
            trial.holds("P60", await eventually(lambda: is_mended(True)), "reads fail after MESH ACCEPTLOSS")


def brief(reply: Any) -> str:
    return str([brief(item) for item in reply]) if isinstance(reply, list) else str(reply)[:40]
