"""Scripts for the promises that a record of load cannot show."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Awaitable, Callable
from typing import Any

import keys
from cluster import mesh
from faults import between
from layout import CELLS, CLIENT_PORT, CORES, host
from resp import Command, Connection, Error, ask, ask_all
from trial import Trial, eventually, local, served
from trials_apart import clocks, crowd, damage, horizon, own_writes, releases, replies, stolen, users
from trials_building import building
from trials_damage import lost_payloads
from trials_deciding import absent_leaders, deciding, failing_leaders
from trials_disks import emptying, nightly
from trials_distances import long_pipelines, satellite
from trials_ends import copied_ends
from trials_finals import finals
from trials_following import following, rescans
from trials_lost_answers import appends, lost_decisions, lost_pops
from trials_merging import deadlines, documents
from trials_messages import messages
from trials_moves import bulk_move
from trials_operators import flushing, undelete
from trials_overload import overload
from trials_queries import queries, strict_queries
from trials_queues import queues
from trials_relays import relays
from trials_restarts import moves, restarts
from trials_retiring import retiring
from trials_returns import bulk_return, convoy
from trials_runbooks import mirrored, runbooks
from trials_scripts import scripts
from trials_sent import sent
from trials_shared import scramble, throng
from trials_sizes import sizes
from trials_trims import late_claims, late_trims, trims
from trials_trouble import quorums, vitals
from trials_undeclared import undeclared
from trials_users import revoking, roster
from trials_whole import whole, whole_or_lost


async def homes_of(key: str) -> list[str]:
    return [cell for cell in (await mesh(CORES[0], "LOCATE", key))["replicas"] if cell in CORES]


async def hang_up(trial: Trial) -> None:
    """The write waits behind a `BLOCK`, or in the socket of a paused cell."""
    waiting = await Connection.open("ship-1")
    waiting.send([("MESH", "CHANGES", "$", "MATCH", "{a}nothing", "BLOCK", 1500), ("INCR", "{a}hung-up")])
    await asyncio.sleep(0.5)
    waiting.close()
    paused = await Connection.open("ship-1")
    await paused.call("PING")
    trial.cluster.send("ship-1", signal.SIGSTOP)
    await asyncio.sleep(0.2)
    paused.send([("INCR", "{a}hung-up-in-a-pause")])
    await asyncio.sleep(5)
    paused.close()
    await asyncio.sleep(0.2)
    trial.cluster.send("ship-1", signal.SIGCONT)
    await asyncio.sleep(2)
    await trial.level()
    await trial.everywhere("P26", None, "GET", "{a}hung-up")
    await trial.everywhere("P26", None, "GET", "{a}hung-up-in-a-pause")


async def parts(trial: Trial) -> None:
    names = ("{a}part", "{b}part", "{y}part")
    trial.equal("P28", "MSET", await ask("ship-1", "MSET", *(word for key in names for word in (key, 1))), "OK")
    with trial.dark("ship-1"):
        await asyncio.sleep(1)
        for command in (("MSET", names[0], "2", names[2], "2"), ("DEL", *names)):
            reply = await ask("ship-1", *command)
            trial.holds("P28", str(reply).startswith("NOREPLICA"), f"a dark ship answers {command} with {reply}")
    await trial.level()
    await trial.everywhere("P28", ["1"] * 3, "MGET", *names)
    trial.equal("P28", "DEL", await ask("ship-2", "DEL", *names), 3)
    trial.equal("P28", "EXISTS", await ask("ship-2", "EXISTS", *names), 0)


async def shares(trial: Trial) -> None:
    key = "{s}shares"
    await ask(CORES[0], "STOCK.ADD", key, 100)
    await ask(CORES[0], "STOCK.GIVE", key, "ship-1", 40)
    await ask(CORES[0], "STOCK.GIVE", key, "ship-2", 40)
    await trial.level()
    with trial.dark("ship-1"):
        trial.equal("P31", "a take within a dark ship's share", await ask("ship-1", "STOCK.TAKE", key, 30), 10)
        reply = await ask("ship-1", "STOCK.TAKE", key, 30)
        trial.holds("P31", str(reply).startswith("SHORT"), f"a take beyond it gets {reply}")
    await trial.level()
    trial.equal("P31", "a take of all that is in reach", await ask("ship-1", "STOCK.TAKE", key, 70), 0)


async def sums(trial: Trial) -> None:
    cells, steps = ("ship-1", "ship-2", CORES[0]), ("0.1", "1e15", "-0.3")
    with trial.dark(*cells[:2]):
        for cell, step in zip(cells, steps, strict=True):
            await ask_all(cell, [("INCRBY", "{s}large", 2**63 - 1), ("INCRBYFLOAT", "{s}float", step)])
            await ask(cell, "HSET", "{s}assigned", "f", cell)
            await asyncio.sleep(0.1)
    await trial.level()
    await trial.everywhere("P36", str(3 * (2**63 - 1)), "GET", "{s}large")
    await trial.everywhere("P36", await local(CORES[0], "GET", "{s}float"), "GET", "{s}float")
    await trial.everywhere("P34", cells[2], "HGET", "{s}assigned", "f")
    for cell in CELLS:
        losers = sorted(row["value"] for row in await mesh(cell, "CONFLICTS", "{s}assigned"))
        trial.equal("P34", f"the losers at {cell}", losers, list(cells[:2]))


async def minority(trial: Trial) -> None:
    key = "{a}minority"
    home = (await homes_of(key))[0]
    with trial.faults.severed("partition", CORES, between(CORES, CORES), "reset"):
        await asyncio.sleep(5)
        trial.equal("P41", "a write at a lone home", await served(home, "INCR", key), 1)
        reply = await ask(home, "MESH", "PRIORITY", "{y}", 0, patience=20)
        trial.holds("P41", isinstance(reply, Error), f"with no majority a change of the map gets {reply}")
        await asyncio.sleep(2)
        trial.holds("P41", isinstance(await served("ship-1", "INCR", key), int), "a ship's write is refused")
    await trial.level()
    await trial.everywhere("P41", "2", "GET", key)


async def lasting_map(trial: Trial) -> None:
    """Splits that got `OK` stay, though each depot in turn is cut off, and all are then killed."""
    borders = set()
    for i, cell in enumerate(CORES):
        with trial.dark(cell):
            for asked in (CORES[i - 1], cell):
                place = await mesh(asked, "LOCATE", f"border:{cell}:{asked}")
                if await ask(asked, "MESH", "SPLIT", place["slot"], place["position"], patience=20) == "OK":
                    borders.add(place["position"])
                    trial.holds("P41", asked != cell, f"{cell} changes the map in the dark")
    trial.holds("P41", borders, "with a majority no split gets OK")
    await trial.faults.kill_all()
    await trial.level()
    for cell in CORES:
        starts = {slot["start"] for slot in await mesh(cell, "SLOTS")}
        trial.equal("P41", f"the splits that {cell} lacks", borders - starts, set())


async def darkness(trial: Trial) -> None:
    """The fleet names a dark ship, and its return costs what changed."""
    names = [f"{{b}}held:{i}" for i in range(300)]
    await ask_all("ship-2", [("SET", key, os.urandom(5000).hex()) for key in names])
    await trial.level()
    with trial.dark("ship-2"):
        await trial.faults.kill(cell="ship-2")
        await served("ship-2", "SET", names[0], "changed")
        await asyncio.sleep(6)
        for cell in CORES:
            dark = [row["name"] for row in await mesh(cell, "FLEET") if row["state"] == "dark"]
            trial.equal("P44", f"the dark cells at {cell}", dark, ["ship-2"])
    await trial.level()
    status = await mesh("ship-2", "STATUS")
    crossed = status["link_bytes_sent"] + status["link_bytes_received"]
    trial.holds("P52", crossed < 300_000, f"a ship with 3 MB and one change returns for {crossed} B")
    await trial.everywhere("P44", "changed", "GET", names[0])
    await ask("ship-2", "DEL", *names)


async def lost_disk(trial: Trial) -> None:
    cluster, backup = trial.cluster, trial.cluster.folder / "trial.backup"
    with trial.dark("ship-2"):
        await ask("ship-2", "INCRBY", "{b}backed-up", 5)
        trial.holds("P46", await cluster.tool("ship-2", "backup", "--to", backup), "a backup fails")
        await ask("ship-2", "SET", "{b}lost", 1)
        await cluster.stop("ship-2")
        cluster.wipe("ship-2")
        damaged = shutil.copytree(backup, backup.with_suffix(".damaged"))
        file = max((path for path in damaged.rglob("*") if path.is_file()), key=lambda path: path.stat().st_size)
        content = file.read_bytes()
        file.write_bytes(bytes([content[0] ^ 1]) + content[1:])
        trial.holds("P46", not await cluster.tool("ship-2", "restore", "--from", damaged), "a damaged backup is taken")
        trial.holds("P46", await cluster.tool("ship-2", "restore", "--from", backup), "a sound backup is refused")
        await cluster.start("ship-2")
    await trial.level()
    await trial.everywhere("P46", "5", "GET", "{b}backed-up")
    for cell in CORES:
        disks = [disk["cell"] for disk in (await mesh(cell, "STATUS"))["lost_disks"]]
        trial.equal("P43", f"the lost disks at {cell}", disks, ["ship-2"])


async def lost_backlog(trial: Trial) -> None:
    """A ship's disk is lost with a backlog on a thin link."""
    names = [f"{{b}}torn:{i}" for i in range(100)]
    position = (await mesh(CORES[0], "LOCATE", names[0]))["position"]
    with trial.faults.capped("slow", "ship-2", 2e4, 0.02):
        await ask_all("ship-2", [("SET", key, os.urandom(5000).hex()) for key in names])
        await asyncio.sleep(6)
        await trial.cluster.stop("ship-2")
    trial.cluster.wipe("ship-2")
    await trial.cluster.start("ship-2")
    await trial.level()

    async def is_listed() -> bool:
        lists = [(await mesh(cell, "STATUS"))["lost_writes"] for cell in CORES]
        return all(any(r["cell"] == "ship-2" and r["start"] <= position <= r["end"] for r in rows) for rows in lists)

    trial.holds("P43", await eventually(is_listed), "not every depot lists the range in lost_writes")
    await ask("ship-2", "DEL", *names)


async def courier(trial: Trial) -> None:
    cluster, file, key = trial.cluster, trial.cluster.folder / "trial.courier", "{s}carried"
    home, half = (await homes_of(key))[0], file.with_suffix(".half")
    with trial.dark("ship-2"):
        await ask_all("ship-2", [("INCRBY", key, 5), ("SADD", "{s}carried-set", "a", "b")])
        trial.holds("P47", await cluster.tool("ship-2", "courier", "pack", file), "pack fails")
        half.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
        trial.holds("P47", not await cluster.tool(home, "courier", "unpack", half), "half a file passes for whole")
        trial.holds("P47", not await cluster.tool("ship-1", "courier", "unpack", file), "another ship opens the file")
        for _ in range(2):
            trial.holds("P47", await cluster.tool(home, "courier", "unpack", file), "unpack fails")
            trial.equal("P47", "the carried counter", await local(home, "GET", key), "5")
        await ask_all(home, [("DEL", key), ("SREM", "{s}carried-set", "a")])
        await ask("ship-2", "INCRBY", key, 2)
    await trial.level()
    await cluster.tool(home, "courier", "unpack", file)
    await trial.level()
    await trial.everywhere("P47", "2", "GET", key)
    await trial.everywhere("P47", ["b"], "SMEMBERS", "{s}carried-set")


async def transfer(trial: Trial) -> None:
    async def run(cell: str, *words: Any) -> None:
        command = [trial.cluster.program, *words, "--host", host(cell), "--port", str(CLIENT_PORT)]
        done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)
        trial.holds("P48", done.returncode == 0, f"{words[0]} fails: {done.stderr}")

    names = [f"{{y}}moved:{kind}:0" for kind in sorted(set(keys.KINDS) - {"pair"})]
    reads: list[Command] = [*map(keys.read, names), ("STOCK.GET", "{y}moved-stock")]
    await ask_all("ship-1", [command for key in names for mark in (1, 2) for command in keys.add(key, mark)])
    await ask("ship-1", "STOCK.ADD", "{y}moved-stock", 7)
    await trial.level()
    due = await ask_all("ship-1", reads)
    for ending in ("jsonl", "csv"):
        await run("ship-2", "export", file := trial.cluster.folder / f"export.{ending}", "--match", "{y}moved*")
        await ask("ship-1", "DEL", *names, "{y}moved-stock")
        await trial.level()
        for cell in CORES[:2]:
            await run(cell, "import", file)
        await trial.level()
        trial.equal("P48", f"after two imports of {ending}", await ask_all("ship-1", reads), due)


async def metadata(trial: Trial) -> None:
    """Members that came and went at three cells leave nothing."""
    key = "{s}churned"
    await ask("ship-1", "SADD", key, "stays")
    with trial.dark("ship-3"):
        for cell in ("ship-1", "ship-2", CORES[0]):
            await ask_all(cell, [(verb, key, f"{cell} {i}") for verb in ("SADD", "SREM") for i in range(1000)])
    await trial.level()
    info = json.loads(await local("ship-1", "MESH", "KEYINFO", key))
    trial.holds("P50", info["metadata_bytes"] < 200, f"a set of one member has {info}")


TRIALS: dict[str, Callable[[Trial], Awaitable[None]]] = {
    trial.__name__.replace("_", "-"): trial
    for trial in (
        *(deadlines, copied_ends, documents, whole, whole_or_lost, hang_up, parts, shares, sums, minority),
        *(lasting_map, retiring, darkness, lost_disk, lost_backlog, courier, transfer, metadata),
        *(
            replies,
            horizon,
            damage,
            own_writes,
            crowd,
            users,
            stolen,
            releases,
            clocks,
            flushing,
            undelete,
            lost_payloads,
            overload,
            relays,
            nightly,
            emptying,
            roster,
            revoking,
            quorums,
            vitals,
            bulk_return,
            convoy,
            bulk_move,
            queues,
            queries,
            deciding,
            absent_leaders,
            failing_leaders,
            scripts,
            messages,
            trims,
            late_trims,
            late_claims,
            undeclared,
            finals,
            long_pipelines,
            satellite,
            building,
            sizes,
            strict_queries,
            following,
            rescans,
            moves,
            restarts,
            mirrored,
            runbooks,
            sent,
            scramble,
            throng,
            lost_decisions,
            lost_pops,
            appends,
        ),
    )
}
