"""Nightly backups, and a disk that has filled."""

import asyncio
import json
import os
import shutil
import subprocess
from pathlib import Path

from resp import Command, Error, ask, ask_all
from trial import Trial, eventually, local, served
from trials_apart import CORE, FIELD, level, own_cluster, start_all

KEPT = 3


async def nightly(trial: Trial) -> None:
    """Each backup that is kept has what the cell had, whatever befell the cell, the folder or the run before it."""
    names, values, nights = [f"{{east}}kept:{i}" for i in range(600)], dict[str, str](), dict[Path, dict[str, str]]()

    async def exported(backup: Path) -> dict[str, str]:
        command = [cluster.program, "export", str(file := cluster.folder / "out.jsonl"), "--backup", str(backup)]
        done = await asyncio.to_thread(subprocess.run, [*command, "--match", "{east}*"], capture_output=True)
        rows = [json.loads(line) for line in file.read_text().splitlines()] if done.returncode == 0 else []
        return {row["key"]: row["value"] for row in rows}

    async def befall(what: str) -> None:
        if what == "cut off":
            for delay in (0.01, 0.03, 0.06, 0.1, 0.2):
                command = [cluster.program, "backup", "--dir", str(cluster.data(FIELD).parent), "--to", str(shelf)]
                tool = await asyncio.create_subprocess_exec(*command, stdout=subprocess.DEVNULL)
                await asyncio.sleep(delay)
                if tool.returncode is None:
                    tool.kill()
                await tool.wait()
        elif what == "damaged":
            file = max((path for path in max(nights).rglob("*") if path.is_file()), key=lambda p: p.stat().st_size)
            with file.open("r+b") as opened:
                first = opened.read(1)[0]
                os.pwrite(opened.fileno(), bytes([first ^ 1]), 0)
            nights.clear()
        elif what in ("restored", "wiped"):
            await cluster.stop(FIELD)
            cluster.wipe(FIELD)
            if what == "restored":
                trial.holds("P46", await cluster.tool(FIELD, "restore", "--from", min(nights)), "a restore fails")
            await start_all(trial, cluster, [FIELD])

    async with own_cluster(trial) as (cluster, cells):
        await start_all(trial, cluster, cells)
        shelf = cluster.folder / "shelf"
        for what in ("", "", "restored", "cut off", "wiped", "damaged", "", "restored"):
            changed = {key: os.urandom(2000).hex() for key in (trial.rng.sample(names, 30) if values else names)}
            await ask_all(FIELD, [("SET", *pair) for pair in changed.items()])
            values |= changed
            await level(trial, cells)
            await befall(what)
            is_made = await cluster.tool(FIELD, "backup", "--to", shelf, "--keep", str(KEPT))
            trial.holds("P46", is_made, f"a backup fails, {what}")
            kept = sorted(manifest.parent for manifest in shelf.rglob("backup.json"))
            trial.holds("P46", len(kept) <= KEPT, f"{kept} are kept")
            nights[kept[-1]] = dict(values)
            for backup in list(nights):
                if backup not in kept or (backup == shelf and len(kept) > 1):  # That name now means the newest.
                    del nights[backup]
                else:
                    trial.holds("P46", await exported(backup) == nights[backup], f"{backup.name} is wrong, {what}")
        await asyncio.gather(*map(cluster.stop, cells))
        cluster.wipe(FIELD)
        trial.holds("P46", await cluster.tool(FIELD, "restore", "--from", shelf), "the last restore fails")
        await cluster.start(FIELD)
        trial.holds("P46", await served(FIELD, "MGET", *values) == list(values.values()), "it restores other values")


async def emptying(trial: Trial) -> None:
    """Both replicas' disks fill. Deletions are taken, outlast a crash, and make room."""
    names = [f"{{east}}bulk:{i}" for i in range(6000)]
    async with own_cluster(trial, small_disks=(CORE, FIELD)) as (cluster, cells):
        await start_all(trial, cluster, cells)
        await ask_all(FIELD, [("SADD", "{east}crew", "a", "b"), ("SET", "{east}stays", 1)])
        await ask_all(FIELD, [("SET", key, os.urandom(10_000).hex()) for key in names], patience=60)
        await level(trial, cells)
        await asyncio.sleep(12)  # until the store has been flushed

        async def answer_sets(word: str) -> bool:
            return all([str(await ask(cell, "SET", "{east}probe", 1)).startswith(word) for cell in cells])

        async def are_filled() -> bool:
            for cell in cells:
                with (cluster.data(cell) / "filler").open("ab") as file:
                    excess = shutil.disk_usage(file.name).free - (26 << 20)
                    os.posix_fallocate(file.fileno(), file.tell(), max(excess, 1))
            return await answer_sets("MISCONF")

        trial.holds("P49", await eventually(are_filled), "full disks take writes")
        mixed: list[Command] = [("MULTI",), ("DEL", "{east}stays"), ("SET", "{east}new", 1), ("EXEC",)]
        trial.holds("P66", isinstance((await ask_all(FIELD, mixed))[-1], Error), "a full disk takes a SET in MULTI")
        trial.equal("P66", "SREM on a full disk", await ask(FIELD, "SREM", "{east}crew", "a"), 1)
        await cluster.stop(FIELD)
        await cluster.start(FIELD)
        trial.equal("P66", "the set after a crash", await served(FIELD, "SMEMBERS", "{east}crew"), ["b"])
        deletions: list[Command] = [("DEL", key) if i % 2 else ("PEXPIRE", key, 500) for i, key in enumerate(names)]
        trial.equal("P66", "the replies to deletions", set(await ask_all(FIELD, deletions)), {1})
        trial.holds("P66", await eventually(lambda: answer_sets("OK")), "deleting makes no room within 60 s")
        await level(trial, cells)
        for cell in cells:
            got = [await local(cell, "EXISTS", *names, "{east}new"), await local(cell, "GET", "{east}stays")]
            trial.equal("P66", f"what is left at {cell}", got, [0, "1"])
