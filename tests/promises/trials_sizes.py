"""With no fault, values of 0 bytes to 16 MiB replace one another, and every replica must come to have each."""

import hashlib

from cluster import mesh
from layout import CORES
from resp import ask, ask_all
from sessions import unique
from trial import Trial, local

SMALL = (0, 1, 40, 41, 1023, 1024, 65_535, 65_537)  # on both sides of where a cell keeps or sends them in another way
LARGE = (1 << 20, (4 << 20) + 1, 16 << 20)


def digest(value: object) -> str:
    text = str(value)
    return f"{len(text)} bytes that begin {text[:40]!r}, with hash {hashlib.sha256(text.encode()).hexdigest()[:16]}"


async def replace(trial: Trial, writer: str, tag: str, histories: list[tuple[int, ...]]) -> None:
    """Each key takes the sizes of one history in turn."""
    keys = [f"{tag}sized:{unique()}" for _ in histories]
    replicas = (await mesh(writer, "LOCATE", keys[0]))["replicas"]
    for sizes in zip(*histories, strict=True):
        values = [trial.rng.randbytes(size // 2 + 1).hex()[:size] for size in sizes]
        for key, value in zip(keys, values, strict=True):
            reply = await ask(writer, "SET", key, value, patience=20)
            trial.equal("P22", f"a SET of {len(value)} bytes at {writer}", reply, "OK")
        await trial.level()
        for key, value, history in zip(keys, values, histories, strict=True):
            for cell in replicas:
                what = f"at {cell}, a key to which {writer} gives the sizes {history}"
                trial.equal("P3", what, digest(await local(cell, "GET", key)), digest(value))
    await ask_all(writer, [("DEL", key) for key in keys])


async def sizes(trial: Trial) -> None:
    for writer, tag in (("ship-2", "{b}"), (CORES[1], "{y}")):
        await replace(trial, writer, tag, [(old, new) for old in SMALL for new in SMALL])
        await replace(trial, writer, tag, [(41, size, 1024) for size in LARGE])
        await replace(trial, writer, tag, [(*LARGE, LARGE[0], 0)])
