"""redis-py on its defaults, standalone and in cluster mode. It is only watched, to learn where it sent what."""

import contextlib
import logging
import random
import threading
import time
from collections import deque
from typing import Any

import keys
import redis
from layout import CLIENT_PORT, CORES, cell_at, host
from record import Op
from resp import Error
from sessions import commands_of, note_reply, unique

KINDS = ("count", "hcount", "set", "string")
_thread = threading.local()


def watch_redis_py() -> None:
    logging.disable()
    send: Any
    read: Any
    send, read = redis.connection.Connection.send_packed_command, redis.connection.Connection.read_response

    def send_watched(connection: Any, command: Any, *args: Any, **options: Any) -> None:
        words = b"".join(command)
        op = getattr(_thread, "op", None)
        is_ours = op and op.key.encode() in words and b"GETKEYS" not in words
        try:
            send(connection, command, *args, **options)
        finally:
            _thread.is_ours = is_ours
        if op and is_ours:
            op.cell = cell_at(connection.host)
            op.sends += (op.cell,)

    def read_watched(connection: Any, *args: Any, **options: Any) -> Any:
        try:
            return read(connection, *args, **options)
        except redis.ResponseError as error:
            if getattr(_thread, "is_ours", False) and not str(error).startswith("UNCERTAIN"):
                _thread.op.sends = _thread.op.sends[:-1]
            raise

    redis.connection.Connection.send_packed_command = send_watched  # type: ignore[assignment,method-assign]
    redis.connection.Connection.read_response = read_watched  # type: ignore[assignment,method-assign]


class Library:
    """One client object, used by several threads. With no cell, it is in cluster mode."""

    def __init__(self, cell: str | None, lanes: keys.Lanes, pace: float, written: deque[str]) -> None:
        self.cell, self.lanes, self.pace, self.written = cell, lanes, pace, written
        self.client: Any
        if cell:
            self.client = redis.Redis(host(cell), CLIENT_PORT, decode_responses=True)
            return
        for core in CORES * 100:
            with contextlib.suppress(redis.RedisError, redis.exceptions.RedisClusterException):
                self.client = redis.RedisCluster(host(core), CLIENT_PORT, decode_responses=True)
                return
            time.sleep(0.1)

    def run(self, stop: threading.Event, ops: list[Op]) -> None:
        rng, name = random.Random(), "redis-py" if self.cell else "cluster"
        while not stop.wait(rng.expovariate(self.pace / (0.06 if self.cell else 0.04))):
            lane = self.lanes.pick(rng, KINDS)
            if rng.random() < 0.35:
                op = Op(name, self.cell or "", "add", *self.lanes.new_mark(lane))
                if not self.cell and keys.kind_of(op.key) in keys.TAKE_TOKENS and rng.random() < 0.5:
                    op.token = f"t{unique()}"
            else:
                is_recent = self.written and rng.random() < 0.7
                key = self.written[rng.randrange(len(self.written))] if is_recent else self.lanes.some_key(lane, rng)
                op = Op(name, self.cell or "", "read", key)
            ops.append(op)
            self.send(op)
            while op.token and op.outcome == "unknown" and "write has run" not in op.reply and not stop.wait(0.2):
                ops.append(op := Op(name, "", "add", op.key, op.mark, op.token, is_repeat=True))
                self.send(op)
            if op.verb == "add":
                self.written.append(op.key)

    def send(self, op: Op) -> None:
        _thread.op, op.sent = op, time.monotonic()
        try:
            reply = self.client.execute_command(*commands_of(op)[0])
        except redis.ResponseError as error:
            reply = Error(str(error) if type(error) is redis.ResponseError else f"CLOSED {error!r}")
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            reply = Error(f"CLOSED {error!r}")
        note_reply(op, reply)
        if op.outcome == "refused" and op.sends:
            op.outcome = "unknown"
        if op.token and len(op.sends) > 1:
            op.shown, op.is_repeat = None, True
