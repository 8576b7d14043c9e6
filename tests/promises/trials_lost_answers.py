"""What becomes of decisions whose answers are lost, and of appends, which are decisions too."""

import contextlib
import itertools
import time
from collections import Counter, defaultdict
from functools import partial

from layout import CELLS, CORES, HOLDS, SOMETIMES_HELD, TAGS
from resp import Command, Connection, Error, ask_all
from sessions import unique
from settling import tidy
from trial import Trial, local, served

ASKERS = [
    (tag, cell) for tag in TAGS for cell in CELLS if cell in CORES or tag not in (*HOLDS[cell], SOMETIMES_HELD)
]  # the cells that ask a tag's leader
ELEMENTS = 20_000


def is_uncertain(reply: object) -> bool:
    return isinstance(reply, Error) and reply.startswith("UNCERTAIN")


async def lost_decisions(trial: Trial) -> None:
    """A decision on a new key is followed by a plain write at its cell, which must come last whatever the reply was."""
    rng, allowed, uncertain = trial.rng, dict[str, set[str | None]](), list[str]()
    stories: dict[str, str] = {}

    async def use(tag: str, cell: str, connection: Connection) -> None:
        with contextlib.closing(await Connection.open(cell)) as other:
            while await trial.rest(0.02):
                key = f"{tag}decided:{unique()}"
                decisions: list[Command] = [
                    ("SET", key, "decided", "NX"),
                    ("APPEND", key, "decided"),
                    ("GETSET", key, "decided"),
                    ("EVAL", "return redis.call('SET', KEYS[1], 'decided')", 1, key),
                ]
                allowed[key], stories[key] = {None, "decided"}, f"{trial.age():.2f} s in at {cell}"
                reply = await connection.call(*(decision := rng.choice(decisions)))
                stories[key] += f", {decision[0]} got {reply}"
                if is_uncertain(reply):
                    uncertain.append(key)
                else:
                    allowed[key] = {None if isinstance(reply, Error) else "decided"}
                    if rng.random() < 0.7:
                        continue
                # Another connection's write is concurrent if the leader stays out of reach, and then wins as the later.
                writer, value = rng.choice(((connection, None), (connection, "plain"), (other, "plain")))
                allowed[key], before = {*allowed[key], value}, allowed[key]
                reply = await (writer.call("SET", key, value) if value else writer.call("DEL", key))
                stories[key] += f", and {'its' if writer is connection else 'another'} write of {value} got {reply}"
                if not is_uncertain(reply):
                    allowed[key] = before if isinstance(reply, Error) else {value}

    for mix in ("pause,blink,kill,move", "one-way,cut,isolate,flap,latency"):
        await trial.under_faults(mix, [(cell, partial(use, tag)) for tag, cell in ASKERS], seconds=20)
    trial.holds("P130", uncertain, "no decision got UNCERTAIN")
    replies = await ask_all(CORES[0], [("GET", key) for key in allowed])
    for (key, values), reply in zip(allowed.items(), replies, strict=True):
        trial.holds("P130", reply in values, f"{key} ends as {reply}: {stories[key]}")
    for key in uncertain:
        await trial.everywhere("P3", await local(CORES[0], "GET", key), "GET", key)
    await tidy(list(allowed))


async def lost_pops(trial: Trial) -> None:
    """No disk is lost, so an element may go only with a pop whose connection breaks."""
    name, given, broken = unique(), defaultdict[str, set[str]](set), Counter[str]()

    async def pop(tag: str, _: str, connection: Connection) -> None:
        key = f"{tag}popped:{name}"
        pops: list[Command] = [("LPOP", key), ("RPOP", key), ("BLPOP", key, 1)]
        while await trial.rest(0.02):
            broken[key] += 1
            reply = await connection.call(*trial.rng.choice(pops))
            broken[key] -= 1
            if trial.is_served(reply, f"a pop of {key}") and reply:
                given[key].add(reply[1] if isinstance(reply, list) else reply)

    for tag in TAGS:
        await served(CORES[0], "RPUSH", f"{tag}popped:{name}", *range(ELEMENTS))
    await trial.level()
    for mix in ("blink,move,latency", "one-way,latency", "pause,term,move,latency"):
        await trial.under_faults(mix, [(cell, partial(pop, tag)) for tag, cell in ASKERS])
    for key, its in given.items():
        left = await served(CORES[0], "LRANGE", key, 0, -1)
        lost = sorted({*map(str, range(ELEMENTS))} - its - {*left})
        trial.holds("P153", len(lost) <= broken[key], f"{key} has lost {lost}, with {broken[key]} broken pops")
        trial.equal("P153", f"the elements that {key} has given and still has", its & {*left}, set())
        trial.equal("P153", f"the elements that {key} has twice", len(left) - len({*left}), 0)
    await tidy(list(given))


async def appends(trial: Trial) -> None:
    """With no fault, no depot's append replaces another's."""
    name, numbers, saved = unique(), itertools.count(), defaultdict[str, list[str]](list)

    async def append(tag: str, cell: str, connection: Connection) -> None:
        while await trial.rest(0.03):
            key, mark = f"{tag}appended:{name}:{int(time.monotonic())}", str(next(numbers))
            if trial.is_served(await connection.call("APPEND", key, f"{mark} "), f"APPEND of {key} at {cell}"):
                saved[key].append(mark)

    await trial.under_faults("split,move,hold,drain", [(cell, partial(append, tag)) for tag, cell in ASKERS])
    for key, marks in saved.items():
        trial.equal("P154", f"the marks of {key}", sorted((await served(CORES[0], "GET", key)).split()), sorted(marks))
    await tidy(list(saved))
