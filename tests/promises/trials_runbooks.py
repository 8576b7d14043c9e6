"""Under a mirrored load and faults, an operator destroys a disk as soon as the cells say that nothing is only there."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable
from functools import partial

from cluster import mesh
from layout import CELLS, CORES, SHIPS
from mirror import Mirror, mirrored_load
from resp import Connection, ask
from settling import tidy
from trial import Trial, eventually

MIXES = (
    "split,move,hold,drain,latency",
    "kill,pause,isolate,cut,move,hold,latency",
    "kill-all,term,partition,flap,courier,retire",
    "strand,blink,quota,ration,slow,one-way,hold",
)
BESIDE = ("move,split,hold", "kill,term,move", "pause,cut,flap,move,latency", "quota,ration,hold,move", "none")


class Operator:
    def __init__(self, mirror: Mirror, cell: str) -> None:
        self.mirror, self.trial, self.cell = mirror, mirror.trial, cell
        self.faults, self.cluster, self.rng = self.trial.faults, self.trial.cluster, self.trial.rng
        self.writers = (cell,) if cell in SHIPS else CELLS  # whose clients' writes may be only on its disk
        self.writers += ("ship-3",) * (cell == "ship-1")

    async def act(self, deed: Callable[["Operator"], Awaitable[None]], _: str, __: Connection) -> None:
        """The cell's links are thin, so it has a backlog."""
        with self.faults.capped(
            "slow", self.cell, self.rng.choice((1e4, 4e4) if self.cell in SHIPS else (1e5, 4e5)), 0.05
        ):
            await asyncio.sleep(self.rng.uniform(1, 6))
            await deed(self)
        while await self.trial.rest(0.05):
            pass

    async def replace_disk(self, why: str) -> None:
        async with self.faults.having(self.cell):
            with self.faults.noted("wipe", "loss", self.cell, note=why):
                await self.cluster.stop(self.cell)
                self.cluster.wipe(self.cell)
                await self.cluster.start(self.cell)
        self.trial.out.checked[why] += 1

    async def retire(self) -> None:
        """`RETIRE` has proof that other homes have all that the cell had, so its disk is wiped whatever the faults."""
        async with self.mirror.hush(*self.writers):
            for _ in range(4):
                if await self.faults.change_map("RETIRE", self.cell, but=self.cell, tries=1):
                    await self.replace_disk("P42")
                    break
            await self.faults.change_map("ADMIT", self.cell, but=self.cell, tries=30)

    async def drain(self) -> None:
        async def is_done() -> bool:
            rows = await mesh(self.rng.choice([cell for cell in CORES if cell != self.cell]), "FLEET") or []
            return any(row["name"] == self.cell and row["drain"] == "done" for row in rows)

        if await self.faults.change_map("DRAIN", self.cell, but=self.cell) and await eventually(is_done):
            await self.replace_disk("P39")

    async def see_level(self) -> None:
        async def is_level() -> bool:
            return bool((await mesh(self.cell, "STATUS") or {}).get("level"))

        async with self.mirror.hush(*self.writers):
            if await eventually(is_level):
                await self.replace_disk("P44")

    async def wait(self) -> None:
        async def is_copied() -> bool:
            counts = await asyncio.gather(*(ask(cell, "WAIT", 1, 1000) for cell in self.writers))
            return all(isinstance(count, int) and count > 0 for count in counts)

        async with self.mirror.hush(*self.writers):
            if await eventually(is_copied):
                await self.replace_disk("P15")

    async def back_up(self) -> None:
        folder = self.cluster.folder / "runbook.backup"
        async with self.faults.having(self.cell):
            await self.cluster.tool(self.cell, "backup", "--to", folder)
            await self.faults.linger(2)
            async with self.mirror.hush(*self.writers):
                if await self.cluster.tool(self.cell, "backup", "--to", folder):
                    with self.faults.noted("restore", "loss", self.cell):
                        await self.cluster.stop(self.cell)
                        self.cluster.wipe(self.cell)
                        is_restored = await self.cluster.tool(self.cell, "restore", "--from", folder)
                        self.trial.holds("P46", is_restored, f"{self.cell} refuses its own backup")
                        await self.cluster.start(self.cell)
        shutil.rmtree(folder, ignore_errors=True)

    async def send_courier(self) -> None:
        file, options = self.cluster.folder / "runbook.courier", self.rng.choice(([], ["--changes"]))
        async with self.mirror.hush(*self.writers):
            is_packed = await self.cluster.tool(self.cell, "courier", "pack", file, *options)
            if is_packed and all([await self.cluster.tool(depot, "courier", "unpack", file) for depot in CORES]):
                await self.replace_disk("P47")
        file.unlink(missing_ok=True)


async def mirrored(trial: Trial) -> None:
    async with mirrored_load(trial) as mirror:
        for mix in MIXES:
            await mirror.run(mix)


async def runbooks(trial: Trial) -> None:
    either = (Operator.retire, Operator.see_level, Operator.wait, Operator.back_up)
    deeds = [(deed, SHIPS) for deed in (*either, Operator.send_courier)]
    deeds += [(deed, CORES) for deed in (*either, Operator.drain)]
    async with mirrored_load(trial) as mirror:
        for deed, cells in trial.rng.sample(deeds, len(deeds)):
            operator = Operator(mirror, trial.rng.choice(cells))
            await mirror.run(trial.rng.choice(BESIDE), partial(operator.act, deed), seconds=10)
            await tidy([])
