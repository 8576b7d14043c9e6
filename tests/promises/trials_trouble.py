"""The fields that show a fleet's trouble must be right within 30 s of each fault, and of its end."""

import asyncio
import os
import shutil
import time
from collections.abc import Callable
from typing import Any

from cluster import mesh
from faults import between
from layout import CELLS, CORES
from resp import ask
from sessions import unique
from trial import Trial, served

AGE_MAX = 30


async def says(trial: Trial, cell: str, row: str, what: str, is_right: Callable[[Any], object]) -> None:
    """Of that cell's row in the fleet, or with no name of its own status."""
    deadline = time.monotonic() + AGE_MAX
    while True:
        shown = await mesh(cell, "FLEET" if row else "STATUS")
        shown = next((each for each in shown or [] if each["name"] == row), None) if row else shown
        if (shown and is_right(shown)) or time.monotonic() > deadline:
            break
        await asyncio.sleep(0.3)
    trial.holds("P44", shown and is_right(shown), f"{what}, {cell} shows {shown}")


async def side_knows(trial: Trial, side: list[str], can_change: bool) -> None:
    """These depots reach each other, and no other."""
    slots = await mesh(side[0], "SLOTS")
    short = sum(sum(home in side for home in slot["homes"]) < trial.faults.record.copies for slot in slots)
    due = {"map_can_change": can_change, "slots_short_of_copies": short}
    for cell in side:
        await says(trial, cell, "", f"where {due} was due", lambda status: due.items() <= status.items())
    reply = await ask(side[0], "MESH", "PRIORITY", "{y}", 0, patience=20)
    trial.equal("P44", f"whether a change at {side[0]} is made, which gets {reply},", reply == "OK", can_change)


async def quorums(trial: Trial) -> None:
    depots = trial.rng.sample(CORES, len(CORES))
    few, most = depots[:2], depots[2:]
    for cell in CELLS:
        await says(trial, few[0], cell, "as to voters", lambda row: row["voter"] == (row["name"] in CORES))
    with trial.faults.severed("partition", few, between(few, set(CELLS) - set(few))):
        await asyncio.gather(side_knows(trial, few, False), side_knows(trial, most, True))
        # A voter that starts must hear three others.
        await trial.faults.kill(cell=most[0])
        await side_knows(trial, most, False)
    await trial.level()
    await side_knows(trial, depots, True)


async def vitals(trial: Trial) -> None:
    ship, noise, asked = "ship-1", f"{{b}}trouble:{unique()}", trial.rng.choice(CORES)
    filler = trial.cluster.data(ship) / "filler"

    def free_bytes() -> int:
        return shutil.disk_usage(filler.parent).free

    def is_fresh(row: Any) -> bool:
        return bool(abs((row["disk_free_bytes"] or 0) - free_bytes()) < 8 << 20)

    async def keep_full(file: int) -> None:
        """The store may still give back the space of earlier trials' keys."""
        while True:
            os.posix_fallocate(file, 0, os.fstat(file).st_size + max(1, free_bytes() - (10 << 20)))
            await asyncio.sleep(0.2)

    with trial.faults.noted("full-disk", "disk", ship), filler.open("wb") as file:
        filling = asyncio.create_task(keep_full(file.fileno()))
        for cell in (ship, asked):
            await says(trial, cell, ship, "with a full disk", lambda row: row["writable"] is False and is_fresh(row))
        filling.cancel()
        filler.unlink()
    await says(trial, asked, ship, "with room again", lambda row: row["writable"] and is_fresh(row))

    trial.equal("P44", "LIMIT", await ask(asked, "MESH", "LIMIT", "ship-2", "DAILY", "1MB", patience=20), "OK")
    for _ in range(12):
        await served("ship-2", "SET", noise, os.urandom(100_000).hex())
        await ask("ship-2", "WAIT", 1, 500)
    await says(trial, "ship-2", "", "past its quota", lambda status: status["at_quota"])
    await served("ship-2", "DEL", noise)
    since = time.monotonic()
    await says(trial, asked, "ship-2", "with a removal held back", lambda row: row["stalled_seconds"] > 0)
    await says(trial, asked, "ship-2", "then", lambda row: row["stalled_seconds"] < time.monotonic() - since + 15)
    with trial.dark("ship-2"):
        await says(trial, asked, "ship-2", "in the dark", lambda row: not row["stalled_seconds"] and row["writable"])
    trial.equal("P44", "LIMIT", await ask(asked, "MESH", "LIMIT", "ship-2", "OFF", patience=20), "OK")
    await trial.level()
    for cell in CELLS:
        await says(trial, asked, cell, "with all sent", lambda row: row["stalled_seconds"] == 0)
