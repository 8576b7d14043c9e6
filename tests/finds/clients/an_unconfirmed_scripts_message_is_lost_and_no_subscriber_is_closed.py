"""A script saves a result and publishes that, under a token. Its depot is the key's leader, and is cut off for 3 s just then. The script gets
UNCERTAIN, and its repeat gets the reply. Each subscriber must get the message or be closed (P165). With `control` it is MULTI; SET; PUBLISH; EXEC."""

from rig import *

net = Net(3)
cell = net.leader("{a}")
client = net.c(cell)
SCRIPT = "redis.call('SET', KEYS[1], 'done') redis.call('PUBLISH', 'results', KEYS[1]) return 'saved'"
subscribers = {d: net.c(d, 1) for d in net.depots}
for s in subscribers.values():
    s.s.settimeout(10)
    s("SUBSCRIBE", "results")


def finish(key):
    if CONTROL:
        return client.pipe(
            [("MULTI",), ("SET", key, "done"), ("PUBLISH", "results", key), ("MESH", "ONCE", key, "EXEC")]
        )[-1]
    return client("MESH", "ONCE", key, "EVAL", SCRIPT, 1, key)


finish("{a}1")
time.sleep(0.5)
net.cut(cell)
threading.Timer(3, net.heal).start()
replies = [finish("{a}2")]
while isinstance(replies[-1], Err) and len(replies) < 40:
    time.sleep(0.5)
    replies.append(finish("{a}2"))
print("first and last reply:", replies[0], "/", replies[-1])
time.sleep(25)
net.level()
assert [net.ask(d, "GET", "{a}2") for d in net.depots] == ["done"] * 3
finish("{a}3")
heard = {}
for d, s in subscribers.items():
    heard[d] = []
    try:
        while heard[d][-1:] != ["{a}3"]:
            heard[d].append(x if isinstance(x := s.read(), Err) else x[2])
    except ConnectionError:
        heard[d].append("closed")
verdict(
    all("{a}2" in h or "closed" in h for h in heard.values()),
    f"all depots have the result {{a}}2, and the subscribers heard {heard}",
)
