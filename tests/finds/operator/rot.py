"""Bit rot in one large value of a cell's disk."""

import glob

from cells import *


def settle(m: Net, cell: str) -> None:
    """Restarts the cell until its values have left the log for the store."""
    for _ in range(2):
        time.sleep(2)
        m.restart(cell)


def rot(m: Net, cell: str, value: bytes) -> None:
    """Stops the cell, zeroes 80 kB in the middle of each copy of the value, and starts it."""
    m.stop(cell)
    middle, hits = value[len(value) // 2 :][:32], 0
    for name in filter(os.path.isfile, glob.glob(m.home(cell) + "/data/store/*.blob")):
        with open(name, "r+b") as file:
            if (at := file.read().find(middle)) >= 0:
                file.seek(at - 40000)
                file.write(bytes(80000))
                hits += 1
    assert hits
    m.start(cell)
    until(lambda: m.status(cell))


def has(m: Net, cell: str, key: str, value: bytes) -> bool:
    return str(m.c(cell)("GET", key)).encode(errors="surrogateescape") == value
