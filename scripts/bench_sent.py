"""What `MESH SENT` and `MESH UNSENT` cost in the dark. Run it with `PYTHONPATH=examples`. Every answer is checked."""

import argparse
import json
import random
import socket
import statistics
import time
from collections.abc import Iterable, Sequence

import redis
from local_cluster import LocalCluster, wait_until

UNSENT_COUNT = 100
PIPELINE = 500
Command = Sequence[str]


def encode(commands: Iterable[Command]) -> bytes:
    return "".join(
        f"*{len(it)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in it) for it in commands
    ).encode()


def key_of(number: int) -> str:
    return f"{{east}}delivery:{number}"


def microseconds_each(port: int, commands: list[Command], replies: list[bytes]) -> float:
    """Sends pipelines that were encoded before, so that the cell sets the pace."""
    starts = range(0, len(commands), PIPELINE)
    pipelines = [(encode(commands[at : at + PIPELINE]), b"".join(replies[at : at + PIPELINE])) for at in starts]
    with socket.create_connection(("127.0.0.1", port)) as connection, connection.makefile("rb") as incoming:
        began = time.perf_counter()
        for request, due in pipelines:
            connection.sendall(request)
            assert incoming.read(len(due)) == due
        return (time.perf_counter() - began) / len(commands) * 1e6


def first_page(ship: redis.Redis) -> tuple[str, set[str]]:
    page = json.loads(ship.execute_command("MESH", "UNSENT", 0))
    return page["cursor"], set(page["keys"])


def measure(held_count: int) -> None:
    with LocalCluster(core=["depot"], field={"ship": ["{east}"]}) as cluster:
        ship, port = cluster.connect("ship"), cluster.ports["ship"]
        values = [random.randbytes(50).hex() for _ in range(held_count)]
        writes: list[Command] = [("SET", key_of(number), value) for number, value in enumerate(values)]
        write = microseconds_each(port, writes, [b"+OK\r\n"] * held_count)
        wait_until("all to be sent", lambda: first_page(ship) == ("0", set()))
        cluster.stop("depot")
        changed = random.sample(range(held_count), UNSENT_COUNT)
        replies = [f"${len(value)}\r\n{value}\r\n".encode() for value in values]
        for number in changed[::2]:
            ship.set(key_of(number), values[number])
        for number in changed[1::2]:
            ship.delete(key_of(number))
            replies[number] = b"$-1\r\n"
        time.sleep(3)  # Until the store has them.

        asked, unsent = [*changed, *random.choices(range(held_count), k=200_000)], set(changed)
        reads: list[Command] = [("GET", key_of(number)) for number in asked]
        questions: list[Command] = [("MESH", "SENT", key_of(number)) for number in asked]
        ticks = [b"*1\r\n:%d\r\n" % (number not in unsent) for number in asked]
        turns = [(reads, [replies[number] for number in asked]), (questions, ticks)]
        times = [[microseconds_each(port, *turn) for turn in turns] for _ in range(3)]
        read, sent = map(statistics.median, zip(*times, strict=True))

        walks = []
        for _ in range(21):
            began = time.perf_counter()
            page = first_page(ship)
            walks.append((time.perf_counter() - began) * 1000)
            assert page == ("0", set(map(key_of, changed)))
            # The store changes between walks, as it does on a ship at work.
            ship.set(key_of(changed[0]), "again")
            time.sleep(0.3)
        print(
            f"{held_count} held keys: SET {write:.2f} us, GET {read:.2f} us, MESH SENT {sent:.2f} us, "
            f"a walk of {UNSENT_COUNT} unsent keys {statistics.median(walks):.2f} ms "
            f"(the first {walks[0]:.2f}, at most {max(walks):.2f})"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, nargs="+", default=[1000, 1_000_000], help="how many the ship holds")
    for count in parser.parse_args().keys:
        measure(count)
