"""No fault, and three depots that all hold everything. Clients of one save jobs, get OK, and then add their ids by XADD, in tags of four slots.
A worker at their leader is given an id, and finds no job (P167). In the control the producers are at the leader too. `script` adds the ids by a script."""

import random
import sys

from rig import CONTROL, Net, now, spawn, time, verdict

net = Net(3)
time.sleep(4)
leader = net.leader("{t0}q")
depot = leader if CONTROL else next(it for it in net.depots if it != leader)
led = [tag for tag in (f"{{t{i}}}" for i in range(60)) if net.leader(tag + "q") == leader]
tags = list({net.locate(tag + "q")["slot"]: tag for tag in led}.values())[:4]
ADD = "return redis.call('XADD', KEYS[1], '*', 'job', ARGV[1])"
found: list[object] = []
end = now() + 30


def produce(tag: str, name: int) -> None:
    client, number = net.c(depot), 0
    while now() < end:
        job = f"{tag}job:{name}:{(number := number + 1)}"
        assert client("SET", job, "to do") == "OK"
        client(*(("EVAL", ADD, 1, tag + "q", job) if "script" in sys.argv else ("XADD", tag + "q", "*", "job", job)))
        time.sleep(random.random() * 0.15)


def work(tag: str) -> None:
    client = net.c(leader)
    client("XGROUP", "CREATE", tag + "q", "g", 0, "MKSTREAM")
    while now() < end:
        given = client("XREADGROUP", "GROUP", "g", "w", "BLOCK", 500, "STREAMS", tag + "q", ">")
        found.extend(client("GET", entry[1][1]) for entry in (given[0][1] if given else []))


for thread in [spawn(produce, tag, name) for tag in tags for name in range(3)] + [spawn(work, tag) for tag in tags]:
    thread.join()
verdict(None not in found, f"{found.count(None)} of {len(found)} ids came without their jobs")
