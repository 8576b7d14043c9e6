"""P18, P23. A leader loses its links, and stands still for 1.3 s. redis-py's cluster client, on its defaults, increments there.
The reply is held for over 5 s, so the client sends the increment again. With `control` the leader is only cut off."""

import redis
from rig import *

net = Net(3)
leader, is_done = net.leader("{t}"), False
answered: dict[str, int] = {}
uncertain: dict[str, int] = {}
slowest = 0.0


def count(key: str) -> None:
    global slowest
    client = redis.RedisCluster(host="127.0.0.1", port=net.cluster[leader], password=PASSWORD)
    answered[key] = uncertain[key] = 0
    while not is_done:
        began = now()
        try:
            client.incr(key)
            answered[key] += 1
        except redis.ResponseError as error:
            assert str(error).startswith(("BEHIND", "UNCERTAIN")), error
            uncertain[key] += str(error).startswith("UNCERTAIN")
        slowest = max(slowest, now() - began)
        time.sleep(0.02)


clients = [spawn(count, f"{{t}}{number}") for number in range(4)]
time.sleep(4)
net.cut(leader)
time.sleep(0.1)
if not CONTROL:
    net.freeze(leader)
    time.sleep(1.3)
    net.thaw(leader)
time.sleep(8)
is_done = True
for client in clients:
    client.join()
net.heal()
time.sleep(2)
net.level()
extra = [int(net.ok(leader, "GET", key)) - number for key, number in answered.items()]
is_right = all(0 <= more <= most <= 1 for more, most in zip(extra, uncertain.values())) and slowest < 5
verdict(is_right, f"{extra} more than answered, {list(uncertain.values())} uncertain, and at most {slowest:.1f} s")
