"""With no fault, a key that a script does not declare has the promises of one that it does."""

import asyncio
import contextlib

from layout import CELLS, TAGS
from resp import Command, Connection, ask_all
from sessions import unique
from trial import Trial

WRITE = "redis.call('INCR', KEYS[1]); return redis.call('SET', ARGV[1], ARGV[2])"
READ = "redis.call('INCR', KEYS[1]); return redis.call('GET', ARGV[1])"
MORE_TAGS = tuple(f"{{script{i}}}" for i in range(15))  # so that every depot leads some


async def take_turns(trial: Trial, cell: str, is_pipelined: bool) -> list[str]:
    """A session and its scripts read each other's writes. Gives the keys that it then deleted."""
    deleted = []
    with contextlib.closing(await Connection.open(cell)) as connection:
        for tag in TAGS + MORE_TAGS:
            declared, key = f"{tag}declared:{unique()}", f"{tag}undeclared:{unique()}"
            steps: list[tuple[Command, object]] = [
                (("EVAL", WRITE, 1, declared, key, "first"), "OK"),
                (("GET", key), "first"),
                (("SET", key, "second"), "OK"),
                (("EVAL", READ, 1, declared, key), "second"),
                (("EVAL", WRITE, 1, declared, key, "third"), "OK"),
                (("DEL", key), 1),
                (("GETDEL", declared), "3"),
            ]
            commands, what = [command for command, _ in steps], f"the turns on {key} at {cell}"
            batches = [commands] if is_pipelined else [[command] for command in commands]
            replies = [reply for batch in batches for reply in await connection.pipeline(batch)]
            if all(trial.is_served(reply, f"one of {what}") for reply in replies):
                trial.equal("P6", what, replies, [due for _, due in steps])
                deleted.append(key)
    return deleted


async def undeclared(trial: Trial) -> None:
    deleted = await asyncio.gather(*(take_turns(trial, cell, way) for cell in CELLS for way in (False, True)))
    await trial.level()
    names = [key for some in deleted for key in some]
    for cell in CELLS:
        for key, reply in zip(names, await ask_all(cell, [("GET", key) for key in names]), strict=True):
            trial.equal("P4", f"{key} at {cell}, which was deleted after its script", reply, None)
