"""Counts with redis-py in cluster mode until its input closes, and prints what became of each increment.

The arguments are a port, and `plain` or `once`. Each line is `ok`, `failed` or `stale`, and the name of an order.
An order adds 1 to its own field of one of many hashes, and then reads it.
"""

import itertools
import sys
import threading
import time
import uuid

import redis

host, port, mode = "127.0.0.1", int(sys.argv[1]), sys.argv[2]
HASH_COUNT = 50


def once(client: redis.RedisCluster, *command: str | int) -> object:
    token, deadline = uuid.uuid4().hex, time.monotonic() + 60
    while True:
        try:
            return client.execute_command("MESH", "ONCE", token, *command)
        except redis.RedisError as error:
            if "write has run" in str(error):
                return None
            is_final = isinstance(error, redis.ResponseError) and not str(error).startswith(
                ("UNCERTAIN", "BEHIND", "NOTREADY", "NOREPLICA", "OVERLOAD")
            )
            if is_final or time.monotonic() > deadline:
                raise
        time.sleep(0.5)


def place(client: redis.RedisCluster, shape: str, key: str, order: str) -> None:
    if mode == "once":
        once(client, "HINCRBY", key, order, 1)
    elif shape == "single":
        client.hincrby(key, order, 1)
    else:
        pipeline = client.pipeline(transaction=shape == "transaction")
        pipeline.hincrby(key, order, 1)
        pipeline.hlen(key if shape == "transaction" else "tally-0")
        pipeline.execute()


def place_orders(client: redis.RedisCluster, shape: str, is_over: threading.Event) -> None:
    for number in itertools.takewhile(lambda _: not is_over.wait(0.002), itertools.count()):
        key, order = f"tally-{number % HASH_COUNT}", f"redis-py/{mode}/{shape}/{number}"
        try:
            place(client, shape, key, order)
            outcome = "ok" if client.hexists(key, order) else "stale"
        except redis.RedisError as error:
            outcome = "failed"
            print(order, repr(error), file=sys.stderr)
        sys.stdout.write(f"{outcome} {order}\n")
        sys.stdout.flush()


if __name__ == "__main__":
    client = redis.RedisCluster(host, port)
    is_over = threading.Event()
    for shape in ["single", "pipeline", "transaction"]:
        threading.Thread(target=place_orders, args=(client, shape, is_over)).start()
    sys.stdin.read()
    is_over.set()
