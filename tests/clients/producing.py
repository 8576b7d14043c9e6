"""What the Python programs of `jobs.py` share. They take a port, and a prefix if they are to add jobs."""

import itertools
import os
import select
import sys
from collections.abc import Iterator

PAUSE_SECONDS = 0.1
DARK_JOBS = 15


def url() -> str:
    return f"redis://127.0.0.1:{sys.argv[1]}"


def is_producer() -> bool:
    return len(sys.argv) > 2


def is_dark() -> bool:
    return sys.argv[2].endswith("dark")


def new_jobs() -> Iterator[tuple[str, str]]:
    """Gives names until the input closes. A dark ship has only so many, with papers that make a backlog."""
    for number in range(DARK_JOBS) if is_dark() else itertools.count():
        if not is_dark() and select.select([sys.stdin], [], [], PAUSE_SECONDS)[0]:
            return
        yield f"{sys.argv[2]}-{number}", os.urandom(2000 * is_dark()).hex()


def report(name: str, _papers: str = "") -> None:
    os.write(1, f"{name}\n".encode())
