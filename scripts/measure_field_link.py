#!/usr/bin/env python3
"""Prints what a trickle of writes to a tag with hundreds of actors costs a depot, a ship and a truck behind that ship.

Usage: scripts/measure_field_link.py PROGRAM

Links go through relays on loopback, which count their bytes and take a satellite's time.
"""

import asyncio
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

ACTORS = 300
SECONDS = 20
WRITES_PER_SECOND = 20
DELAY_SECONDS = 0.4
CLIENT_PORTS = {"depot": 7301, "ship": 7302, "truck": 7303}
CLUSTER = """
[[cell]]
name = "depot"
tier = "core"
peer = "127.0.0.1:7401"
client = "127.0.0.1:7301"

[[cell]]
name = "ship"
tier = "field"
peer = "127.0.0.1:7402"
client = "127.0.0.1:7302"
holds = ["{stock}"]
via = { depot = "127.0.0.1:7501" }

[[cell]]
name = "truck"
tier = "field"
client = "127.0.0.1:7303"
holds = ["{stock}"]
neighbors = ["ship"]
via = { depot = "127.0.0.1:7503", ship = "127.0.0.1:7502" }
"""
carried: Counter[str] = Counter()


async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, name: str) -> None:
    loop = asyncio.get_running_loop()
    while data := await reader.read(1 << 16):
        carried[name] += len(data)
        loop.call_later(DELAY_SECONDS, writer.write, data)
    loop.call_later(DELAY_SECONDS, writer.close)


async def relay(port: int, target_port: int, dialer: str, target: str) -> asyncio.Server:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        back, forth = await asyncio.open_connection("127.0.0.1", target_port)
        both = carry(reader, forth, f"{dialer}>{target}"), carry(back, writer, f"{target}>{dialer}")
        await asyncio.gather(*both, return_exceptions=True)

    return await asyncio.start_server(serve, "127.0.0.1", port)


async def write(cell: str, count: int) -> None:
    """Waits until the cell takes a write, and makes so many."""
    while count:
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", CLIENT_PORTS[cell])
            while count:
                writer.write(f"INCR {{stock}}:{count % 10}\r\n".encode())
                count -= (await reader.readline()).startswith(b":")
                await asyncio.sleep(1 / WRITES_PER_SECOND)
            writer.close()
        except OSError:
            await asyncio.sleep(0.02)


def processor_ms(process: subprocess.Popen[bytes]) -> float:
    return sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{process.pid}/task").glob("*/schedstat")) / 1e6


async def main(program: str, folder: Path) -> None:
    def serve(cell: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen([program, "serve", "--threads=1", "--dir", folder / cell], stderr=subprocess.DEVNULL)

    async def measure(case: str, writers: list[str]) -> None:
        await asyncio.sleep(5)
        carried.clear()
        before = {cell: processor_ms(process) for cell, process in running.items()}
        await asyncio.gather(asyncio.sleep(SECONDS), *(write(cell, SECONDS * WRITES_PER_SECOND) for cell in writers))
        links = ", ".join(f"{name} {count / SECONDS:.0f}" for name, count in sorted(carried.items()))
        times = ", ".join(f"{cell} {(processor_ms(it) - before[cell]) / SECONDS:.1f}" for cell, it in running.items())
        print(f"{case}\n  bytes a second: {links}\n  processor ms a second: {times}", flush=True)

    (folder / "cluster.toml").write_text(CLUSTER)
    subprocess.run([program, "provision", folder / "cluster.toml", "--out", folder], check=True, capture_output=True)
    running: dict[str, subprocess.Popen[bytes]] = {}
    try:
        for _ in range(ACTORS):
            for process in running.values():
                process.kill()
                process.wait()
            running["depot"] = serve("depot")
            await write("depot", 1)
        await relay(7501, 7401, "ship", "depot")
        await relay(7502, 7402, "truck", "ship")
        running["ship"] = serve("ship")
        await write("ship", 1)
        await asyncio.sleep(10)
        await measure("the ship writes", ["ship"])
        await measure("the depot writes", ["depot"])
        await measure("both write", ["depot", "ship"])
        first_link = await relay(7503, 7401, "truck", "depot")
        running["truck"] = serve("truck")
        await write("truck", 1)
        await asyncio.sleep(10)
        first_link.close()
        running["truck"].terminate()
        await asyncio.sleep(2)
        running["truck"] = serve("truck")
        await asyncio.sleep(15)
        await measure("the depot and the truck write", ["depot", "truck"])
        await asyncio.sleep(70)
        await measure("nobody writes", [])
    finally:
        for process in running.values():
            process.kill()
            process.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        asyncio.run(main(sys.argv[1], Path(temporary)))
