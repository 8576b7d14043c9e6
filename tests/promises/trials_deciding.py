"""Depots race for locks, watched values and elements while the map changes, and then while they restart in turn."""

import time
from collections import Counter

from layout import CORES, TAGS
from resp import Command, Connection, ask_all
from sessions import unique
from trial import Trial, served

SCRIPT = "local n = (tonumber(redis.call('GET', KEYS[1])) or 0) + 1; redis.call('SET', KEYS[1], n); return n"
ELEMENTS = 3000


async def deciding(trial: Trial) -> None:
    won, race = Counter[tuple[str, object]](), unique()

    async def contend(cell: str, connection: Connection) -> None:
        async def call(*command: str | int) -> object:
            reply = await connection.call(*command)
            return reply if trial.is_served(reply, f"{command[0]} at {cell}") else None

        while await trial.rest(0.01):
            moment = int(time.monotonic() * 20)  # so that all want the same thing at once
            way = ("lock", "list", "script", "watched")[moment % 4]
            key = f"{TAGS[moment % len(TAGS)]}{race}:{way}"
            if way == "lock":
                prize: object = await call("SET", f"{key}:{moment}", cell, "NX", "EX", 300) and moment
            elif way == "list":
                prize = await call("LPOP", key)
            elif way == "script":
                prize = await call("EVAL", SCRIPT, 1, key)
            else:
                replies = await connection.pipeline([("WATCH", key), ("GET", key)])
                if not all(trial.is_served(reply, f"a watched read at {cell}") for reply in replies):
                    return
                value = int(replies[1] or 0) + 1
                await connection.pipeline([("MULTI",), ("SET", key, value)])
                prize = await call("EXEC") and value
            if prize:
                won[key, prize] += 1
                trial.holds("P73", won[key, prize] == 1, f"{trial.age():.1f} s in, {cell} too wins {prize} of {key}")

    for tag in TAGS:
        await served(CORES[0], "RPUSH", f"{tag}{race}:list", *range(ELEMENTS))
    await trial.level()
    for mix in ("split,move,hold,drain", "upgrade"):
        await trial.under_faults(mix, [(cell, contend) for cell in CORES * 2])
    trial.equal("P73", "the ways in which somebody won", len({key.split(":")[1] for key, _ in won}), 4)
    deletions: list[Command] = [("DEL", key) for key in await served(CORES[0], "KEYS", f"*{race}:*")]
    await ask_all(CORES[0], deletions)
