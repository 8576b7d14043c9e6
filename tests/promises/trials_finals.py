"""`MESH FINAL` beside writes at every cell, under faults.

Each place exists at first, and gets one final removal at most. So a writer that finds it absent has that removal.
"""

import asyncio
import json
from dataclasses import dataclass, field
from typing import Any

from layout import CELLS, CORES, TAGS
from resp import Command, Connection, Error, ask_all
from sessions import unique
from trial import Trial, served

MIXES = ("isolate,courier,kill", "partition,cut,move,split,hold")
KEYS_OF_A_KIND, MEMBERS = 12, 3
# A write, its removal and a read that gives nothing if the place is absent. `@` is the member, and `#` a new number.
KINDS = (
    ("SET K #", "DEL K", "EXISTS K"),
    ("RPUSH K #", "DEL K", "EXISTS K"),
    ("HSET K @ #", "DEL K", "EXISTS K"),
    ("HSET K @ #", "HDEL K @", "HEXISTS K @"),
    ("SADD K @", "SREM K @", "SISMEMBER K @"),
    ("ZINCRBY K # @", "ZREM K @", "ZSCORE K @"),
    ("EDGE.ADD K @ port #", "EDGE.DEL K @ port", "EDGE.GET K @ port"),
)


@dataclass
class Place:
    key: str
    member: str
    kind: tuple[str, str, str]
    # What is known of its removal, and of a write that had seen that: None if none can have run, and True if one has.
    is_removed: bool | None = None
    is_ended: bool | None = None
    log: list[str] = field(default_factory=list)

    def command(self, which: int) -> Command:
        words = {"K": self.key, "@": self.member, "#": str(unique() % 10**9 + 1)}
        return tuple(words.get(word, word) for word in self.kind[which].split())


async def remove(trial: Trial, place: Place, cell: str, connection: Connection) -> None:
    final: Command = ("MESH", "FINAL", *place.command(1))
    script = "return redis.call('MESH', 'FINAL', ARGV[1], KEYS[1], unpack(ARGV, 2))"
    ways: list[list[Command]] = [
        [final],
        [("MESH", "ONCE", unique(), *final)],
        [("MULTI",), final, ("EXEC",)],
        [("EVAL", script, 1, place.key, final[2], *final[4:])],
    ]
    place.is_removed = False
    reply = (await connection.pipeline(way := trial.rng.choice(ways)))[-1]
    place.log.append(f"{trial.age():.1f} {cell}: {way} gives {reply}")
    if trial.is_served(reply, f"{final} at {cell}"):
        trial.holds("P152", reply in (1, [1]), f"the first removal of {place} gives {reply}")
        place.is_removed = True
    elif not reply.startswith("UNCERTAIN"):
        place.is_removed = None


async def write(trial: Trial, place: Place, cell: str, connection: Connection) -> None:
    """Most go ahead only if the place exists, and so can end nothing."""
    change, read = place.command(0), place.command(2)
    if trial.rng.random() < 0.9:
        check, run = (f"redis.call({', '.join(repr(str(word)) for word in words)})" for words in (read, change))
        script = f"local found = {check}; if found and found ~= 0 then {run} end; return found"
        trial.is_served(await connection.call("EVAL", script, 1, place.key), f"a write to {place.key} at {cell}")
        return
    was_ended, place.is_ended = place.is_ended, bool(place.is_ended)
    reply = (await connection.pipeline([("MULTI",), read, change, ("EXEC",)]))[-1]
    place.log.append(f"{trial.age():.1f} {cell}: {change} after {reply}")
    if trial.is_served(reply, f"{change} at {cell}") and not reply[0]:
        trial.holds("P152", place.is_removed is not None, f"{cell} lacks {place}")
        place.is_ended = True
    elif not (isinstance(reply, Error) and reply.startswith("UNCERTAIN")):
        place.is_ended = was_ended


async def judge(trial: Trial, places: list[Place]) -> None:
    views: list[list[Any]] = [[await served(cell, *place.command(2)) for place in places] for cell in CELLS]
    for place, *shown in zip(places, *views, strict=True):
        trial.holds("P3", shown == shown[:1] * len(CELLS), f"the cells show {shown} of {place}")
        if place.is_removed is None or place.is_ended:
            trial.holds("P152", shown[0], f"nothing shows of {place}")
        elif place.is_removed and place.is_ended is None:
            trial.holds("P152", not shown[0], f"{shown[0]} has come back at {place}")


async def in_the_dark(trial: Trial) -> None:
    """What a dark ship wrote, before the removal or after it, is listed under its name."""
    places = [Place(f"{{a}}final:{unique()}", "m", kind) for kind in KINDS * 2]
    with trial.dark("ship-1"):
        await ask_all("ship-1", [place.command(0) for place in places[::2]])
        await asyncio.gather(*(served(CORES[0], "MESH", "FINAL", *place.command(1)) for place in places))
        await ask_all("ship-1", [place.command(0) for place in places[1::2]])
    await trial.level()
    for place in places:
        await trial.everywhere("P152", 0, "EXISTS", place.key)
        listed = json.loads(await served(CORES[0], "MESH", "CONFLICTS", place.key))
        trial.equal("P152", f"who lost at {place}", [lost["cell"] for lost in listed], ["ship-1"])


async def run(trial: Trial, mix: str) -> None:
    keys = [(f"{tag}final:{unique()}", kind) for tag in TAGS for kind in KINDS for _ in range(KEYS_OF_A_KIND)]
    places = [Place(key, f"m{i}", kind) for key, kind in keys for i in range(1 if kind[1] == "DEL K" else MEMBERS)]
    await ask_all(CORES[0], [place.command(0) for place in places])
    await trial.level()
    busy: set[int] = set()

    async def use(cell: str, connection: Connection) -> None:
        while await trial.rest(0.01):
            if (index := trial.rng.randrange(len(places))) not in busy:
                place = places[index]
                busy.add(index)
                try:
                    act = remove if place.is_removed is None and trial.rng.random() < 0.15 else write
                    await act(trial, place, cell, connection)
                finally:
                    busy.remove(index)

    await trial.under_faults(mix, [(cell, use) for cell in CELLS * 2])
    await judge(trial, places)
    await ask_all(CORES[0], [("DEL", key) for key, _ in keys])


async def finals(trial: Trial) -> None:
    await in_the_dark(trial)
    for mix in MIXES:
        await run(trial, mix)
