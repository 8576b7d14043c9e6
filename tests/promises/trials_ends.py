"""Whatever copies a key must keep each end that concurrent deadlines have left in it."""

import asyncio
import itertools
import re
import subprocess
import time
from pathlib import Path

import keys
from layout import host
from resp import Command, Error, ask_all
from trial import Trial, transactions
from trials_merging import PHASE_SECONDS, PHASES, SHIPS, Story, play

KEYS, KINDS = 900, ("count", "hcount", "zcount", "set", "hash", "zset", "graph", "object", "string")
ENDS = (20, 25)  # in seconds after the history's planned end


async def copied_ends(trial: Trial) -> None:
    """Each copy is refused, or shows what its source does, before and after each end. No copy has the conflicts."""
    rng, start = trial.rng, time.time() + PHASES * PHASE_SECONDS
    names = [f"{{s}}source:{rng.choice(KINDS)}:{i}" for i in range(KEYS)]
    marks = {key: itertools.count() for key in names}

    def choose(story: Story) -> Command:
        dice = rng.random()
        if (dice < 0.6 or not story.steps) and (mark := next(marks[story.key])) < keys.MARKS:
            return keys.add(story.key, mark)[0]
        if dice < 0.92:
            return ("PEXPIREAT", story.key, int((start + rng.choice(ENDS)) * 1000))
        return rng.choice((("PERSIST", story.key), ("DEL", story.key)))

    async def run(*words: str | Path) -> subprocess.CompletedProcess[str]:
        command = [trial.cluster.program, *words, "--host", host(SHIPS[1])]
        return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)

    stories = [Story(key, keys.read(key)) for key in names]
    home = await play(trial, stories, choose)
    copies: dict[str, list[str]] = {key: [] for key in names}
    for cell, way in ((home, "copied"), (SHIPS[0], "renamed")):
        twins = [key.replace("source", way) for key in names]
        replies = await ask_all(cell, [("COPY", key, twin + "'") for key, twin in zip(names, twins, strict=True)])
        await ask_all(cell, [("RENAME", twin + "'", twin) for twin in twins])
        for key, twin, reply in zip(names, twins, replies, strict=True):
            copies[key] += [twin] * (not isinstance(reply, Error))
    for ending in ("jsonl", "csv"):
        export = await run("export", file := trial.cluster.folder / f"ends.{ending}", "--match", "{s}source:*")
        text = file.read_text()
        file.write_text(text.replace("{s}source:", f"{{s}}{ending}:"))
        done = await run("import", file)
        trial.holds("P48", done.returncode == 0, f"an import of {ending} fails: {done.stderr}")
        exported = set(re.findall(r"\{s\}source:\w+:\d+", text)) if export.returncode else set(names)
        for key in exported:
            copies[key].append(key.replace("source", ending))
    trial.holds("P35", sum(map(bool, copies.values())) > KEYS / 2, "most keys cannot be copied")
    await trial.level()
    for at in (0, ENDS[0] + 1, ENDS[1] + 1):
        await asyncio.sleep(start + at - time.time())
        for cell in (home, *SHIPS):
            replies = await transactions(cell, ([*map(keys.read, (key, *copies[key]))] for key in names))
            for story, (source, *others) in zip(stories, replies, strict=True):
                due = keys.decode(story.key, source)
                for twin, reply in zip(copies[story.key], others, strict=True):
                    got = keys.decode(twin, reply)
                    is_loser = keys.kind_of(twin) == "string" and not got  # which shows when the winner ends
                    trial.holds(
                        "P35", got == due or is_loser, f"after {at} s {twin} at {cell} is {got}, not {due}: {story}"
                    )
