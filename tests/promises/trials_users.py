"""Users belong to the cluster, whichever cells are dark, restarted or restored."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import Iterable

from resp import BROKEN, Command, Connection, Error, ask, ask_all
from trial import Trial, eventually
from trials_apart import CORE, FIELD, PASSWORD, level, own_cluster, start_all
from trials_operators import SIGN_IN, signed_in
from trials_relays import renew

NEIGHBOUR, RIGHTS = "field-2", ("on", "~*", "+@read", "+@write", "+@connection")


async def is_let_in(cell: str, user: str, password: str) -> bool:
    return bool(await ask(cell, "AUTH", user, password) == "OK")


async def roster(trial: Trial) -> None:
    async def change(cell: str, *words: str) -> None:
        async def is_made() -> bool:
            return not isinstance(await signed_in(cell, "ACL", *words), Error)

        trial.holds("P67", await eventually(is_made), f"{cell} refuses ACL {words}")

    async def spreads(what: str, to: Iterable[str], user: str, password: str, due: bool, seconds: float = 10) -> None:
        async def has_spread() -> bool:
            return all([await is_let_in(cell, user, password) == due for cell in to])

        start = time.monotonic()
        is_in_time = await eventually(has_spread) and time.monotonic() - start < seconds
        trial.holds("P67", is_in_time, f"{what}: after {seconds} s, not all of {to} say {due} to {user} {password}")

    async def work(cell: str, stop: asyncio.Event) -> None:
        """A pool, which keeps one connection and opens others with the password of the day."""
        commands: list[Command] = [("INCR", f"{{west}}{cell}"), ("GET", "{west}other"), ("INCR", "{east}count")]
        with contextlib.closing(await Connection.open(cell)) as kept:
            await kept.call("AUTH", "app", passwords[-1])
            while not stop.is_set():
                got = await kept.pipeline(commands) + await ask_all(cell, [("AUTH", "app", passwords[-1]), *commands])
                trial.holds("P67", not any(isinstance(r, Error) for r in got), f"in a roll {cell} answers {got}")
                await asyncio.sleep(0.02)

    async def restore(cell: str) -> None:
        await cluster.stop(cell)
        cluster.wipe(cell)
        trial.holds("P46", await cluster.tool(cell, "restore", "--from", cluster.folder / cell), "a restore fails")

    head, tail = f'password = "{PASSWORD}"', f'neighbors = ["{FIELD}"]'
    async with own_cluster(trial, cores=3, fields=2, head=head, tail=tail) as (cluster, cells):
        cores, passwords, old_file = cells[:3], ["first"], cluster.folder / "old.courier"
        await start_all(trial, cluster, cells, SIGN_IN)
        for user in ("app", "clerk", "guest"):
            await change(FIELD, "SETUSER", user, ">first", *RIGHTS)
            await spreads("a new user", cells, user, "first", True)
        for command in (("DELUSER", "default"), ("SETUSER", "default", "off"), ("SETUSER", "default", "-@all")):
            trial.holds("P67", isinstance(await signed_in(CORE, "ACL", *command), Error), f"{command} leaves no admin")
        for cell in cells:
            trial.holds("P46", await cluster.tool(cell, "backup", "--to", cluster.folder / cell), "a backup fails")
        trial.holds("P47", await cluster.tool(CORE, "courier", "pack", old_file, "--for", FIELD), "pack fails")

        stop = asyncio.Event()
        working = asyncio.gather(*(work(cell, stop) for cell in (cores[1], FIELD)))
        await cluster.stop(NEIGHBOUR)
        await change(CORE, "SETUSER", "app", ">second")
        await spreads("a new password", cells[:4], "app", "second", True)
        passwords.append("second")
        await asyncio.sleep(1)
        await change(CORE, "SETUSER", "app", "<first")
        await spreads("a removed password", cells[:4], "app", "first", False)
        await asyncio.sleep(1)
        stop.set()
        await working

        connections = [await Connection.open(cell) for cell in cells[:4]]
        for connection in connections:
            await connection.pipeline([("AUTH", "clerk", "first"), ("INCR", "{west}ledger")])
        await change(cores[2], "DELUSER", "clerk")
        await spreads("a removal", cells[:4], "clerk", "first", False)
        await asyncio.sleep(1)
        for cell, connection in zip(cells, connections, strict=False):
            with contextlib.suppress(*BROKEN), contextlib.closing(connection):
                reply = await connection.call("INCR", "{west}ledger")
                trial.holds("P67", False, f"a removed user's connection to {cell} gets {reply}")

        trial.equal("P67", "the removed user's writes", await signed_in(CORE, "GET", "{west}ledger"), "4")

        await asyncio.gather(*map(cluster.stop, cores))
        await cluster.start(NEIGHBOUR)
        await spreads("through a neighbour", [NEIGHBOUR], "clerk", "first", False, 30)
        await restore(NEIGHBOUR)
        await cluster.stop(FIELD)
        await asyncio.gather(*map(cluster.start, cores))
        await change(CORE, "DELUSER", "guest")
        await cluster.start(NEIGHBOUR)
        for _ in range(100):
            got = await ask_all(NEIGHBOUR, [("AUTH", "clerk", "first"), ("INCR", "{west}ledger")])
            trial.holds("P67", isinstance(got[1], Error), f"a restored ship forwards a removed user's write: {got}")
        await spreads("to a restored ship", [NEIGHBOUR], "clerk", "first", False)

        new_file = cluster.folder / "new.courier"
        trial.holds("P47", await cluster.tool(CORE, "courier", "pack", new_file, "--for", FIELD), "pack fails")
        await asyncio.gather(*map(cluster.stop, (*cores, NEIGHBOUR)))
        await cluster.start(FIELD)
        trial.holds("P67", await is_let_in(FIELD, "guest", "first"), "a dark ship has not kept its last users")
        for file in (new_file, old_file):
            await cluster.tool(FIELD, "courier", "unpack", file)
            await spreads(f"by {file.name}", [FIELD], "guest", "first", False)
        await cluster.stop(FIELD)
        await cluster.start(FIELD)
        trial.holds("P67", not await is_let_in(FIELD, "guest", "first"), "a restart brings a user back")

        for cell in cores:
            await restore(cell)
        await start_all(trial, cluster, [*cores, NEIGHBOUR], SIGN_IN)
        for user, password, due in (("clerk", "first", False), ("guest", "first", False), ("app", "second", True)):
            await spreads("with all voters restored", cells, user, password, due, 30)


async def revoking(trial: Trial) -> None:
    """A copy of a ship's folder has its old key."""
    async with own_cluster(trial) as (cluster, cells):
        await start_all(trial, cluster, cells)
        trial.holds("P68", isinstance(await ask(CORE, "MESH", "REVOKE", FIELD), Error), "REVOKE of an only key")
        key = cluster.data(FIELD).with_name("cell.pem")
        old_key = shutil.copy(key, cluster.folder / "old.pem")
        await cluster.stop(FIELD)
        renew(cluster, FIELD)
        new_key = shutil.copy(key, cluster.folder / "new.pem")
        await start_all(trial, cluster, [FIELD])
        trial.equal("P68", "REVOKE", await ask(CORE, "MESH", "REVOKE", FIELD), "OK")
        await asyncio.gather(*map(cluster.stop, cells))
        shutil.copy(old_key, key)
        await asyncio.gather(*map(cluster.start, cells))
        await asyncio.sleep(5)
        await asyncio.gather(ask(CORE, "SET", "{east}secret", 1), ask(FIELD, "SET", "{east}unsent", 1))
        await asyncio.sleep(3)
        got = [await ask(FIELD, "GET", "{east}secret"), await ask(CORE, "GET", "{east}unsent")]
        trial.equal("P68", "what crosses with a revoked key", got, [None, None])
        await cluster.stop(FIELD)
        shutil.copy(new_key, key)
        await cluster.start(FIELD)
        await level(trial, cells)
        trial.equal("P68", "with the new key", await ask(CORE, "EXISTS", "{east}secret", "{east}unsent"), 2)
