"""Takers trim what they were given, claim what others left, and remove what they have seen, while cells fail."""

from collections import Counter

from layout import CELLS, CORES, SHIPS
from resp import Command, Connection, Error, ask_all
from sessions import unique
from trial import Trial, served
from trials_queues import MIXES, List, Stream, is_in_order, work

LATE_ENTRIES = 1500
# A trimmed entry need not stay pending, so a taker whose reply is lost has to leave another trace.
TAKE_AND_NOTE = """local reply = redis.call('XREADGROUP', 'GROUP', 'g', 'c', 'COUNT', 3, 'STREAMS', KEYS[1], '>')
for _, entry in ipairs(reply and reply[1][2] or {}) do redis.call('SADD', KEYS[2], entry[1]) end
return reply"""


class TrimmedStream(Stream):
    """A trim stops at an entry that the group was given, so whatever else it could take came late."""

    async def take(self, connection: Connection) -> list[str]:
        reply = await self.ask_to_take(connection, "EVAL", TAKE_AND_NOTE, 2, self.key, f"{self.key}:taken")
        entries = {fields[1]: entry_id for entry_id, fields in (reply[0][1] if reply else ())}
        if entries:
            await self.trial.rest(self.trial.rng.choice((0, 0, 0.5)))
            self.trial.is_served(await connection.call("XTRIM", self.key, "MINID", [*entries.values()][-1]), "XTRIM")
        return list(entries)

    async def judge(self) -> None:
        left = {entry_id for entry_id, _ in await self.agreed("XRANGE", self.key, "-", "+")}
        taken = await served(CORES[0], "SMEMBERS", f"{self.key}:taken")
        await self.trial.everywhere("P70", len(left), "XLEN", self.key)
        self.trial.holds("P70", len(left) < len(self.saved), f"nothing of {self.key} was trimmed")
        self.none("P70", "were trimmed before the group had them", {*map(str, self.replies.values())} - {*left, *taken})


class ClaimedStream(Stream):
    async def take(self, connection: Connection) -> list[str]:
        if self.trial.rng.random() < 0.7:
            return await super().take(connection)
        reply = await connection.call("XAUTOCLAIM", self.key, "g", f"heir{self.trial.rng.randrange(3)}", 20, 0)
        if self.trial.is_served(reply, "XAUTOCLAIM") and reply[1]:
            entry_id, (_, element) = self.trial.rng.choice(reply[1])
            self.acknowledging.add(element)
            if self.trial.is_served(await connection.call("XACK", self.key, "g", entry_id), "XACK"):
                self.acknowledged.add(element)
                if self.trial.is_served(
                    again := await connection.call("XCLAIM", self.key, "g", "c", 0, entry_id), "XCLAIM"
                ):
                    self.trial.equal("P70", f"a claim of what its session has acknowledged in {self.key}", again, [])
        return []


class WeededList(List):
    def __init__(self, trial: Trial, key: str, takers: tuple[str, ...], gives_once: bool) -> None:
        super().__init__(trial, key, takers, gives_once)
        self.removing, self.removed = set[str](), set[str]()

    async def take(self, connection: Connection) -> list[str]:
        if self.trial.is_served(seen := await connection.call("LRANGE", self.key, 0, 9), "LRANGE") and seen:
            self.removing.add(element := self.trial.rng.choice(seen))
            if self.trial.is_served(count := await connection.call("LREM", self.key, 0, element), "LREM") and count:
                self.removed.add(element)
        self.trial.is_served(await connection.call("LTRIM", self.key, 0, 10**6), "LTRIM")
        return []

    async def judge(self) -> None:
        left = await self.agreed("LRANGE", self.key, 0, -1)
        self.trial.holds("P71", self.removed and is_in_order(left), f"{self.key} ends as {left}")
        self.none("P1", "are lost", self.saved - self.removing - {*left})
        self.none("P4", "were removed and are still there", self.removed & {*left})
        self.none("P10", "were refused, or are there twice", Counter(left) - Counter(self.sent))


async def trims(trial: Trial) -> None:
    """A trim spares an entry for at most the horizon, so a short one leaves that unchecked."""
    kinds = (ClaimedStream, WeededList, *[TrimmedStream] * (trial.faults.record.horizon > 600))
    every = [queue for mix in MIXES for queue in await work(trial, mix, kinds)]
    await ask_all(CORES[0], [("DEL", queue.key, f"{queue.key}:taken") for queue in every])


async def trim_at_return(trial: Trial, mix: str) -> None:
    key = f"{{s}}capped:{unique()}"

    async def add(cell: str, connection: Connection) -> None:
        """A ship that has yet to merge the core's entries may trim its own."""
        while await trial.rest(0.05):
            groups = await connection.call("XINFO", "GROUPS", key)
            if cell in CORES or (isinstance(groups, list) and len(groups) == 2):
                await connection.call("XADD", key, "MAXLEN", trial.rng.choice("=~"), 100, "*", "fresh", cell)

    await served(CORES[0], "XGROUP", "CREATE", key, "early", "$", "MKSTREAM")
    await trial.level()
    with trial.dark(*SHIPS):
        entry: Command = ("XADD", key, "*", "ballast", "x" * trial.rng.choice((1, 500)))
        late = {entry_id for ship in SHIPS for entry_id in await ask_all(ship, [entry] * LATE_ENTRIES)}
        await ask_all(CORES[0], [entry] * LATE_ENTRIES)
        await served(CORES[0], "XREADGROUP", "GROUP", "early", "c", "NOACK", "STREAMS", key, ">")
        await served(CORES[0], "XGROUP", "CREATE", key, "new", "$")
    await trial.under_faults(mix, [(cell, add) for cell in CELLS], seconds=6)
    for group in ("early", "new"):
        reply = await served(trial.rng.choice(CELLS), "XREADGROUP", "GROUP", group, "c", "STREAMS", key, ">")
        lost = {each for each in late if not isinstance(each, Error)} - {entry_id for entry_id, _ in reply[0][1]}
        trial.equal("P70", f"the late entries that trims took from the group {group}, in {mix}", len(lost), 0)
    await served(CORES[0], "DEL", key)


async def late_trims(trial: Trial) -> None:
    """Three ships return with old entries, which no group reads while every cell adds with `MAXLEN`."""
    for mix in ("move,split", "kill,term,flap", "kill-all,move") * (trial.faults.record.horizon > 600):
        await trim_at_return(trial, mix)


async def late_claims(trial: Trial) -> None:
    """A consumer is given a ship's late entries and dies. Its heir claims them after every depot has trimmed."""
    if trial.faults.record.horizon <= 600:
        return
    key, depot = f"{{s}}claimed:{unique()}", trial.rng.choice(CORES)
    add: Command = ("XADD", key, "MAXLEN", 200, "*", "field", "value")
    await served(depot, "XGROUP", "CREATE", key, "g", "$", "MKSTREAM")
    await trial.level()
    with trial.dark(*SHIPS):
        late = {entry_id for ship in SHIPS for entry_id in await ask_all(ship, [add] * 20)}
        await ask_all(depot, [add] * 300)
        await served(depot, "XREADGROUP", "GROUP", "g", "c", "NOACK", "STREAMS", key, ">")
    await trial.level()
    reply = await served(depot, "XREADGROUP", "GROUP", "g", "c", "STREAMS", key, ">")
    given = {entry_id for entry_id, _ in reply[0][1]} if isinstance(reply, list) else reply
    trial.equal("P70", "the late entries that the group is given", given, late)
    for cell in CORES:
        trial.is_served(await served(cell, *add), "XADD")
    await trial.level()
    _, claimed, gone = await served(trial.rng.choice(CORES), "XAUTOCLAIM", key, "g", "heir", 0, 0)
    lost = late - {entry_id for entry_id, _ in claimed}
    trial.equal("P70", "the pending late entries that cannot be claimed, and are gone", (len(lost), len(gone)), (0, 0))
    await served(depot, "DEL", key)
