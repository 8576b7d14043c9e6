"""Network namespaces, and lines between them that cap, delay and lose real packets at an MTU of 1,500.

It needs root and iproute2.
"""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# A device holds this many packets for a line that is late to take them, so that only the line's own queue drops any.
DEVICE_QUEUE_PACKETS = 10_000
IDLE_SECONDS = 0.05
# The way beside a line takes the largest packets, so that it never slows the load.
DIRECT_MTU = 65_535


class Shape(NamedTuple):
    """One way of a line. Times are in seconds."""

    rate: float
    """In bits a second."""
    round_trip: float
    loss: float = 0.01
    queue: float = 0.1
    """The longest wait in front of the cap. Later packets are dropped."""


LINKS = {"orbit": Shape(50e6, 0.05), "lte": Shape(14e6, 0.07), "vsat": Shape(2e6, 0.6), "bgan": Shape(400e3, 0.8)}


def ip(host: str, arguments: str) -> None:
    subprocess.check_call(["ip", "-n", host, *arguments.split()])


@contextlib.contextmanager
def namespace(label: str, is_new: bool = True) -> Iterator[str]:
    """Yields the name of a new namespace, which reaches nothing but itself, or a name for this process's own."""
    name = f"cm{os.getpid()}{label}"
    subprocess.check_call(["ip", "netns", *(["add", name] if is_new else ["attach", name, str(os.getpid())])])
    try:
        ip(name, "link set lo up")
        yield name
    finally:
        subprocess.check_call(["ip", "netns", "delete", name])


def restart(commands: list[list[str]], running: contextlib.ExitStack) -> None:
    """Starts these programs anew. Closing `running` stops them all, and then waits for them."""
    running.close()
    programs = [running.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL)) for command in commands]
    for program in programs:
        running.callback(program.terminate)


def join_directly(host: str, other: str, number: int) -> str:
    """Joins the namespaces with no line between them. Returns the other's address on that way."""
    near, far = (f"203.0.113.{4 * number + end}" for end in (1, 2))
    ip(host, f"link add clients{number} type veth peer name clients netns {other}")
    for end, device, address in ((host, f"clients{number}", near), (other, "clients", far)):
        ip(end, f"address add {address}/30 dev {device}")
        ip(end, f"link set {device} mtu {DIRECT_MTU} up")
    return far


def open_device(host: str, address: str, peer_address: str) -> int:
    """Returns the descriptor of a new TUN device, over which the namespace reaches the peer."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    name = f"cm{os.getpid()}t{device}"
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_HEADER))
    subprocess.check_call(["ip", "link", "set", name, "netns", host])
    ip(host, f"address add {address} peer {peer_address} dev {name}")
    ip(host, f"link set {name} mtu 1500 txqueuelen {DEVICE_QUEUE_PACKETS} up")
    return device


class Direction:
    """One way of a line: the queue, then the cap, the loss and the delay."""

    def __init__(self, sink: int, shape: Shape) -> None:
        self.sink, self.shape = sink, shape
        self.random, self.free_at, self.carried_bytes = random.Random(), 0.0, 0
        self.flying: collections.deque[tuple[float, bytes]] = collections.deque()

    def send(self, packet: bytes, now: float) -> None:
        if self.free_at - now > self.shape.queue:
            return
        self.carried_bytes += len(packet)
        self.free_at = max(self.free_at, now) + len(packet) * 8 / self.shape.rate
        if self.random.random() >= self.shape.loss:
            self.flying.append((self.free_at + self.shape.round_trip / 2, packet))

    def deliver(self, now: float) -> float:
        """Returns the seconds until the next packet lands."""
        while self.flying and self.flying[0][0] <= now:
            os.write(self.sink, self.flying.popleft()[1])
        return self.flying[0][0] - now if self.flying else IDLE_SECONDS


class Line:
    """Joins two ends, each a namespace and its address."""

    def __init__(self, one: tuple[str, str], other: tuple[str, str], shape: Shape) -> None:
        near, far = open_device(*one, other[1]), open_device(*other, one[1])
        self.ways = {near: Direction(far, shape), far: Direction(near, shape)}

    def carry(self, is_cut: Callable[[], bool], is_free: Callable[[], bool] = bool) -> None:
        """Moves the packets that are due, and waits a moment for more.

        A cut line swallows each that it is given, and a free one passes it on at once.
        """
        pause = min(way.deliver(time.time()) for way in self.ways.values())
        for source in select.select(list(self.ways), [], [], pause)[0]:
            packet = os.read(source, 2048)
            if is_free():
                os.write(self.ways[source].sink, packet)
            elif not is_cut():
                self.ways[source].send(packet, time.time())

    @contextlib.contextmanager
    def carried(self, is_cut: Callable[[], bool], is_free: Callable[[], bool] = bool) -> Iterator[None]:
        """Has a process of its own carry the packets meanwhile."""

        def carry() -> None:
            # A line that waits for a processor would count against the cells.
            os.nice(-10)
            while True:
                self.carry(is_cut, is_free)

        carrier = multiprocessing.get_context("fork").Process(target=carry)
        carrier.start()
        try:
            yield
        finally:
            carrier.kill()

    def carried_bytes(self) -> int:
        return sum(way.carried_bytes for way in self.ways.values())
