"""A load that must get just the replies that a lone cell gives, whatever fails.

Between two times when all cells are level, only one session uses a family of keys. So no two writes are concurrent,
and nothing is excused. Each request that is served is then sent to the lone cell, the *mirror*.
"""

import asyncio
import contextlib
import itertools
import re
from collections import Counter
from collections.abc import AsyncIterator
from typing import Any

from drawn import CALL_ALL, Drawn, whole_reads
from judge_refusals import REFUSALS
from layout import CELLS, CORES, HOLDS, TAGS
from resp import Command, Connection, Error, ask_all
from sessions import unique
from trial import Client, Trial, eventually, served
from trials_apart import CORE, own_cluster, start_all

FAMILIES_A_TAG, FAMILIES_A_SESSION, SESSIONS_A_CELL = 40, 2, 2
INDEXED = {"HASH": "m0", "JSON": "$.n"}


class Family(Drawn):
    def __init__(self, trial: Trial, tag: str) -> None:
        super().__init__(f"{tag}mirrored:{unique()}:", trial.rng)
        self.tag, self.is_spoiled, self.story = tag, False, list[str]()
        self.in_doubt: list[Command] = []  # a request that may or may not have run


def is_refusal(reply: object) -> bool:
    return isinstance(reply, Error) and reply.startswith((*REFUSALS, "MISCONF", "EXECABORT", "CLOSED"))


def is_same(got: object, due: object) -> bool:
    """A group's `entries-read` and `lag` are counted once several cells have written, where a lone cell has nil."""
    return len({re.sub(r"'entries-read', \w+, 'lag', \w+", "", repr(reply)) for reply in (got, due)}) == 1


async def reflect(mirror: Connection, request: list[Command]) -> Any:
    """Also waits until a key that the request lets expire has done so."""
    reply = (await mirror.pipeline(request))[-1]
    await asyncio.sleep(0.02 * (request[0][0] == "PEXPIRE"))
    return reply


class Mirror:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.families, self.free = trial, list[Family](), list[Family]()
        self.hushed, self.asking = Counter[str](), Counter[str]()

    @contextlib.asynccontextmanager
    async def hush(self, *cells: str) -> AsyncIterator[None]:
        """Meanwhile those cells have no request to answer."""
        self.hushed.update(cells)
        while any(self.asking[cell] for cell in cells):
            await asyncio.sleep(0.005)
        yield
        self.hushed.subtract(cells)

    def take_family(self, cell: str) -> list[Family]:
        tag = self.trial.rng.choice(TAGS + HOLDS.get(cell, ()) * 3)
        taken = [family for family in self.free if family.tag == tag][:1]
        self.free = [family for family in self.free if family not in taken]
        return taken

    def differs(self, family: Family, promise: str, what: str, got: object, due: object) -> None:
        family.is_spoiled = True
        self.trial.out.broken(promise, "", f"{family.prefix} {what:.200}: got {got!s:.200}, and {due!s:.200} was due")
        story = "\n".join([*family.story, what, str(got), str(due)]).replace(family.prefix, "")
        (self.trial.cluster.folder / f"{family.prefix}.story").write_text(story.replace(repr(CALL_ALL), "…"))

    async def send(self, cell: str, connection: Connection, mirror: Connection, families: list[Family]) -> None:
        for family in families:
            family.in_doubt = family.request()
            family.story.append(f"{self.trial.age():.3f} at {cell}: {family.in_doubt}")
        replies = iter(await connection.pipeline([command for family in families for command in family.in_doubt]))
        for family in families:
            reply = [next(replies) for _ in family.in_doubt][-1]
            family.story[-1] += f" -> {reply!s:.100}"
            if not is_refusal(reply):
                self.trial.out.checked["P6"] += 1
                if not is_same(reply, due := await reflect(mirror, family.in_doubt)):
                    self.differs(family, "P6", f"{self.trial.age():.1f} s in, at {cell}, {family.in_doubt}", reply, due)
            if not str(reply).startswith("UNCERTAIN"):
                family.in_doubt = []

    async def use(self, cell: str, connection: Connection) -> None:
        families: list[Family] = []
        await connection.call("MESH", "READS", self.trial.rng.choice(("MERGED", "MERGED", "LOCAL", "STRICT")))
        with contextlib.closing(await Connection.open(CORE)) as mirror:
            while await self.trial.rest(self.trial.rng.choice((0, 0.06))):
                families = [family for family in families if not family.in_doubt and not family.is_spoiled]
                families += self.take_family(cell) if len(families) < FAMILIES_A_SESSION else []
                if not self.hushed[cell]:
                    self.asking[cell] += 1
                    try:
                        await self.send(cell, connection, mirror, families)
                    finally:
                        self.asking[cell] -= 1

    async def first_difference(self, family: Family, cell: str) -> tuple[Command, Any, Any] | None:
        kinds = await ask_all(CORE, [("TYPE", key) for key in family.keys])
        reads = [read for key, kind in zip(family.keys, kinds, strict=True) for read in whole_reads(key, kind)]
        reads += [("MESH", "CONFLICTS", key) for key in family.keys]
        got: list[Any] = []

        async def is_served() -> bool:
            got[:] = await ask_all(cell, reads)
            return not any(map(is_refusal, got))

        await eventually(is_served)
        rows = zip(reads, got, await ask_all(CORE, reads), strict=True)
        return next((row for row in rows if not is_same(*row[1:])), None)

    async def judge(self, family: Family) -> None:
        if family.in_doubt and await self.first_difference(family, CORES[0]):
            with contextlib.closing(await Connection.open(CORE)) as mirror:
                await reflect(mirror, family.in_doubt)
        for cell in CELLS:
            self.trial.out.checked["P1"] += 1
            if found := await self.first_difference(family, cell):
                return self.differs(family, "P1", f"in the end, {found[0]} at {cell}", *found[1:])

    async def judge_queries(self) -> None:
        keys = {key for family in self.families for key in family.keys}
        for kind, cell in itertools.product(INDEXED, CELLS):
            search: Command = ("FT.SEARCH", f"mirrored-{kind}", "@n:[0 3]", "NOCONTENT", "LIMIT", 0, 10_000)
            got, due = [keys & {*(await served(each, *search))[1:]} for each in (cell, CORE)]
            self.trial.equal("P72", f"the keys that a query of {kind} at {cell} has wrong", got ^ due, set())

    async def run(self, mix: str, *others: Client, seconds: float = 12) -> None:
        """A family whose request was in doubt is given up, since that may have changed what no read shows."""
        counts = Counter(family.tag for family in self.families)
        self.families += [Family(self.trial, tag) for tag in TAGS for _ in range(FAMILIES_A_TAG - counts[tag])]
        self.free = list(self.families)
        clients = [(cell, self.use) for cell in CELLS * SESSIONS_A_CELL]
        await self.trial.under_faults(mix, [*clients, *((CORE, other) for other in others)], seconds)
        for family in self.families:
            if family.story and not family.is_spoiled:
                await self.judge(family)
        self.families = [family for family in self.families if not family.in_doubt and not family.is_spoiled]
        await self.judge_queries()


@contextlib.asynccontextmanager
async def mirrored_load(trial: Trial) -> AsyncIterator[Mirror]:
    async with own_cluster(trial, fields=0) as (cluster, cells):
        await start_all(trial, cluster, cells)
        ballast = [f"{tag}mirrored:ballast:{i}" for tag in TAGS for i in range(300)]  # so that moves fill by pieces
        await ask_all(CORES[0], [("SET", key, trial.rng.randbytes(5000).hex()) for key in ballast])
        for (kind, path), cell in itertools.product(INDEXED.items(), (CORES[0], CORE)):
            words = (f"mirrored-{kind}", "ON", kind, "SCHEMA", path, "AS", "n", "NUMERIC")
            trial.equal("P72", "FT.CREATE", await served(cell, "FT.CREATE", *words), "OK")
        await trial.level()
        yield Mirror(trial)
        await ask_all(
            CORES[0], [*(("DEL", key) for key in ballast), *(("FT.DROPINDEX", f"mirrored-{kind}") for kind in INDEXED)]
        )
        await ask_all(CORES[0], [("DEL", key) for key in (await ask_all(CORE, [("KEYS", "*")]))[0]])
    trial.cluster.notice_exits()
    trial.cluster.notice_missing_payloads()
    trial.equal("P38", "the cells that failed by themselves", trial.cluster.exits, [])
