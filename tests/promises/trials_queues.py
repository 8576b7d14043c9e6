"""Every cell adds to streams and lists and takes from them, while cells fail and the map changes.

An *element* is `writer.number`, and a writer is one connection. A taker leaves a trace even if its reply is lost: a
pending entry, or the element in a second list. So every element can be accounted for.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

from layout import CELLS, CORES, HOLDS, TAGS
from resp import Command, Connection, Error, ask_all
from sessions import unique
from trial import Trial, local, served

MIXES = ("split,move,hold,drain", "kill,pause,isolate,cut,move", "kill-all,term,partition,flap,courier,retire")


def is_in_order(elements: Iterable[str]) -> bool:
    numbers = defaultdict(list)
    for element in elements:
        writer, number = element.split(".")
        numbers[writer].append(int(number))
    return all(a < b for each in numbers.values() for a, b in itertools.pairwise(each))


class Queue:
    promise: str

    def __init__(self, trial: Trial, key: str, takers: tuple[str, ...], gives_once: bool) -> None:
        self.trial, self.key, self.takers, self.gives_once = trial, key, takers, gives_once
        self.sent, self.saved, self.given = set[str](), set[str](), Counter[str]()
        self.unanswered_takes, self.replies = 0, dict[str, object]()

    def addition(self, element: str) -> Command:
        raise NotImplementedError

    async def take(self, connection: Connection) -> list[str]:
        raise NotImplementedError

    async def judge(self) -> None:
        raise NotImplementedError

    async def produce(self, _: str, connection: Connection) -> None:
        writer = unique() % 10**9
        for number in range(60):
            self.sent.add(element := f"{writer}.{number}")
            reply = await connection.call(*self.addition(element))
            if self.trial.is_served(reply, f"adding to {self.key}"):
                self.saved.add(element)
                self.replies[element] = reply
            elif reply.startswith("UNCERTAIN"):
                return
            else:
                self.sent.remove(element)
            if not await self.trial.rest(0.3):
                return

    async def consume(self, cell: str, connection: Connection) -> None:
        mine: list[str] = []
        while await self.trial.rest(0.04 * len(self.takers)):
            mine += (taken := await self.take(connection))
            self.given.update(taken)
            is_right = is_in_order(mine)
            self.trial.holds(self.promise, is_right, f"{self.key} gives {taken} again or too late, at {cell}")
            if not is_right:
                return

    async def ask_to_take(self, connection: Connection, *command: str | int) -> Any:
        self.unanswered_takes += 1
        reply = await connection.call(*command)
        self.unanswered_takes -= not str(reply).startswith("UNCERTAIN")
        return reply if self.trial.is_served(reply, f"taking from {self.key}") else None

    async def agreed(self, *command: str | int) -> Any:
        await served(CORES[0], *command)
        await self.trial.everywhere("P3", reply := await local(CORES[0], *command), *command)
        return reply

    def none(self, promise: str, what: str, elements: Iterable[str]) -> None:
        self.trial.equal(promise, f"the elements of {self.key} that {what}", sorted(elements), [])

    def judge_all(self, present: set[str]) -> None:
        self.trial.holds(self.promise, self.given, f"{self.key} gave nothing")
        self.none("P1", "are lost", (self.saved | set(self.given)) - present)
        self.none("P10", "were refused", present - self.sent)
        if self.gives_once:
            self.none(self.promise, "were given twice", (element for element, n in self.given.items() if n > 1))


class Stream(Queue):
    promise = "P70"

    def __init__(self, trial: Trial, key: str, takers: tuple[str, ...], gives_once: bool) -> None:
        super().__init__(trial, key, takers, gives_once)
        self.acknowledging, self.acknowledged = set[str](), set[str]()

    def addition(self, element: str) -> Command:
        return ("XADD", self.key, "*", "element", element)

    async def take(self, connection: Connection) -> list[str]:
        options: Command = ("COUNT", self.trial.rng.randint(1, 3), *["BLOCK", "200"] * self.trial.rng.randrange(2))
        reply = await self.ask_to_take(connection, "XREADGROUP", "GROUP", "g", "c", *options, "STREAMS", self.key, ">")
        entries = {fields[1]: entry_id for entry_id, fields in (reply[0][1] if reply else ())}
        if entries and self.trial.rng.random() < 0.8:
            self.acknowledging.update(entries)
            if self.trial.is_served(await connection.call("XACK", self.key, "g", *entries.values()), "XACK"):
                self.acknowledged.update(entries)
        return list(entries)

    async def judge(self) -> None:
        by_id = {entry_id: fields[1] for entry_id, fields in await self.agreed("XRANGE", self.key, "-", "+")}
        pending = {by_id[row[0]] for row in await served(CORES[0], "XPENDING", self.key, "g", "-", "+", 10**6)}
        await self.agreed("XPENDING", self.key, "g")
        self.judge_all(present := set(by_id.values()))
        self.none("P5", "were added twice", (element for element, n in Counter(by_id.values()).items() if n > 1))
        reply = await served(self.trial.rng.choice(CELLS), "XREADGROUP", "GROUP", "g", "c", "STREAMS", self.key, ">")
        rest = [fields[1] for _, fields in (reply[0][1] if reply else ())]
        self.trial.holds("P70", is_in_order(rest), f"{self.key} gives its last entries as {rest}")
        self.none("P70", "come as new after the merge", {*rest} & {*self.given, *pending, *self.acknowledging})
        self.none("P70", "are pending though acknowledged", pending & self.acknowledged)
        self.none("P70", "the group has skipped or forgotten", present - {*rest, *pending, *self.acknowledging})


class List(Queue):
    promise = "P71"

    def addition(self, element: str) -> Command:
        return ("RPUSH", self.key, element)

    async def take(self, connection: Connection) -> list[str]:
        words = (self.key, f"{self.key}:taken", "LEFT", "RIGHT")
        commands: list[Command] = [("LMOVE", *words), ("BLMOVE", *words, "0.2")]
        element = await self.ask_to_take(connection, *self.trial.rng.choice(commands))
        return [element] if element else []

    async def judge(self) -> None:
        left = await self.agreed("LRANGE", self.key, 0, -1)
        taken = Counter[str](await self.agreed("LRANGE", f"{self.key}:taken", 0, -1))
        self.judge_all({*left, *taken})
        self.trial.holds("P71", is_in_order(left), f"{self.key} ends as {left}")
        self.none("P71", "were moved and are still there", {*left} & {*taken})
        self.none("P71", "a move did not put in its target", self.given - taken)
        unasked = taken - self.given
        self.trial.holds("P71", unasked.total() <= self.unanswered_takes, f"nobody took {unasked} from {self.key}")


async def work(trial: Trial, mix: str, kinds: tuple[type[Queue], ...] = (Stream, List)) -> list[Queue]:
    ship = trial.rng.choice(list(HOLDS))
    places = [(tag, CELLS, False) for tag in TAGS] + [(HOLDS[ship][0], (ship,), "retire" not in mix)]
    every: list[Queue] = [kind(trial, f"{tag}queue:{unique()}", at, once) for tag, at, once in places for kind in kinds]
    for stream in (queue for queue in every if isinstance(queue, Stream)):
        reply = await served(CORES[0], "XGROUP", "CREATE", stream.key, "g", "$", "MKSTREAM")
        trial.holds("P70", not isinstance(reply, Error), f"XGROUP CREATE gets {reply}")
    await trial.level()
    producers = [(cell, queue.produce) for queue in every for cell in CELLS]
    await trial.under_faults(mix, [*producers, *((cell, queue.consume) for queue in every for cell in queue.takers)])
    for queue in every:
        await queue.judge()
    return every


async def queues(trial: Trial) -> None:
    """Disks are lost only at the end, when every replica has every write. So nothing is excused."""
    every = [queue for mix in MIXES for queue in await work(trial, mix)]
    await trial.level()
    await trial.under_faults("two-losses,move", [], seconds=5)
    for queue in every:
        await queue.judge()
    await ask_all(CORES[0], [("DEL", queue.key, f"{queue.key}:taken") for queue in every])
