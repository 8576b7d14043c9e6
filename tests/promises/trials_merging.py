"""Random histories of deadlines and of documents, at three cells that part and meet.

They need no model of the merge. Each write runs in a `MULTI` between two reads, which say what its cell had seen.
"""

import asyncio
import itertools
import json
import random
import re
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import keys
from cluster import mesh
from resp import Command, Error, ask_all
from trial import Trial, transactions

SHIPS = ("ship-1", "ship-2")
PHASES, PHASE_SECONDS, SHORT_LIVES, LONG_LIFE = 6, 2, (1, 3, 6, 9), 1000
KEYS = 3000


@dataclass
class Step:
    cell: str
    at: float
    heard: dict[str, float]  # up to when it may have seen each cell's steps
    command: Command
    before: Any
    reply: Any
    after: Any

    def may_follow(self, other: "Step") -> bool:
        return other is not self and self.heard[other.cell] >= other.at


@dataclass
class Story:
    key: str
    read: Command
    steps: list[Step] = field(default_factory=list)

    def __str__(self) -> str:
        lines = (f"\n      {s.at:4.1f} {s.cell} saw {s.before}: {s.command[0]} {s.command[2:]}" for s in self.steps)
        return self.key + "".join(lines)


async def play(trial: Trial, stories: list[Story], choose: Callable[[Story], Command]) -> str:
    """Returns the home that took part, once all is level and every short life has ended."""
    home: str = (await mesh(SHIPS[0], "LOCATE", stories[0].key))["replicas"][0]
    cells, start = (home, *SHIPS), time.monotonic()
    heard = {cell: dict.fromkeys(cells, -1.0) for cell in cells}

    def meet(linked: set[str]) -> None:
        for cell in linked:
            heard[cell] = {origin: max(heard[other][origin] for other in linked) for origin in cells}

    for phase in range(PHASES):
        dark = trial.rng.choice((SHIPS, SHIPS, SHIPS[:1], SHIPS[1:], ())) if phase else ()
        with trial.dark(*dark):
            await asyncio.sleep(PHASE_SECONDS / 2)
            for cell in trial.rng.sample(cells, 3) * 2:
                meet(set(cells) - set(dark))
                heard[cell][cell] = at = time.monotonic() - start
                chosen = [(story, choose(story)) for story in stories if trial.rng.random() < 0.25]
                replies = await transactions(cell, ([story.read, command, story.read] for story, command in chosen))
                for (story, command), reply in zip(chosen, replies, strict=True):
                    trial.holds("P9", isinstance(reply, list), f"{cell} answers {command} with {reply}")
                    if isinstance(reply, list) and not isinstance(reply[1], Error):
                        story.steps.append(Step(cell, at, dict(heard[cell]), command, *reply))
            await asyncio.sleep(PHASE_SECONDS / 2)
            meet(set(cells) - set(dark))
    await trial.level()
    return home


async def deadlines(trial: Trial) -> None:
    rng = trial.rng
    names = [f"{{s}}life:{rng.choice(('count', 'hcount', 'set', 'hash', 'zset'))}:{i}" for i in range(KEYS)]
    stories = [Story(key, keys.read(key)) for key in names]
    marks = {key: itertools.count() for key in names}

    def choose(story: Story) -> Command:
        dice = rng.random()
        if (dice < 0.55 or not story.steps) and (mark := next(marks[story.key])) < keys.MARKS - 1:
            return keys.add(story.key, mark)[0]
        if dice < 0.85:
            return ("EXPIRE", story.key, rng.choice(SHORT_LIVES))
        return rng.choice((("PERSIST", story.key), ("EXPIRE", story.key, LONG_LIFE), ("DEL", story.key)))

    async def look(cell: str, *first: Callable[[str], Command]) -> list[tuple[set[int], int]]:
        each = ([*(command(s.key) for command in first), s.read, ("PTTL", s.key)] for s in stories)
        replies = await transactions(cell, each)
        return [(set(keys.decode(key, reply[-2])), reply[-1]) for key, reply in zip(names, replies, strict=True)]

    home = await play(trial, stories, choose)
    met = await look(home)
    await asyncio.sleep(max(SHORT_LIVES) + 1)
    ended, *at_ships = [await look(cell) for cell in (home, *SHIPS)]
    written = await look(home, lambda key: keys.add(key, keys.MARKS - 1)[0])
    lengthened = await look(home, lambda key: ("EXPIRE", key, LONG_LIFE))
    for i, story in enumerate(stories):
        (early, life), final = met[i], ended[i][0]
        for claim, is_true in {
            "the replicas agree": all(view[i][0] == final for view in at_ships),
            "nothing comes back by itself": final <= early,
            f"{early} stays while PTTL says {life}": final == early or 0 <= life < 60_000,
            f"a write brings nothing back, as in {written[i][0]}": written[i][0] == final | {keys.MARKS - 1},
            f"EXPIRE brings nothing back, as in {lengthened[i][0]}": lengthened[i][0] == written[i][0],
            "a long life keeps what it saw": kept(story) <= final,
            "a short life ends what it saw": not ended_marks(story) & final,
        }.items():
            trial.holds("P35", is_true, f"untrue that {claim}: it ends as {final}, {story}")


def is_long(step: Step) -> bool:
    return step.command[0] == "PERSIST" or step.command[::2] == ("EXPIRE", LONG_LIFE)


def kept(story: Story) -> set[int]:
    """What a long life saw, if no shorter one may have followed it, and no `DEL` may have seen that or the mark."""
    cuts = [step for step in story.steps if step.command[0] in ("DEL", "EXPIRE") and not is_long(step)]
    lasting = [step for step in story.steps if is_long(step) and not any(cut.may_follow(step) for cut in cuts)]
    marks = {mark for step in lasting for mark in keys.decode(story.key, step.before)}
    deletions = [step for step in cuts if step.command[0] == "DEL"]
    removed = [step.command for step in story.steps if any(deletion.may_follow(step) for deletion in deletions)]
    return {mark for mark in marks if keys.add(story.key, mark)[0] not in removed}


def ended_marks(story: Story) -> set[int]:
    """What the longest life saw, if that was a short one that no other may have followed, and nothing was deleted."""
    lives = [step for step in story.steps if step.command[0] == "EXPIRE" and step.reply == 1]
    if not lives or any(is_long(step) or step.command[0] == "DEL" for step in story.steps):
        return set()
    longest = max(lives, key=lambda step: step.at + int(step.command[2]))
    rivals = [step for step in lives if step.at + int(step.command[2]) > longest.at + int(longest.command[2]) - 1]
    is_alone = rivals == [longest] and not any(step.may_follow(longest) for step in lives)
    return set(keys.decode(story.key, longest.before)) if is_alone else set()


def values_in(text: object) -> set[str]:
    return set(re.findall(r"v\d+", str(text)))


def edit(key: str, rng: random.Random, value: Callable[[], str]) -> Command:
    member = rng.choice(("a", "b", "o.a", "o.b"))
    whole = {"a": value(), "o": {"a": value(), "b": value()}, "l": [value(), value()]}
    edits: list[Command] = [
        ("JSON.SET", key, "$", json.dumps(whole)),
        ("JSON.SET", key, f"$.{member}", json.dumps(value())),
        ("JSON.SET", key, "$.o", json.dumps({"a": value()})),
        ("JSON.SET", key, "$.l[0]", json.dumps(value())),
        ("JSON.MERGE", key, "$", json.dumps({"o": {rng.choice("ab"): value()}})),
        ("JSON.DEL", key, f"$.{rng.choice((member, 'o'))}"),
        ("JSON.ARRAPPEND", key, "$.l", json.dumps(value())),
        ("JSON.ARRINSERT", key, "$.l", 0, json.dumps(value())),
        ("JSON.ARRPOP", key, "$.l", rng.choice((0, -1))),
    ]
    return rng.choice(edits)


async def documents(trial: Trial) -> None:
    """Each saved value shows, is listed, or was replaced by a write that may have seen it. None that went returns."""
    rng, numbers = trial.rng, itertools.count()
    stories = [Story(key := f"{{s}}document:{i}", ("JSON.GET", key)) for i in range(KEYS // 3)]
    mortal = {story.key for story in stories[::3]}

    def choose(story: Story) -> Command:
        if story.key in mortal and rng.random() < 0.2:
            return ("EXPIRE", story.key, rng.choice(SHORT_LIVES))
        return edit(story.key, rng, lambda: f"v{next(numbers)}")

    home = await play(trial, stories, choose)
    await asyncio.sleep(max(SHORT_LIVES) + 1)
    views = [await transactions(cell, ([story.read] for story in stories)) for cell in (home, *SHIPS)]
    conflicts = await ask_all(home, [("MESH", "CONFLICTS", story.key) for story in stories])
    for story, listed, final, *others in zip(stories, conflicts, *views, strict=True):
        saved = {value for step in story.steps for value in values_in(step.after) - values_in(step.before)}
        saved &= values_in([step.command for step in story.steps])
        gone = {value for step in story.steps for value in values_in(step.before) - values_in(step.after)}
        lost = set() if story.key in mortal else saved - gone - values_in(final) - values_in(listed) - hidden(story)
        ending = f"it ends as {final} with the conflicts {listed}, {story}"
        trial.holds("P3", others == [final] * 2, f"the ships have {others}: {ending}")
        trial.holds("P37", not gone & values_in(final), f"{gone & values_in(final)} came back: {ending}")
        trial.holds("P34", not lost, f"{lost} neither shows nor is listed: {ending}")


def hidden(story: Story) -> set[str]:
    """Values that may have lost before a later write replaced their place, which takes them off the list."""
    values: set[str] = set()
    for first, later in itertools.combinations(story.steps, 2):
        places = str(first.command[2]), str(later.command[2])
        is_over = places[0].startswith(places[1]) or places[1].startswith(places[0])
        if is_over and later.may_follow(first):
            values |= values_in(first.command)
    return values
