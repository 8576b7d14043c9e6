"""Every cell writes and queries documents while cells fail and the map changes. Queries must agree with the keys."""

import asyncio
import binascii
import contextlib
import json
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from cluster import mesh
from layout import CELLS, CORES, HOLDS, SOMETIMES_HELD, TAGS
from resp import BROKEN, Command, Connection, Error, ask, ask_all
from sessions import unique
from timeline import GRACE
from trial import Trial, served

MIXES = ("split,move,hold,drain", "kill,pause,isolate,cut,move", "kill-all,term,flap,courier,retire", "two-losses,move")
COLOURS, NUMBERS = ("red", "green", "blue"), 100
RESTING, SHARED = 1500, 100  # documents that nobody writes again, and that all write
Document = dict[str, Any]
WORDS, PLACES = ("clean", "Water", "waterproof", "rice"), ("40.9,-2.3", "41.1,-2.2", "39.7,-4.1")
CONDITIONS: dict[str, Callable[[str, str], bool]] = {  # each with a test of a document's words and its place
    "": lambda note, at: True,
    "@note:water": lambda note, at: " water " in note,
    "wat* -rice": lambda note, at: " wat" in note and " rice " not in note,
    '"clean water"': lambda note, at: " clean water " in note,
    "@at:[40.9 -2.3 50 km]": lambda note, at: at in PLACES[:2],
    "(rice | @at:[39.7 -4.1 1 km])": lambda note, at: " rice " in note or at == PLACES[2],
}


def hash_slot(key: str) -> int:
    return binascii.crc_hqx((key[1] if key.startswith(TAGS) else key).encode(), 0) % 16384


@dataclass
class Filter:
    owner: str = ""
    low: int = -(10**9)
    high: int = 10**9
    but: str = "none"
    also: str = ""

    def __str__(self) -> str:
        owner = f"@owner:{{{self.owner}}} " * bool(self.owner)
        return f"{owner}@n:[{self.low} ({self.high}] -@colour:{{{self.but}}} {self.also}"

    def of(self, documents: dict[str, Document]) -> dict[str, Document]:
        return {
            key: it
            for key, it in documents.items()
            if self.owner in ("", it.get("owner")) and it.get("colour") != self.but
            if "n" in it and self.low <= it["n"] < self.high
            if CONDITIONS[self.also](f" {it.get('note', '').lower()} ", it.get("at", ""))
        }


class Index:
    def __init__(self, trial: Trial, kind: str, tags: tuple[str, ...]) -> None:
        self.trial, self.rng, self.kind, self.name = trial, trial.rng, kind, f"index{unique()}"
        self.prefixes = [f"{tag}{self.name}:" for tag in tags]
        self.resting = {self.key(f"resting{i}"): self.draw("resting") for i in range(RESTING)}
        self.shared = [self.key(f"shared{i}") for i in range(SHARED)]

    def key(self, name: str) -> str:
        return self.rng.choice(self.prefixes) + name

    def draw(self, owner: str) -> Document:
        more = {"note": " ".join(self.rng.choices(WORDS, k=3)), "at": self.rng.choice(PLACES)}
        return {"owner": owner, "n": self.rng.randrange(NUMBERS), "colour": self.rng.choice(COLOURS), **more}

    def filter(self, owner: str) -> Filter:
        low, high = sorted(self.rng.sample(range(NUMBERS), 2))
        return Filter(owner, low, high, self.rng.choice((*COLOURS, "none")), self.rng.choice(["", *CONDITIONS]))

    def write(self, key: str, document: Document) -> Command:
        if self.kind == "JSON":
            return ("JSON.SET", key, "$", json.dumps(document))
        return ("HSET", key, *(word for pair in document.items() for word in pair))

    def search(self, wanted: Filter) -> Command:
        return ("FT.SEARCH", self.name, str(wanted), "LIMIT", 0, 10_000)

    def parse(self, fields: list[str]) -> Document:
        if self.kind == "JSON":
            return dict(json.loads(fields[1]))
        return {name: int(it) if name == "n" else it for name, it in zip(fields[::2], fields[1::2], strict=True)}

    def compare(self, cell: str, wanted: Filter, reply: Any, documents: dict[str, Document] | None) -> None:
        """With no documents to go by, those of the reply must pass the filter."""
        what = f"{wanted} of {self.kind} {self.prefixes[0]} at {cell}, {self.trial.age():.1f} s in,"
        if isinstance(reply, Error):
            return self.trial.holds("P72", False, f"{what} gets {reply}")
        found = dict(zip(reply[1::2], map(self.parse, reply[2::2]), strict=True))
        self.trial.equal("P72", f"the total and the rows of {what}", [reply[0], len(reply) // 2], [len(found)] * 2)
        due = wanted.of(found if documents is None else documents)
        wrong = [(key, found.get(key), due.get(key)) for key in {*found, *due} if found.get(key) != due.get(key)]
        self.trial.holds("P72", not wrong, f"{what} has {len(wrong)} keys wrong. Key, got and due: {wrong[:3]}")

    async def create(self) -> None:
        """Half of the documents are there before the index."""
        writes = [self.write(*each) for each in self.resting.items()]
        await ask_all(CORES[0], writes[::2])
        fields = (("owner", "TAG"), ("n", "NUMERIC"), ("colour", "TAG"), ("note", "TEXT"), ("at", "GEO"))
        schema = [word for name, kind in fields for word in ("$." * (self.kind == "JSON") + name, "AS", name, kind)]
        words: Command = (self.name, "ON", self.kind, "PREFIX", len(self.prefixes), *self.prefixes, "SCHEMA", *schema)
        self.trial.equal("P72", "FT.CREATE", await ask(CORES[1], "FT.CREATE", *words, patience=20), "OK")
        await ask_all(CORES[2], writes[1::2])

    async def use_own(self, cell: str, connection: Connection) -> None:
        """Only this session writes these keys, so it knows what each query must give."""
        owner, documents = f"session{unique()}", dict[str, Document]()
        names = [self.key(f"{owner}:{i}") for i in range(8)]
        while await self.trial.rest(0.1):
            key, document, dice = self.rng.choice(names), self.draw(owner), self.rng.random()
            command = ("DEL", key) if dice < 0.1 else ("PEXPIRE", key, 20) if dice < 0.15 else self.write(key, document)
            if self.trial.is_served(reply := await connection.call(*command), str(command)):
                documents[key] = document if dice >= 0.15 else {}
            elif reply.startswith("UNCERTAIN"):
                return
            if command[0] == "PEXPIRE":
                await asyncio.sleep(0.5)
            wanted = self.rng.choice((Filter(owner), self.filter(owner)))
            if self.trial.is_served(reply := await connection.call(*self.search(wanted)), "FT.SEARCH"):
                self.compare(cell, wanted, reply, documents)

    async def use_others(self, cell: str, connection: Connection) -> None:
        while await self.trial.rest(0.05):
            key, colour = self.rng.choice(self.shared), self.rng.choice(COLOURS)
            edits: dict[str, list[Command]] = {
                "HASH": [("HINCRBY", key, "n", 1), ("HSET", key, "colour", colour)],
                "JSON": [("JSON.NUMINCRBY", key, "$.n", 1), ("JSON.SET", key, "$.colour", f'"{colour}"')],
            }
            ends: list[Command] = [("DEL", key), ("PEXPIRE", key, 500), ("PERSIST", key)]
            await connection.call(*self.rng.choice([self.write(key, self.draw("all")), *edits[self.kind]] * 3 + ends))
            if self.rng.random() < 0.1:
                wanted = self.filter(self.rng.choice(("resting", "all")))
                if self.trial.is_served(reply := await connection.call(*self.search(wanted)), "FT.SEARCH"):
                    self.compare(cell, wanted, reply, self.resting if wanted.owner == "resting" else None)

    async def read_all(self) -> dict[str, Document]:
        names = await served(CORES[0], "KEYS", f"*{self.name}:*")
        replies = await ask_all(CORES[0], [("JSON.GET" if self.kind == "JSON" else "HGETALL", key) for key in names])
        pairs = zip(names, replies, strict=True)
        return {key: self.parse(["$", reply] if self.kind == "JSON" else reply) for key, reply in pairs if reply}

    def judge_holds(self, ship: str, every: set[str], located: set[str]) -> None:
        """The map's word is taken only for `SOMETIMES_HELD`, and for a key without a tag in a held tag's hash slot."""
        slots = {hash_slot(tag) for tag in (*HOLDS[ship], SOMETIMES_HELD)}
        wrong = {key for key in every - located if key.startswith(HOLDS[ship])}
        wrong |= {key for key in located if hash_slot(key) not in slots}
        self.trial.equal("P72", f"the keys that the map misplaces for {ship}", wrong, set())

    async def judge(self) -> None:
        documents = await self.read_all()
        sums = Counter[str]()
        for document in Filter("all").of(documents).values():
            sums[document["owner"]] += document["n"]
        summing = (str(Filter("all")), "GROUPBY", 1, "@owner", "REDUCE", "SUM", 1, "@n", "AS", "sum")
        for cell in CELLS:
            for wanted in (Filter(), self.filter(""), self.filter("all")):
                self.compare(cell, wanted, await served(cell, *self.search(wanted)), documents)
            reply = await served(cell, "FT.AGGREGATE", self.name, *summing)
            due = [["owner", owner, "sum", str(total)] for owner, total in sums.items()]
            self.trial.equal("P72", f"a sum at {cell}", reply[1:], due)
        places = await ask_all(CORES[0], [("MESH", "LOCATE", key) for key in documents])
        replicas = {key: json.loads(place)["replicas"] for key, place in zip(documents, places, strict=True)}
        with self.trial.dark(*HOLDS):
            for ship in HOLDS:
                its = {key: it for key, it in documents.items() if ship in replicas[key]}
                self.judge_holds(ship, {*documents}, {*its})
                self.compare(f"dark {ship}", Filter(), await served(ship, *self.search(Filter()), "HELD"), its)
        await self.trial.level()


async def queries(trial: Trial) -> None:
    """One index covers the whole ring, and the other only some tags."""
    kinds = trial.rng.sample(("HASH", "JSON"), 2)
    indexes = [Index(trial, kinds[0], ("", *TAGS)), Index(trial, kinds[1], ("{a}", "{s}"))]
    for index in indexes:
        await index.create()
    await trial.level()
    for mix in MIXES:
        clients = [(cell, use) for cell in CELLS for index in indexes for use in (index.use_own, index.use_others)]
        await trial.under_faults(mix, clients)
        await asyncio.sleep(1)  # past every deadline
        for index in indexes:
            await index.judge()
    for index in indexes:
        await ask_all(CORES[0], [*(("DEL", key) for key in await index.read_all()), ("FT.DROPINDEX", index.name)])


async def strict_queries(trial: Trial) -> None:
    """A ship returns over a slow link, with edits that lie among its ballast."""
    index, ship = Index(trial, trial.rng.choice(("HASH", "JSON")), ("{b}",)), "ship-2"
    await index.create()
    await trial.level()
    names = list(index.resting)
    homes = (await mesh(ship, "LOCATE", names[0]))["replicas"]

    async def query(cell: str, connection: Connection, since: float) -> None:
        await connection.call("MESH", "READS", "STRICT")
        await asyncio.sleep(GRACE + 5 * (0 if cell == ship else 1 if cell in homes else 3))
        while trial.age() < since + 40:
            if trial.is_served(reply := await connection.call(*index.search(wanted := index.filter(""))), "FT.SEARCH"):
                index.compare(f"{cell}, STRICT", wanted, reply, index.resting)
            key = trial.rng.choice(names)
            if trial.is_served(await connection.call("EXISTS", key), "EXISTS"):
                asking = (*index.search(Filter()), "INKEYS", 1, key)
                reply = (await connection.pipeline([("MESH", "READS", "MERGED"), asking, ("MESH", "READS", "STRICT")]))[
                    1
                ]
                if trial.is_served(reply, "FT.SEARCH"):
                    index.compare(f"{cell}, after a STRICT read", Filter(), reply, {key: index.resting[key]})

    async def query_at(cell: str) -> None:
        with contextlib.suppress(*BROKEN), contextlib.closing(await Connection.open(cell)) as connection:
            await query(cell, connection, trial.age())

    with trial.faults.capped("slow", ship, 25e4, 0.05):
        with trial.dark(ship):
            for cell, its in ((ship, names[::2]), (CORES[0], names[1::2])):
                index.resting |= {key: index.draw("resting") if trial.rng.random() < 0.8 else {} for key in its}
                edits = [index.write(key, index.resting[key]) if index.resting[key] else ("DEL", key) for key in its]
                await trial.faults.write_ballast(cell, "{b}")
                refusals = [reply for reply in await ask_all(cell, edits) if isinstance(reply, Error)]
                trial.equal("P9", f"the refused edits at {cell}", refusals, [])
        await asyncio.gather(*map(query_at, CELLS))
    await trial.level()
    for cell in CELLS:
        index.compare(cell, Filter(), await served(cell, *index.search(Filter())), index.resting)
    await ask_all(CORES[0], [*(("DEL", key) for key in (*names, *trial.faults.ballast)), ("FT.DROPINDEX", index.name)])
