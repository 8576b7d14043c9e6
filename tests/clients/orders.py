"""Places orders with redis-py until its input closes, and prints `ok` or `failed` with the name of each.

The arguments are a port, a tag, and `plain`, `no-resend` or `once`. An order adds 1 to its own field of a hash.
"""

import itertools
import sys
import threading
import time
import uuid

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

host, port, tag, mode = "127.0.0.1", int(sys.argv[1]), sys.argv[2], sys.argv[3]
ORDERS, MANIFEST = f"{tag}orders", f"{tag}manifest"


def once(client: redis.Redis, *command: str | int) -> object:
    token, deadline = uuid.uuid4().hex, time.monotonic() + 60
    while True:
        try:
            return client.execute_command("MESH", "ONCE", token, *command)
        except redis.RedisError as error:
            is_lost = isinstance(error, redis.ConnectionError | redis.TimeoutError)
            may_pass = is_lost or str(error).startswith(("UNCERTAIN", "BEHIND", "NOTREADY", "NOREPLICA", "OVERLOAD"))
            if not may_pass or time.monotonic() > deadline:
                raise
        time.sleep(0.5)


def place(client: redis.Redis, shape: str, order: str) -> None:
    if mode == "once":
        assert once(client, "HINCRBY", ORDERS, order, 1) == 1
    elif shape == "single":
        client.hincrby(ORDERS, order, 1)
    else:
        pipeline = client.pipeline(transaction=shape == "transaction")
        pipeline.hincrby(ORDERS, order, 1)
        pipeline.strlen(MANIFEST)
        pipeline.execute()


def place_orders(client: redis.Redis, shape: str, is_over: threading.Event) -> None:
    for number in itertools.takewhile(lambda _: not is_over.wait(0.01), itertools.count()):
        order = f"redis-py/{mode}/{shape}/{number}"
        try:
            place(client, shape, order)
            sys.stdout.write(f"ok {order}\n")
        except redis.RedisError:
            sys.stdout.write(f"failed {order}\n")
        sys.stdout.flush()


if __name__ == "__main__":
    client = redis.Redis(host, port)
    if mode == "no-resend":
        client = redis.Redis(host, port, retry=Retry(NoBackoff(), 0))
    is_over = threading.Event()
    for shape in ["single", "pipeline", "transaction"]:
        threading.Thread(target=place_orders, args=(client, shape, is_over)).start()
    sys.stdin.read()
    is_over.set()
