"""With no fault, one connection saves job:N, gets its reply, and pushes N. A worker at another depot pops N and looks for job:N (P168).
The job is saved by a script, RENAME, COPY or MSETEX. With `control` it is saved by SET NX, HSET, MSET or a transaction."""

import random

from rig import *

net = Net(6)
r = random.Random(1)
n = 1000
missing = {}
SAVES = (
    dict(
        script=lambda k: [("EVAL", "return redis.call('HSET', KEYS[1], 'a', 1)", 1, k)],
        msetex=lambda k: [("MSETEX", 1, k, 1, "EX", 600)],
        rename=lambda k: [("SET", "{%s}draft" % k, 1), ("RENAME", "{%s}draft" % k, k)],
        copy=lambda k: [("SET", "{%s}model" % k, 1), ("COPY", "{%s}model" % k, k)],
    )
    if not CONTROL
    else dict(
        setnx=lambda k: [("SET", k, 1, "NX")],
        hset=lambda k: [("HSET", k, "a", 1)],
        mset=lambda k: [("MSET", "other", 1, k, 1)],
        multi=lambda k: [("MULTI",), ("SET", k, 1), ("EXEC",)],
    )
)
producers, workers = ({d: net.c(d) for d in net.depots} for _ in range(2))
for name, save in SAVES.items():
    missing[name] = 0
    for _ in range(300):
        n += 1
        p, w = r.sample(net.depots, 2)
        workers[w].s.sendall(encode(["BLPOP", "queue", 0]))
        time.sleep(0.005)
        for command in [*save(f"job:{n}"), ("RPUSH", "queue", n)]:
            assert not isinstance(reply := producers[p](*command), Err), reply
        assert workers[w].read() == ["queue", str(n)]
        missing[name] += workers[w]("EXISTS", f"job:{n}") == 0
verdict(not any(missing.values()), f"of 300 popped ids each, these had no job: {missing}")
