"""Trials that need other settings or disks than the rounds' cluster has. Each starts a cluster of its own."""

import asyncio
import contextlib
import itertools
import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import AsyncIterator, Iterable
from pathlib import Path
from typing import Any

from cluster import Cluster, mesh
from layout import CLIENT_PORT, PEER_PORT, host
from resp import Command, Connection, Error, ask, ask_all
from trial import Trial, eventually, local, served

CRATES = Path(__file__).parents[2] / "crates"
CORE, FIELD = "core-1", "field-1"
PASSWORD, CLERKS_PASSWORD = "open-sesame", "clerks-word"
DAY = 86_400


@contextlib.asynccontextmanager
async def own_cluster(
    trial: Trial, cores: int = 1, fields: int = 1, head: str = "", tail: str = "", small_disks: tuple[str, ...] = ()
) -> AsyncIterator[tuple[Cluster, list[str]]]:
    """Gives it with its cells' names, none of them started. The field cells hold `{east}`.

    `tail` goes on from the last cell's settings. A field cell that it names as a neighbour listens."""
    names = [f"core-{i + 1}" for i in range(cores)] + [f"field-{i + 1}" for i in range(fields)]
    lines = [head]
    for name in names:
        lines += ["[[cell]]", f'name = "{name}"', f'client = "{host(name)}:{CLIENT_PORT}"']
        lines += ['tier = "core"'] if name.startswith("core") else ['tier = "field"', 'holds = ["{east}"]']
        lines += [f'peer = "{host(name)}:{PEER_PORT}"'] * (name.startswith("core") or f'["{name}"]' in tail)
    (folder := trial.cluster.folder / "apart").mkdir()
    cluster = Cluster(folder, "\n".join([*lines, tail]), small_disks)
    try:
        yield cluster, names
        cluster.notice_exits()
        cluster.notice_missing_payloads()
        trial.equal("P38", "the cells that failed by themselves", cluster.exits, [])
    finally:
        await cluster.close()
        shutil.rmtree(folder)


async def level(trial: Trial, cells: Iterable[str], *first: Command) -> None:
    async def are_level() -> bool:
        replies = await asyncio.gather(*(ask_all(cell, [*first, ("MESH", "STATUS")]) for cell in cells))
        return all(not isinstance(status := each[-1], Error) and json.loads(status)["level"] for each in replies)

    trial.holds("P39", await eventually(are_level), "not level after 60 s")


async def start_all(trial: Trial, cluster: Cluster, cells: list[str], *first: Command) -> None:
    await asyncio.gather(*map(cluster.start, cells))
    await level(trial, cells, *first)


def shown(reply: Any, is_unordered: bool) -> str:
    if not isinstance(reply, list):
        return "nil" if reply is None else str(reply)
    items = [shown(item, is_unordered) for item in reply]
    return f"[{', '.join(sorted(items) if is_unordered else items)}]"


async def replies(trial: Trial) -> None:
    """Commands get the replies that were recorded from Valkey, at a home and through a cell that forwards them."""
    text = (CRATES / "core/types/tests/types/valkey-transcript.txt").read_text()
    rows = [row.split(" => ", 1) for row in text.splitlines()]
    async with own_cluster(trial) as (cluster, cells):
        await start_all(trial, cluster, cells)
        for cell in cells:
            await served(cell, "FLUSHALL")
            got = await ask_all(cell, [tuple(line.lstrip("~").split(" ")) for line, _ in rows], patience=60)
            for (line, due), reply in zip(rows, got, strict=True):
                due = json.loads(due.replace("\\0", "\\u0000"))
                trial.equal("P27", f"{line} at {cell}", shown(reply, line.startswith("~")), due)


async def horizon(trial: Trial) -> None:
    """A darkness of several horizons merges exactly, and collection then shrinks the number and changes no answer."""
    key = "{east}count"

    async def metadata_bytes() -> int:
        return int((await mesh(CORE, "KEYINFO", key))["metadata_bytes"])

    async with own_cluster(trial, cores=2, fields=4, head='horizon = "2s"') as (cluster, cells):
        await start_all(trial, cluster, cells)
        for cell in cells:
            await served(cell, "INCR", key)
        await level(trial, cells)
        await asyncio.gather(*map(cluster.stop, cells[:2]))
        await ask(FIELD, "INCRBY", key, 100)
        await cluster.stop(FIELD)
        await asyncio.gather(*map(cluster.start, cells[:2]))
        await served(CORE, "SET", key, 1000)
        await asyncio.sleep(10)
        for cell in set(cells) - {FIELD}:
            await ask(cell, "INCRBY", key, 10)
        await start_all(trial, cluster, [FIELD])
        await level(trial, cells)
        before = await metadata_bytes()

        async def is_folded() -> bool:
            for cell in cells:
                trial.equal("P45", f"the counter at {cell}", await local(cell, "GET", key), "1150")
            return await metadata_bytes() < before / 2

        trial.holds("P50", await eventually(is_folded), f"a counter keeps over half of its {before} B of metadata")
        await level(trial, cells)
        await is_folded()


async def damage(trial: Trial) -> None:
    """A bit flips in each of a cell's tables. Its reads are right or refused, and in the end right."""
    values = {f"{{east}}kept:{i}": os.urandom(500).hex() for i in range(3000)}
    async with own_cluster(trial) as (cluster, cells):
        await start_all(trial, cluster, cells)
        await ask_all(FIELD, [("SET", *pair) for pair in values.items()])
        await level(trial, cells)
        await asyncio.sleep(7)  # until the store has been flushed
        await cluster.stop(FIELD)
        tables = list(cluster.data(FIELD).glob("store/*.sst"))
        trial.holds("P49", tables, "the store has no table to damage")
        cluster.damaged.add(FIELD)
        for table in tables:
            content = bytearray(table.read_bytes())
            content[len(content) // 2] ^= 0x10
            table.write_bytes(content)
        await cluster.start(FIELD)

        async def are_right() -> bool:
            got = await ask_all(FIELD, [("GET", key) for key in values])
            answers = {key: reply for key, reply in zip(values, got, strict=True) if not isinstance(reply, Error)}
            wrong = [key for key, reply in answers.items() if reply != values[key]]
            trial.equal("P49", "the keys with wrong values", wrong[:5], [])
            return len(answers) == len(values)

        trial.holds("P49", await eventually(are_right), "a damaged cell still refuses after 60 s")


async def own_writes(trial: Trial) -> None:
    """A range has one running home. Whatever way a connection writes there, `WAIT OWN` confirms it only later."""
    wait: Command = ("WAIT", 1, 200, "OWN")
    once: Command = ("MESH", "ONCE", "token", "INCR", "{west}once")
    writes: list[list[Command]] = [
        [("INCR", "{west}count")],
        [("MULTI",), ("INCR", "{west}count"), ("EXEC",)],
        [("MSET", "{east}a", 1, "{west}a", 1)],
        [("DEL", "{east}a", "{west}a")],
        [("SET", "{west}a", 1), ("SET", "{east}a", 1)],
        [("SET", "{west}a", 2, "NX")],
        [("GETEX", "{west}a", "EX", 1000)],
        [("RENAME", "{west}a", "{west}b")],
        [("STOCK.ADD", "{west}stock", 1)],
        [once],
        [once],
    ]
    async with own_cluster(trial, cores=2) as (cluster, cells):
        await start_all(trial, cluster, cells)
        await served(FIELD, "SET", "{west}first", 1)
        await cluster.stop("core-2")
        await asyncio.sleep(5)
        connections = []
        for cell, commands in itertools.product((CORE, FIELD), writes):
            connections.append(connection := await Connection.open(cell))
            trial.holds("P63", isinstance(await connection.call(*wait), Error), "WAIT OWN with no write is no error")
            got = await connection.pipeline([*commands, wait])
            trial.equal("P63", f"WAIT OWN at {cell} after {commands} -> {got}", got[-1], 0)
        for cell in (CORE, FIELD):
            got = await ask_all(cell, [("SET", "{east}b", 1), ("WAIT", 1, 3000, "OWN"), ("WAIT", 1, 200)])
            trial.equal("P63", f"WAIT OWN and WAIT at {cell}, beside others' writes", got[1:], [1, 0])
        await cluster.start("core-2")
        for connection in connections:
            trial.equal("P63", "WAIT OWN with the home back", await connection.call("WAIT", 1, 15_000, "OWN"), 1)
            connection.close()


async def crowd(trial: Trial) -> None:
    """Sixty cells return at once, each with increments of one counter."""
    async with own_cluster(trial, cores=3, fields=60) as (cluster, cells):
        await start_all(trial, cluster, cells)
        await asyncio.gather(*map(cluster.stop, cells[:3]))
        for cell in cells[3:]:
            await ask_all(cell, [("SADD", "{east}crew", cell), *[("INCR", "{east}hot")] * 100])
        await asyncio.gather(*map(cluster.start, cells[:3]))
        await level(trial, cells)
        for cell in cells:
            got = [await local(cell, "GET", "{east}hot"), await local(cell, "SCARD", "{east}crew")]
            trial.equal("P53", f"the counter and the set at {cell}", got, ["6000", 60])


async def users(trial: Trial) -> None:
    rules = "~{east}* ~{west}open* %R~{west}shown* +@read +@write +@transaction +@connection +mesh|once +mesh|changes"
    clerk = f'[[user]]\nname = "clerk"\npassword = "{CLERKS_PASSWORD}"\nrules = "{rules}"'
    as_default: Command = ("AUTH", PASSWORD)
    as_clerk: Command = ("AUTH", "clerk", CLERKS_PASSWORD)
    forbidden: list[list[Command]] = [
        [("GET", "{west}secret")],
        [("MGET", "{east}a", "{west}secret")],
        [("COPY", "{west}secret", "{west}open")],
        [("SET", "{west}shown", "changed")],
        [("MESH", "ONCE", "token", "GETDEL", "{west}secret")],
        [("MULTI",), ("DEL", "{west}secret"), ("EXEC",)],
        [("MESH", "HOLD", FIELD, "*")],
    ]
    async with own_cluster(trial, head=f'password = "{PASSWORD}"', tail=clerk) as (cluster, cells):
        await start_all(trial, cluster, cells, as_default)
        await ask_all(CORE, [as_default, ("MSET", "{west}secret", "hidden", "{west}shown", "seen")])
        for cell in cells:
            for first in ([], [("AUTH", "guess")], [("AUTH", "default", CLERKS_PASSWORD)]):
                reply = (await ask_all(cell, [*first, ("GET", "{west}secret")]))[-1]
                trial.holds("P54", str(reply).startswith("NOAUTH"), f"after {first}, {cell} answers {reply}")
            for commands in forbidden:
                reply = (await ask_all(cell, [as_clerk, *commands]))[-1]
                trial.holds("P54", str(reply).startswith(("NOPERM", "EXECABORT")), f"{commands} at {cell}: {reply}")
            got = await ask_all(cell, [as_clerk, ("GET", "{west}shown"), ("MESH", "CHANGES", 0)])
            trial.equal("P54", f"what the clerk may read at {cell}", got[1], "seen")
            trial.holds("P54", "{west}secret" not in got[2], f"the clerk's feed at {cell} names it: {got[2]}")
        got = await ask_all(CORE, [as_default, ("MGET", "{west}secret", "{west}shown", "{west}open")])
        trial.equal("P54", "the clerk's attempts leave", got[1], ["hidden", "seen", None])
        logs = "".join(cluster.log(cell).read_text() for cell in cells)
        trial.holds("P55", PASSWORD not in logs and CLERKS_PASSWORD not in logs, "a log shows a password")


async def stolen(trial: Trial) -> None:
    """A field cell starts on an empty disk, with settings that have no password and say that it holds everything."""
    as_default: Command = ("AUTH", PASSWORD)
    async with own_cluster(trial, head=f'password = "{PASSWORD}"') as (cluster, cells):
        await start_all(trial, cluster, cells, as_default)
        await ask_all(CORE, [as_default, ("MSET", "{east}stock", 1, "{west}stock", 2)])
        await cluster.stop(FIELD)
        cluster.wipe(FIELD)
        settings = cluster.data(FIELD).with_name("cell.toml")
        text = re.sub(r"(?m)^\[+users?\b.*\n(?:(?!\[).*\n)*", "", settings.read_text())
        settings.write_text(text.replace('"{east}"', '"*"'))
        await cluster.stop(CORE)
        await cluster.start(FIELD)
        thief = await Connection.open(FIELD)  # before the cell hears of the cluster's users
        await thief.call("MESH", "READS", "LOCAL")
        await cluster.start(CORE)

        async def has_its_range() -> bool:
            return bool(await thief.call("GET", "{east}stock") == "1")

        trial.holds("P55", await eventually(has_its_range), "it does not get its own range")
        for command in (("GET", "{west}stock"), ("DEL", "{west}stock"), ("KEYS", "*"), ("MESH", "HOLD", FIELD, "*")):
            reply = await thief.call(*command)
            trial.holds("P55", str(reply).startswith(("NOPERM", "NOREPLICA")), f"{command} gets {reply}")
        await ask_all(CORE, [as_default, ("MESH", "RETIRE", FIELD, "FORCE"), ("SET", "{east}later", 1)])
        await thief.call("SET", "{east}stock", 0)
        await asyncio.sleep(3)
        trial.holds("P55", await thief.call("GET", "{east}later") != "1", "a retired cell gets a later write")
        thief.close()
        got = await ask_all(CORE, [as_default, ("MGET", "{east}stock", "{west}stock")])
        trial.equal("P55", "what the core has", got[1], ["1", "2"])


async def releases(trial: Trial) -> None:
    content: dict[Command, Any] = {
        ("GET", "note"): "two pallets",
        ("HGETALL", "depot"): ["bays", "3", "city", "Mombasa"],
        ("SMEMBERS", "crew"): ["ana", "cy"],
        ("JSON.GET", "shipment"): '{"count":3,"stops":["port","camp"]}',
        ("MESH", "ONCE", "order-1", "INCRBY", "stock", 2): 42,
        ("GET", "stock"): "37",
    }
    archives = sorted(CRATES.glob("cellmesh/tests/cells/release-*[0-9].tar.gz"))
    trial.holds("P56", archives, "no release has left an archive")
    for archive in archives:
        async with own_cluster(trial, fields=0) as (cluster, _):
            subprocess.run(["tar", "-xzf", archive, "--no-same-owner", "-C", cluster.data(CORE).parent], check=True)
            await cluster.start(CORE)
            for command, due in content.items():
                trial.equal("P56", f"{command} in {archive.name}", await served(CORE, *command), due)


async def clocks(trial: Trial) -> None:
    """One depot of three is a day fast, and a ship a day slow."""
    async with own_cluster(trial, cores=3, head='horizon = "2s"') as (cluster, cells):
        cluster.clock_shifts = {CORE: DAY, FIELD: -DAY}
        await start_all(trial, cluster, cells)
        logged = cluster.log(CORE).read_text()
        trial.holds("P57", time.strftime("%Y-%m-%d", time.gmtime(time.time() + DAY)) in logged, "no clock is wrong")
        for cell in cells * 2:
            await ask_all(cell, [("SET", "{east}last", cell), ("SET", f"{{east}}permit:{cell}", "valid", "EX", 3600)])
            await level(trial, cells)
            await asyncio.sleep(1)
            for other in cells:
                trial.equal("P57", f"the last write, at {other}", await local(other, "GET", "{east}last"), cell)
        for cell in cells:
            lives = await ask_all(cell, [("TTL", f"{{east}}permit:{other}") for other in cells])
            trial.holds("P57", all(life in range(3400, 3610) for life in lives), f"lives of an hour at {cell}: {lives}")
