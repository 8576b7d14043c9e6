"""The faults, each a method that begins it, waits, and mends it. A round runs a mix of them."""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
import time
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import Any

from cluster import Cluster, mesh
from keys import Lanes
from layout import CELLS, CORES, HOLDS, NEIGHBOURS, SHIPS, SMALL_DISKS, SOMETIMES_HELD, TAGS
from links import Relay, Shape, Shapes
from record import Fault, Op, Record
from resp import Error, ask, ask_all
from sessions import Session, Site

REPEATED = "kill term kill-all pause isolate partition cut one-way slow flap retire split move hold drain courier"
REPEATED += " restart-and-pause congest rolling-restart blink strand quota ration"
ONCE = "wipe restore snapshot dark-restore dim-restore dead-home backlog long-backlog removal"  # one in a round
ONCE += " full-disk failed-disk slow-disk damage two-losses flood upgrade maintenance frozen-home limp"
NAMES = (*REPEATED.split(), *ONCE.split(), "latency")
MIXES = (
    "restore,kill-all",
    "restore,kill-all,kill,isolate,move",
    "dark-restore",
    "dark-restore,move,split",
    "dim-restore",
    "kill,partition,retire",
    "kill,partition,retire,isolate,move,hold",
    "kill,pause,cut,partition,move,retire",
    "dark-restore,kill-all,move",
    "restart-and-pause",
    "kill,pause,cut",
    "removal",
    "long-backlog,move,split",
    "congest,move",
    "wipe,isolate,slow,move",
    "snapshot,isolate,kill",
    "backlog,move,split,hold,kill,flap",
    "split,move,hold,drain",
    "dead-home",
    "blink,move",
    "blink,pause,flap",
    "full-disk",
    "failed-disk,isolate",
    "damage,isolate,kill",
    "two-losses",
    "two-losses,slow,kill",
    "rolling-restart,move",
    "upgrade",
    "upgrade,move,split",
    "slow-disk",
    "slow-disk,move,term",
    "flood",
    "flood,move,kill",
    "long-backlog,rolling-restart",
    "courier,isolate,kill,move",
    "courier,restore,retire",
    "strand,partition,courier",
    "quota,ration,move",
    *["any"] * 5,
)
BALLAST_BYTES, BALLAST_KEYS = 10_000, 1500  # hexadecimal, so it halves on a link
FLOOD_CONNECTIONS, FLOOD_EDGES = 128, 5000
LIMP_SECONDS, LIMP_KEYS = 75, 150_000


def between(some: Iterable[str], others: Iterable[str] = CELLS) -> set[tuple[str, str]]:
    return {pair for a in some for b in others if a != b for pair in ((a, b), (b, a))}


async def are_caught_up(cells: Iterable[str] = CELLS) -> bool:
    statuses = await asyncio.gather(*(mesh(cell, "STATUS") for cell in cells))
    return all(status and status["caught_up"] for status in statuses)


class Faults:
    def __init__(self, cluster: Cluster, relay: Relay, lanes: Lanes, rng: random.Random, gap: float | None) -> None:
        self.cluster, self.relay, self.lanes, self.rng, self.gap = cluster, relay, lanes, rng, gap
        self.taken: set[str] = set()  # cells whose process a fault has
        self.layers: list[Shapes] = []
        self.extra_holders: set[str] = set()
        self.ballast: list[str] = []
        self.aim = ""  # the tag whose slots are split and moved, if not any

    def draw_mix(self, mix: str) -> list[str]:
        names = [name for name in mix.split(",") if name not in ("any", "none")]
        if "any" in mix.split(","):
            names += self.rng.choice((["wipe"], ["restore"], ["snapshot"], ["dark-restore"], [], []))
            names += self.rng.sample(REPEATED.split(), self.rng.randint(3, 8))
        return names

    async def run(self, record: Record, seconds: float) -> None:
        """Begins faults for that long, or while the one that comes once lasts. Ends when all are mended."""
        self.record, self.seconds, end = record, seconds, time.monotonic() + seconds
        repeated = [name for name in record.mix if name in REPEATED.split()]
        once = [name for name in record.mix if name in ONCE.split()]
        self.layers = [self.latencies()] if "latency" in record.mix else []
        self.push_layers()
        main = asyncio.create_task(self.inject(self.rng.choice(once)) if once else asyncio.sleep(0))
        gap = self.gap or self.rng.choice((0.3, 0.8, 1.5, 3))
        tasks: list[asyncio.Task[None]] = []
        while time.monotonic() < end or not main.done():
            await asyncio.sleep(self.rng.uniform(0, 2 * gap))
            if repeated and sum(not task.done() for task in tasks) < 3:
                tasks.append(asyncio.create_task(self.inject(self.rng.choice(repeated))))
        await asyncio.gather(main, *tasks)

    async def inject(self, name: str) -> None:
        await getattr(self, name.replace("-", "_"))()

    # Parts

    async def linger(self, most: float = 8) -> None:
        await asyncio.sleep(self.rng.uniform(0, self.rng.choice((most / 8, most, most))))

    def some_cell(self) -> str:
        return self.rng.choice(CORES if self.rng.random() < 0.5 else CELLS)

    @contextlib.contextmanager
    def noted(self, kind: str, effect: str, *cells: str, **more: Any) -> Iterator[Fault]:
        fault = Fault(kind, effect, cells, time.monotonic(), **more)
        self.record.faults.append(fault)
        yield fault
        fault.end = time.monotonic()

    @contextlib.contextmanager
    def aimed_at(self, tag: str) -> Iterator[None]:
        self.aim = tag
        yield
        self.aim = ""

    @contextlib.asynccontextmanager
    async def having(self, *cells: str) -> AsyncIterator[None]:
        while self.taken & set(cells):
            await asyncio.sleep(0.05)
        self.taken |= set(cells)
        yield
        self.taken -= set(cells)

    @contextlib.contextmanager
    def shaped(self, kind: str, cells: Iterable[str], shapes: Shapes) -> Iterator[None]:
        shape = next(iter(shapes.values()))
        note = shape.cut or f"{shape.bytes_per_second:.0f} B/s, {shape.delay:.2f} s"
        with self.noted(kind, "cut" if shape.cut else "slow", *cells, pairs=frozenset(shapes), note=note) as fault:
            self.layers.append(shapes)
            self.push_layers()
            since = time.monotonic()
            yield
            fault.firm = (since, time.monotonic())
            self.layers.remove(shapes)
            self.push_layers()

    def push_layers(self) -> None:
        layers = sorted(self.layers, key=lambda layer: any(shape.cut for shape in layer.values()))
        self.relay.apply({pair: shape for layer in layers for pair, shape in layer.items()})

    def severed(
        self, kind: str, cells: Iterable[str], pairs: set[tuple[str, str]], how: str = ""
    ) -> contextlib.AbstractContextManager[None]:
        return self.shaped(kind, cells, dict.fromkeys(pairs, Shape(how or self.rng.choice(self.relay.cuts))))

    def capped(self, kind: str, cell: str, rate: float, delay: float) -> contextlib.AbstractContextManager[None]:
        shapes = {pair: Shape("", delay, rate, f"{cell} {pair[0] == cell}") for pair in between([cell])}
        return self.shaped(kind, [cell], shapes)

    async def change_map(self, *words: str, but: str = "", tries: int = 2) -> bool:
        for _ in range(tries):
            cell = self.rng.choice([c for c in CORES if c not in self.taken and c != but] or CORES)
            with self.noted(words[0].lower(), "map", note=" ".join(words[1:])) as fault:
                reply = await ask(cell, "MESH", *words, patience=8)
                fault.note += f" at {cell}: {reply[:70]}"
            if not isinstance(reply, Error) or (reply.startswith("ERR") and tries == 2):
                return not isinstance(reply, Error)
            await asyncio.sleep(0.2)
        return False

    async def slot_in_use(self, tag: str = "") -> tuple[dict[str, Any], str] | None:
        key = self.lanes.some_key(self.lanes.pick(self.rng), self.rng)
        cell = self.rng.choice([c for c in CORES if c not in self.taken] or CORES)
        place, slots = await mesh(cell, "LOCATE", (tag or self.aim) + key), await mesh(cell, "SLOTS")
        return next(((s, place["position"]) for s in slots or [] if place and s["id"] == place["slot"]), None)

    async def write_ballast(self, cell: str, tag: str) -> None:
        names = [f"{tag}ballast:{cell}:{i}" for i in range(BALLAST_KEYS)]
        self.ballast += names
        session = None
        for i in range(0, BALLAST_KEYS, 50):
            session = session or await Session.open(cell, "MERGED", self.record.ops)
            if session and not await session.run(
                [Op("bulk", cell, "bulk", k, BALLAST_BYTES) for k in names[i : i + 50]]
            ):
                session = None
        if session:
            session.connection.close()

    # Processes

    async def kill(self, how: signal.Signals = signal.SIGKILL, cell: str = "") -> None:
        async with self.having(cell := cell or self.some_cell()):
            with self.noted("kill" if how == signal.SIGKILL else "term", "down", cell) as fault:
                await self.cluster.stop(cell, how)
                since = time.monotonic()
                await self.linger(4)
                fault.firm = (since, time.monotonic())
                await self.cluster.start(cell)

    async def term(self) -> None:
        await self.kill(signal.SIGTERM)

    async def kill_all(self) -> None:
        if time.monotonic() - max((f.start for f in self.record.faults if f.kind == "kill-all"), default=0) < 5:
            return
        async with self.having(*CELLS):
            with self.noted("kill-all", "down", *CELLS):
                await asyncio.gather(*map(self.cluster.stop, CELLS))
                await asyncio.gather(*map(self.cluster.start, CELLS))

    async def rolling_restart(self) -> None:
        """Each cell in turn, with no regard to how the one before it is doing."""
        if any(f.note == "rolling" and f.end > time.monotonic() - 10 for f in self.record.faults):
            return
        for cell in self.rng.sample(CELLS, len(CELLS)):
            async with self.having(cell):
                with self.noted("term", "down", cell, note="rolling"):
                    await self.cluster.stop(cell, signal.SIGTERM)
                    await self.cluster.start(cell)
            await self.linger(3)
            await asyncio.sleep(1)

    async def upgrade(self, cells: Iterable[str] = (), seconds_down: float = 0) -> None:
        """The runbook: each cell in turn, once all have caught up."""
        for cell in cells or self.rng.sample(CELLS, len(CELLS)):
            await asyncio.sleep(self.rng.uniform(0.5, 2))
            deadline = time.monotonic() + 30
            while not (is_ready := await are_caught_up()) and time.monotonic() < deadline:
                await asyncio.sleep(0.1)
            async with self.having(cell):
                with self.noted("restart" if is_ready else "term", "down", cell):
                    await self.cluster.stop(cell, signal.SIGTERM)
                    await asyncio.sleep(seconds_down)
                    await self.linger(2)
                    await self.cluster.start(cell)

    async def maintenance(self) -> None:
        """The same for some depots, each of which stays down until the others have given up waiting for it."""
        await self.upgrade(self.rng.sample(CORES, 3), seconds_down=8)

    async def flood(self) -> None:
        """Many connections at one cell ask for more than it can do, or than the homes of one key can."""
        cell, graph = self.some_cell(), self.rng.choice(TAGS) + "toil"
        self.ballast.append(graph)
        await ask_all(cell, [("EDGE.ADD", graph, i // 2, i + 1, 1) for i in range(FLOOD_EDGES)])
        await asyncio.sleep(2)
        replicas = (await mesh(cell, "LOCATE", graph) or {}).get("replicas", CORES)
        homes = [
            c for c in CORES if c != cell and ("move" in self.record.mix or (c in replicas and cell not in replicas))
        ]
        site, end = Site(cell, self.lanes, self.rng.getrandbits(32), 1), time.monotonic() + self.seconds
        with self.noted("flood", "load", cell, *homes):
            await asyncio.gather(*(site.flooder(graph, end, self.record.ops) for _ in range(FLOOD_CONNECTIONS)))

    async def blink(self) -> None:
        """A pause that is long enough for a forwarded write to be given up, and too short for a link to end."""
        await self.pause(self.rng.choice(CORES), self.rng.uniform(0.2, 2))

    async def pause(self, cell: str = "", seconds: float = 0) -> None:
        async with self.having(cell := cell or self.some_cell()):
            with self.noted("pause", "down", cell) as fault:
                self.cluster.send(cell, signal.SIGSTOP)
                since = time.monotonic()
                await (asyncio.sleep(seconds) if seconds else self.linger())
                fault.firm = (since, time.monotonic())
                self.cluster.send(cell, signal.SIGCONT)

    async def restart_and_pause(self) -> None:
        if not self.taken and (found := await self.slot_in_use()):
            restarted, paused = self.rng.sample(found[0]["homes"], 2)

            async def pause_soon() -> None:
                await self.linger(3)
                await self.pause(paused)

            await asyncio.gather(self.kill(cell=restarted), pause_soon())

    async def dead_home(self) -> None:
        async with self.having(cell := self.rng.choice(CORES)):
            await asyncio.sleep(2)
            with self.noted("dead-home", "down", cell):
                await self.cluster.stop(cell)
                await asyncio.sleep(self.seconds - 2)
                await self.cluster.start(cell)

    async def frozen_home(self) -> None:
        await asyncio.sleep(2)
        await self.pause(self.rng.choice(CORES), self.seconds - 2)

    async def limp(self) -> None:
        """A home or two run for a small share of the time, for longer than reads may lag, beside a bulk writer."""
        tag = self.rng.choice(TAGS)
        homes = found[0]["homes"] if (found := await self.slot_in_use(tag)) else CORES
        writer, *cells = self.rng.sample(homes, min(len(homes), self.rng.choice((2, 2, 3))))
        share, end = self.rng.choice((0.03, 0.1, 0.3)), time.monotonic() + LIMP_SECONDS
        self.ballast += (names := [f"{tag}ballast:limp:{i}" for i in range(LIMP_KEYS)])

        async def write() -> None:
            for at in itertools.cycle(range(0, LIMP_KEYS, 500)):
                if time.monotonic() > end:
                    return
                await ask_all(writer, [("SET", key, os.urandom(50).hex()) for key in names[at : at + 500]])
                await asyncio.sleep(0.02)

        async def starve(cell: str) -> None:
            while time.monotonic() < end:
                period = self.rng.uniform(0.02, 0.2)
                for what, part in ((signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)):
                    self.cluster.send(cell, what)
                    await asyncio.sleep(period * part)

        async with self.having(*cells):
            with self.noted("limp", "slow", *cells, note=f"{share:.0%} of the time, while {writer} writes {tag}"):
                await asyncio.gather(write(), *map(starve, cells))

    # Links

    def latencies(self) -> Shapes:
        """No fault, but it lets replicas trail each other. It lasts until the next round."""
        self.record.faults.append(Fault("latency", "none", (), self.record.start, self.record.start))
        most = {pair: 0.12 if set(pair) <= set(CORES) else 0.25 for pair in sorted(between(CELLS))}
        return {pair: Shape(delay=most[pair] * self.rng.random() ** 3) for pair in most}

    @contextlib.contextmanager
    def distant(self, pairs: set[tuple[str, str]], round_trip: float) -> Iterator[None]:
        """No fault either, so it is not noted and excuses nothing."""
        self.layers.append(shapes := dict.fromkeys(pairs, Shape(delay=round_trip / 2, handshake=round_trip)))
        self.push_layers()
        yield
        self.layers.remove(shapes)
        self.push_layers()

    async def isolate(self) -> None:
        cells = self.rng.choice(([self.rng.choice(CELLS)], [self.rng.choice(CELLS)], list(NEIGHBOURS)))
        with self.severed("isolate", cells, between(cells, set(CELLS) - set(cells))):
            await self.linger(10)

    async def partition(self) -> None:
        cells = sorted(self.rng.sample(CELLS, self.rng.randint(2, 4)))
        with self.severed("partition", cells, between(cells, set(CELLS) - set(cells))):
            await self.linger()

    async def cut(self) -> None:
        cell, *others = self.rng.sample(CELLS, self.rng.randint(2, 6))
        with self.severed("cut", [cell, *others], between([cell], others)):
            await self.linger()

    async def one_way(self) -> None:
        cell, side = self.some_cell(), self.rng.randrange(2)
        with self.severed(("mute", "deaf")[side], [cell], {p for p in between([cell]) if p[side] == cell}, "stall"):
            await self.linger()

    async def flap(self) -> None:
        cell = self.rng.choice(CELLS)
        for _ in range(self.rng.randint(2, 6)):
            with self.severed("flap", [cell], between([cell]), "reset"):
                await self.linger(0.5)
            await self.linger(1.5)

    async def slow(self) -> None:
        with self.capped("slow", self.rng.choice(CELLS), self.rng.choice((5e4, 25e4, 2e6)), self.rng.uniform(0, 0.4)):
            await self.linger(12)

    async def congest(self) -> None:
        """A depot's links are too thin for its load. Then one of them is closed, and opens again at once."""
        if any(f.kind == "congest" and f.end > time.monotonic() for f in self.record.faults):
            return
        cell, other = self.rng.sample(CORES, 2)
        with self.capped("congest", cell, self.rng.choice((4e3, 1e4, 2e4)), 0.05):
            await asyncio.sleep(self.rng.uniform(14, 22))
            with self.severed("close", [cell, other], between([cell], [other]), "reset"):
                await asyncio.sleep(0.02)
            await asyncio.sleep(3)

    async def backlog(self, rate: float = 5e5, seconds: float = 18) -> None:
        ship = self.rng.choice(SHIPS)
        with self.noted("backlog", "backlog", ship):
            with self.severed("isolate", [ship], between([ship]), "reset"):
                await asyncio.sleep(self.rng.uniform(3, 12))
                tag = HOLDS[ship][0]
                await asyncio.gather(self.write_ballast(ship, tag), self.write_ballast(self.rng.choice(CORES), tag))
                await self.kill(cell=ship)
            with self.capped("slow", ship, rate, 0.15):
                await asyncio.sleep(seconds)

    async def long_backlog(self) -> None:
        await self.backlog(9e4, 75)

    # Operators

    async def split(self) -> None:
        if found := await self.slot_in_use():
            await self.change_map("SPLIT", str(found[0]["id"]), *([found[1]] if self.rng.random() < 0.7 else []))

    async def move(self) -> None:
        if (found := await self.slot_in_use()) and (free := [c for c in CORES if c not in found[0]["homes"]]):
            await self.change_map(
                "MOVE", str(found[0]["id"]), self.rng.choice(found[0]["homes"]), self.rng.choice(free)
            )

    async def strand(self) -> None:
        """A slot moves from a home that reaches only ships. That is then cut off wholly, and may be killed."""
        if (found := await self.slot_in_use()) and (free := [c for c in CORES if c not in found[0]["homes"]]):
            cell = self.rng.choice(found[0]["homes"])
            with self.severed("cut", CORES, between([cell], CORES)):
                await self.linger(2)
                await self.change_map("MOVE", str(found[0]["id"]), cell, self.rng.choice(free), but=cell)
                await self.linger(4)
                with self.severed("isolate", [cell], between([cell])):
                    await (self.kill(cell=cell) if self.rng.random() < 0.5 else self.linger(4))

    async def hold(self) -> None:
        ship = self.rng.choice(SHIPS)
        if await self.change_map("RELEASE" if ship in self.extra_holders else "HOLD", ship, SOMETIMES_HELD):
            self.extra_holders ^= {ship}

    async def drain(self) -> None:
        cell = self.rng.choice(CORES)
        await self.change_map("DRAIN", cell)
        await self.linger()
        await self.change_map("ADMIT", cell, tries=30)

    async def retire(self) -> None:
        if any(f.kind == "retired" and f.end > time.monotonic() for f in self.record.faults):
            return
        cell = self.some_cell()
        with self.noted("retired", "cut", cell, pairs=frozenset(between([cell]))):
            await self.change_map("RETIRE", cell, "FORCE", but=cell)
            await self.linger(6)
            await self.change_map("ADMIT", cell, but=cell, tries=30)

    async def limit(self, kind: str, effect: str, *words: str) -> None:
        ship = self.rng.choice(SHIPS)
        if any(f.note.startswith("LIMIT") and ship in f.cells and f.end > time.monotonic() for f in self.record.faults):
            return
        with self.noted(kind, effect, ship, pairs=frozenset(between([ship], CORES)), note=" ".join(("LIMIT", *words))):
            if not await self.change_map("LIMIT", ship, *words, tries=30):
                self.cluster.exits.append(f"no depot took MESH LIMIT {ship} {words}")
            await self.linger(12)
            await self.change_map("LIMIT", ship, "OFF", tries=30)

    async def quota(self) -> None:
        """A ship has used up its day's bytes, so it is dark for all ranges, or for those of low priority."""
        await self.change_map("PRIORITY", self.rng.choice(TAGS), self.rng.choice(("0", "10")))
        await self.limit("quota", "cut", "DAILY", "10kB", *self.rng.choice(([], ["MINPRIORITY", "10"])))

    async def ration(self) -> None:
        await self.limit("slow", "slow", "RATE", self.rng.choice(("20kB", "50kB", "250kB")))

    async def courier(self) -> None:
        ship, file = self.rng.choice(SHIPS), self.cluster.folder / f"courier-{time.monotonic()}"
        back = file.with_suffix(".back")
        with self.severed("courier", [ship], between([ship])):
            await self.linger(4)
            if await self.cluster.tool(ship, "courier", "pack", file, *self.rng.choice(([], ["--changes"]))):
                for depot in self.rng.choices(CORES, k=2):
                    await self.cluster.tool(depot, "courier", "unpack", file)
            if await self.cluster.tool(self.rng.choice(CORES), "courier", "pack", back, "--for", ship):
                await self.cluster.tool(ship, "courier", "unpack", back)
        file.unlink(missing_ok=True)
        back.unlink(missing_ok=True)

    async def removal(self) -> None:
        """The runbook for removing a depot, behind a thin link and with a backlog to send. It then joins again."""
        cell = self.rng.choice(CORES)
        fleet = [(tag, await self.slot_in_use(tag)) for tag in TAGS]
        tag = next((tag for tag, found in fleet if found and cell in found[0]["homes"]), TAGS[0])
        with self.noted("removal", "backlog", cell), self.capped("slow", cell, 25e4, 0.05):
            await self.write_ballast(cell, tag)
            with self.noted("draining", "map", cell) as fault:
                await self.change_map("DRAIN", cell, but=cell)
                while fault.note != "done" and time.monotonic() < fault.start + 150:
                    await asyncio.sleep(0.5)
                    rows = await mesh(self.rng.choice([c for c in CORES if c != cell]), "FLEET") or []
                    fault.note = next((row["drain"] or "" for row in rows if row["name"] == cell), "")
        if fault.note == "done":
            async with self.having(cell):
                with self.noted("removed", "down", cell, note="wiped after its drain"):
                    await self.cluster.stop(cell)
                    await self.change_map("RETIRE", cell, but=cell)
                    self.cluster.wipe(cell)
                    await self.change_map("ADMIT", cell, but=cell, tries=30)
                    await self.cluster.start(cell)
        await self.change_map("ADMIT", cell, but=cell, tries=30)

    # Disks

    async def full_disk(self) -> None:
        filler = self.cluster.data(cell := self.rng.choice(SMALL_DISKS)) / "filler"
        await self.linger(3)
        with self.noted("full-disk", "disk", cell), filler.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler.parent).free - (20 << 20))
            await asyncio.sleep(self.seconds + 10)
            filler.unlink()

    async def failed_disk(self) -> None:
        await self.linger(3)
        async with self.having(cell := self.some_cell()):
            with self.noted("failed-disk", "disk", cell):
                self.cluster.failure_flag(cell).touch()
                await asyncio.sleep(self.seconds + 10)
                with self.noted("kill", "down", cell):
                    await self.cluster.stop(cell)
                    self.cluster.failure_flag(cell).unlink()
                    await self.cluster.start(cell)

    async def slow_disk(self) -> None:
        await self.linger(3)
        cell, milliseconds = self.some_cell(), self.rng.choice((200, 600, 1500, 1500))
        with self.noted("slow-disk", "disk", cell, note=f"{milliseconds} ms"):
            self.cluster.lag_knob(cell).write_bytes(bytes(milliseconds))
            await asyncio.sleep(self.seconds + 10)
            self.cluster.lag_knob(cell).unlink()

    async def damage(self) -> None:
        """Flips a bit where the next start reads it."""
        await asyncio.sleep(self.rng.uniform(0.2, 0.8) * self.seconds)
        async with self.having(cell := self.some_cell()):
            with self.noted("damage", "loss", cell) as fault:
                await self.cluster.stop(cell)
                files = self.cluster.data(cell).glob(self.rng.choice(("log/*", "store/MANIFEST-*", "store/CURRENT")))
                file = max(files, key=lambda path: path.stat().st_mtime)
                content = bytearray(file.read_bytes())
                at = self.rng.randrange(len(content.rstrip(b"\0")))
                content[at] ^= 0x10
                self.cluster.damaged.add(cell)
                file.write_bytes(content)
                fault.note = f"{file.name} at {at}"
                await self.cluster.start(cell)

    async def two_losses(self) -> None:
        """Each slot keeps a sound home."""
        first = self.rng.choice(CORES)
        second = self.rng.choice([c for c in (CELLS if self.record.copies > 2 else SHIPS) if c != first])
        losses = [self.rng.choice((self.wipe, self.restore, self.restore))(cell=cell) for cell in (first, second)]
        await asyncio.gather(*losses)

    async def wipe(self, cell: str = "") -> None:
        await asyncio.sleep(self.rng.uniform(0.2, 0.8) * self.seconds)
        async with self.having(cell := cell or self.some_cell()):
            with self.noted("wipe", "loss", cell):
                await self.cluster.stop(cell)
                self.cluster.wipe(cell)
                await self.cluster.start(cell)

    async def restore(self, kind: str = "restore", company: tuple[str, ...] = (), cell: str = "") -> None:
        cell = cell or self.some_cell()
        copy, is_backup = self.cluster.folder / f"{cell}.copy", self.rng.random() < 0.5
        is_backup &= kind != "snapshot"
        await asyncio.sleep(self.rng.uniform(0, 0.2) * self.seconds)
        async with self.having(cell):
            copied = time.monotonic()
            if not (is_backup := is_backup and await self.cluster.tool(cell, "backup", "--to", copy)):
                shutil.rmtree(copy, ignore_errors=True)
                with self.noted("kill", "down", cell, note="to copy its disk"):
                    await self.cluster.stop(cell)
                    shutil.copytree(self.cluster.data(cell), copy)
                    await self.cluster.start(cell)
        await asyncio.sleep(self.rng.uniform(0.15, 0.5) * self.seconds)
        with contextlib.ExitStack() as dark:
            if kind == "dark-restore":
                dark.enter_context(self.severed("isolate", [cell], between([cell], set(CELLS) - set(company))))
                await self.linger(3)
            async with self.having(cell):
                with self.noted(kind, "loss", cell, copied=copied, note="backup" if is_backup else "copy"):
                    await self.cluster.stop(cell)
                    kept = "place" if kind == "snapshot" else ""  # a snapshot of a device keeps this file's inode
                    self.cluster.wipe(cell, but=kept)
                    if not is_backup:
                        skip = shutil.ignore_patterns(kept)
                        shutil.copytree(copy, self.cluster.data(cell), dirs_exist_ok=True, ignore=skip)
                    elif not await self.cluster.tool(cell, "restore", "--from", copy):
                        self.cluster.exits.append(f"{cell} refused its own backup")
                    await self.cluster.start(cell)
            if kind == "dark-restore":
                await asyncio.sleep(self.rng.uniform(4, 10))
        shutil.rmtree(copy)

    async def snapshot(self) -> None:
        await self.restore("snapshot")

    async def dark_restore(self) -> None:
        await self.restore("dark-restore")

    async def dim_restore(self) -> None:
        """The same, but it still reaches one ship."""
        await self.restore("dark-restore", company=(NEIGHBOURS[1],))
