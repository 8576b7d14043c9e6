"""The cost of a push, pop, add, read and acknowledgement in a small key and in a large one.

Run it with `PYTHONPATH=examples`, and the number of elements. With a port too, it uses that scratch server, such as a
Valkey with `appendfsync always`, in place of a new cell. Twenty connections send 16 commands at a time.
"""

import re
import selectors
import socket
import sys
import time
from collections.abc import Iterable

import redis
from local_cluster import LocalCluster

CONNECTIONS, DEPTH, COMMANDS = 20, 16, 96_000
PONG = b"+PONG\r\n"


def send(links: list[socket.socket], lines: Iterable[bytes]) -> bytes:
    """Shares the commands among the connections, and returns all their replies."""
    commands, replies = list(lines), {link: bytearray() for link in links}
    with selectors.DefaultSelector() as waiting:
        for at, link in enumerate(links):
            link.sendall(b"\r\n".join([*commands[at :: len(links)], b"PING\r\n"]))
            waiting.register(link, selectors.EVENT_READ, link)
        while waiting.get_map():
            for key, _ in waiting.select():
                replies[key.data] += key.data.recv(1 << 20) or sys.exit("the server has gone")
                if replies[key.data].endswith(PONG):
                    waiting.unregister(key.data)
    joined = b"".join(replies.values())
    assert not re.search(rb"(?m)^(-|[$*]-1)", joined), joined[:200]
    return joined


def measure(port: int, size: int) -> None:
    """Each round adds some elements and takes as many, so the keys keep their size."""
    client, batch = redis.Redis(port=port, protocol=2), CONNECTIONS * DEPTH
    links = [socket.create_connection(("127.0.0.1", port)) for _ in range(CONNECTIONS)]
    jobs, log, value = b"jobs%d" % size, b"log%d" % size, b"x" * 32
    push, add = b"RPUSH %s %s" % (jobs, value), b"XADD %s * n %s" % (log, value)
    for first in range(0, size, 5000):
        send(links, [push, add] * min(5000, size - first))
    client.xgroup_create(log, "g", "0")
    taken = dict.fromkeys(("RPUSH", "LPOP", "XADD", "XREADGROUP", "XACK", "XDEL"), 0.0)

    def timed(lines: list[bytes]) -> bytes:
        began, replies = time.perf_counter(), send(links, lines)
        taken[lines[0].split()[0].decode()] += time.perf_counter() - began
        return replies

    def processor_seconds() -> float:
        return sum(float(seconds) for name, seconds in client.info("cpu").items() if name.count("_") == 2)

    time.sleep(10 if size > COMMANDS else 0)  # Until the store has it.
    before = processor_seconds()
    for _ in range(COMMANDS // batch):
        for line in (push, b"LPOP " + jobs, add):
            timed([line] * batch)
        ids = re.findall(rb"\d+-\d+", timed([b"XREADGROUP GROUP g c COUNT 1 STREAMS %s >" % log] * batch))
        for start in (b"XACK %s g " % log, b"XDEL %s " % log):
            assert timed([start + it for it in ids]).count(b":1\r\n") == batch
    cost = (processor_seconds() - before) / COMMANDS / len(taken) * 1e6
    assert client.llen(jobs) == client.xlen(log) == size
    rates = ", ".join(f"{name} {COMMANDS / seconds / 1000:.0f}" for name, seconds in taken.items())
    print(f"{size} elements: {cost:.1f} µs of processor time a command; thousands a second: {rates}", flush=True)


def main(port: int, size: int) -> None:
    for elements in (10, size, 11):
        measure(port, elements)


if __name__ == "__main__":
    if len(sys.argv) > 2:
        main(int(sys.argv[2]), int(sys.argv[1]))
    else:
        with LocalCluster(["depot"], {}) as cluster:
            main(cluster.ports["depot"], int(sys.argv[1]))
