"""redis-py, on its defaults, empties a list with MULTI; LRANGE; DEL; EXEC at a depot that does not hold it. The link to the list's
home loses packets for a while just then. The call must give the entries or UNCERTAIN. With `control` the transaction also has an INCR."""

import redis
from rig import *

net = Net(4, relayed=["depots"], delay=0.02)
silent, outcomes = 0, []
cell = next(d for d in net.depots if d not in net.homes("{log}"))
homes = [net.c(d) for d in net.homes("{log}")]
client = redis.Redis(port=net.port[cell], password=PASSWORD, decode_responses=True)
for i in range(4):
    key = f"{{log}}{i}"
    client.rpush(key, "a", "b", "c")
    until(lambda: all(h("LLEN", key) == 3 for h in homes))
    time.sleep(1)

    def fault():
        """Cuts the link to the home that has just run the transaction."""
        while not (ran := [d for d, h in zip(net.homes("{log}"), homes) if h("LLEN", key) == 0]):
            pass
        for x in list(net.lines[frozenset((cell, ran[0]))].socks):
            x.shutdown(2)

    names = net.homes("{log}")
    net.homes = lambda *_: names
    thread = spawn(fault)
    pipe = client.pipeline().lrange(key, 0, -1).delete(key)
    try:
        got = (pipe.incr("{log}runs") if CONTROL else pipe).execute()
    except redis.RedisError as error:
        got = str(error)
    thread.join()
    outcomes.append(got)
    silent += got[0] == []
    time.sleep(3)
print(outcomes)
verdict(
    not silent,
    f"{silent} of 4 calls ran twice, and gave an empty list and no error for the three entries that they deleted",
)
