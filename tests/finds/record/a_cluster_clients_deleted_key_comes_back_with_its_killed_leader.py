"""P130 at cluster ports, and P4. redis-py's cluster client, on its defaults, sets a key and deletes it, again and again. It sees only OK and 1.
The leader is killed and started. No key may come back. With `control` it is stopped cleanly."""

import redis
from rig import *

net = Net(3)
back = pairs = 0
for round in range(10):
    tag, is_done, done = "{t%d}" % round, False, []
    leader = net.leader(tag)
    other = next(d for d in net.depots if d != leader)

    def client(i):
        c = redis.RedisCluster("127.0.0.1", net.port[other], password=PASSWORD)
        for n in range(10**6):
            try:
                c.set(key := f"{tag}{i}.{n}", "secret") and c.delete(key) == 1 and done.append(key)
            except redis.RedisError:
                pass
            if is_done:
                return

    clients = [spawn(client, i) for i in range(8)]
    time.sleep(1.5)
    net.stop(leader) if CONTROL else net.kill(leader)
    time.sleep(5)
    is_done = True
    [c.join() for c in clients]
    time.sleep(1)
    before = net.ok(other, "KEYS", tag + "*")
    net.start(leader)
    net.level()
    time.sleep(1)
    found = set(net.ok(other, "KEYS", tag + "*")) & set(done)
    back += len(found)
    pairs += len(done)
    print(
        f"round {round}: of {len(done)} keys that were set and deleted, {len(set(before) & set(done))} exist before the leader's return, and {len(found)} after it",
        flush=True,
    )
verdict(not back, f"{back} keys came back after a confirmed SET and a confirmed DEL, of {pairs}")
