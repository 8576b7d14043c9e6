"""A scratch cluster on this machine, whose cells can be stopped and started one by one."""

import contextlib
import itertools
import json
import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Self

import redis

PROGRAM = os.environ.get("CELLMESH", str(Path(__file__).parents[1] / "target/release/cellmesh"))
PATIENCE_SECONDS = 60


def is_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


def free_ports(count: int) -> list[int]:
    """They lie below those of outgoing connections, so they stay free while a cell is down. So do the cluster ports."""
    first = random.randrange(10_000, 30_000)
    ports = (port for port in range(first, first + 1000) if is_free(port) and is_free(port + 1000))
    return list(itertools.islice(ports, count))


def wait_until(what: str, is_done: Callable[[], object]) -> None:
    """Polls, and takes an error from a cell for "not yet"."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(redis.RedisError):
            if is_done():
                return
        time.sleep(0.05)
    raise TimeoutError(f"waited {PATIENCE_SECONDS} s for {what}")


class LocalCluster:
    """Use it in a `with` block. `field` gives each field cell's name and what it holds.

    Every cell starts through `launcher`, and through its entry in `own_launchers`. `options` go to `cellmesh serve`,
    and so do the cell's `own_options`. The settings are lines for the cluster file.
    """

    def __init__(
        self,
        core: list[str],
        field: dict[str, list[str]],
        password: str = "",
        launcher: Sequence[str] = (),
        memory: str = "1GiB",
        field_settings: str = "",
        users: str = "",
        own_launchers: Mapping[str, Sequence[str]] | None = None,
        options: Sequence[str] = (),
        own_options: Mapping[str, Sequence[str]] | None = None,
        cluster_settings: str = "",
        own_settings: Mapping[str, str] | None = None,
    ) -> None:
        ports = iter(free_ports(2 * len(core) + len(field)))
        self.ports = {cell: next(ports) for cell in [*core, *field]}
        self.peer_ports = {cell: next(ports) for cell in core}
        self._password = password
        self._options = {
            cell: ["--memory", memory, *options, *(own_options or {}).get(cell, ())] for cell in self.ports
        }
        self._launchers = {cell: [*launcher, *(own_launchers or {}).get(cell, ())] for cell in self.ports}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._scratch = tempfile.TemporaryDirectory()
        self._folder = Path(self._scratch.name)
        self._settings = f'password = "{password}"\n' if password else ""
        self._settings += f"{cluster_settings}\n"
        for cell, port in self.ports.items():
            self._settings += f'[[cell]]\nname = "{cell}"\nclient = "127.0.0.1:{port}"\n'
            if cell in field:
                self._settings += f'tier = "field"\nholds = {json.dumps(field[cell])}\n{field_settings}\n'
            else:
                self._settings += f'tier = "core"\npeer = "127.0.0.1:{self.peer_ports[cell]}"\n'
            self._settings += f"{(own_settings or {}).get(cell, '')}\n"
        self._settings += users

    def __enter__(self) -> Self:
        file = self._folder / "cluster.toml"
        file.write_text(self._settings)
        subprocess.run([PROGRAM, "provision", file, "--out", self._folder], check=True, stdout=subprocess.DEVNULL)
        for cell in self.ports:
            self.start(cell)
        self.wait_until_caught_up()
        return self

    def __exit__(self, *_: object) -> None:
        for cell in list(self._processes):
            self.stop(cell)
        self._scratch.cleanup()

    def url(self, cell: str) -> str:
        credentials = f"default:{self._password}@" if self._password else ""
        return f"redis://{credentials}127.0.0.1:{self.ports[cell]}"

    def connect(self, cell: str) -> redis.Redis:
        return redis.Redis.from_url(self.url(cell), decode_responses=True)

    def sign_in(self, cell: str, user: str, password: str) -> redis.Redis:
        return redis.Redis("127.0.0.1", self.ports[cell], username=user, password=password, decode_responses=True)

    def start(self, cell: str, launcher: Sequence[str] = (), options: Sequence[str] = ()) -> int:
        """Returns the id of the process."""
        # The cell ends when its input closes, so it cannot outlive this program.
        serve = [PROGRAM, "serve", "--dir", str(self.folder(cell)), "--log", "error", "--stop-with-stdin"]
        command = [*self._launchers[cell], *launcher, *serve, *self._options[cell], *options]
        self._processes[cell] = subprocess.Popen(command, stdin=subprocess.PIPE)
        return self.process_id(cell)

    def folder(self, cell: str) -> Path:
        return self._folder / cell

    def process_id(self, cell: str) -> int:
        return self._processes[cell].pid

    def check_running(self, cell: str) -> None:
        if self._processes[cell].poll() is not None:
            raise RuntimeError(f"{cell} has stopped")

    def stop(self, cell: str) -> None:
        self._processes.pop(cell).communicate()

    def kill(self, cell: str) -> None:
        self._processes[cell].kill()
        self.stop(cell)

    def wait_until_caught_up(self) -> None:
        """A link may still trail steady writes by some seconds."""
        wait_until("the cells to catch up", lambda: all(self._says(cell, "caught_up") for cell in self._processes))

    def wait_until_level(self) -> None:
        """Once writes have stopped, waits until every replica has the last of them."""
        # A cell that has answered may then get writes to pass on, so each is asked twice.
        cells = [*self._processes] * 2
        wait_until("the cells to be level", lambda: all(self._says(cell, "level") for cell in cells))

    def _says(self, cell: str, field: str) -> bool:
        self.check_running(cell)
        with self.connect(cell) as client:
            status = json.loads(client.execute_command("MESH", "STATUS"))
        return bool(status["name"] == cell and status[field])
