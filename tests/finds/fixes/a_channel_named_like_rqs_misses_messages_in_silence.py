"""P165. redis-py on its defaults subscribes to `{chat}:pubsub:room`. A depot dies with an unsent message, and the subscriber sees no error.
With `control` the channel is `{chat}:room`."""

import redis
from rig import *

CHANNEL = "{chat}:room" if CONTROL else "{chat}:pubsub:room"
net = Net(3)
seen: list[object] = []
subscriber = redis.Redis(port=net.port["d1"], password=PASSWORD).pubsub(ignore_subscribe_messages=True)
subscriber.subscribe(CHANNEL)


def listen() -> None:
    try:
        for message in subscriber.listen():
            seen.append(int(message["data"]))
    except redis.RedisError:
        seen.append("error")


spawn(listen)
time.sleep(1)
net.ok("d2", "PUBLISH", CHANNEL, 1)
until(lambda: seen)
net.cut("d2")
net.ok("d2", "PUBLISH", CHANNEL, 2)
time.sleep(1)
net.kill("d2")
net.heal()
net.start("d2")
net.level()
time.sleep(3)
net.ok("d2", "PUBLISH", CHANNEL, 3)
time.sleep(2)
verdict(seen != [1, 3], f"the subscriber saw {seen}")
