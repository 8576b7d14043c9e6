"""Sessions write and read in each mode, while slots keep moving and cells restart by the runbook."""

from functools import partial

from layout import CELLS, CORES, TAGS
from resp import Connection, ask_all
from sessions import unique
from trial import Trial


async def use_through(trial: Trial, mix: str) -> None:
    name = unique()
    names = [f"{tag}restarts:{name}:{number}" for tag in TAGS for number in range(20)]

    async def use(mode: str, cell: str, connection: Connection) -> None:
        await connection.call("MESH", "READS", mode)
        seen = dict.fromkeys(names, 0)
        while await trial.rest(0.02):
            verb, key = trial.rng.choice(("INCR", "GET", "GET")), trial.rng.choice(names)
            if trial.is_served(reply := await connection.call(verb, key), what := f"{verb} {key} at {cell}, {mode},"):
                trial.holds("P7", int(reply or 0) >= seen[key], f"{what} gives {reply} after {seen[key]}")
                seen[key] = int(reply or 0)

    clients = [(cell, partial(use, mode)) for cell in CELLS for mode in ("MERGED", "STRICT") * 2]
    await trial.under_faults(mix, clients)
    late = [fault.cells for fault in trial.faults.record.faults if fault.kind == "term"]
    trial.equal("P39", "the restarts before which the cells did not catch up", late, [])
    await ask_all(CORES[0], [("DEL", key) for key in names])


async def moves(trial: Trial) -> None:
    """All of them fall on one tag that ships hold, so a slot often returns to a home that it has just left."""
    with trial.faults.aimed_at(TAGS[0]):
        await use_through(trial, "move,split")
        await use_through(trial, "move,split,latency")


async def restarts(trial: Trial) -> None:
    await use_through(trial, "upgrade,move,split")
