"""Clients of each library send pipelines of all sizes through pauses of their cell. Each must be answered in full, count exactly, and work again.
Usage: pauses_stress.py SEED SECONDS [control]"""

import multiprocessing
import random
from collections import Counter

from rig import *

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
net, stop, rnd = Net(depots=3, copies=2, ships=[["{a}"]]), multiprocessing.Event(), random.Random(SEED)
CALM = multiprocessing.Value("d", 0.0)


def client(cell: str, library: str, number: int, results: multiprocessing.Queue) -> None:
    r, c, sure, unsure, counts, wrong = (
        random.Random(f"{SEED}{cell}{library}{number}"),
        net.c(cell, 25),
        Counter(),
        Counter(),
        Counter(),
        [],
    )
    if library:
        c("CLIENT", "SETINFO", "LIB-NAME", library)
    while not stop.is_set():
        k, size, shape = (
            f"{{{r.choice('abcd')}}}{cell}{library}{number}",
            r.choice([1, 1, 5, 100, 2000]),
            r.choice(["plain", "plain", "multi", "blocked", "script"]),
        )
        body = [
            x
            for _ in range(size)
            for x in [("INCR", k), r.choice([("GET", k), ("SET", k + "pad", "x" * r.choice([1, 100, 400]))])]
        ]
        if shape == "multi":
            body = [("MULTI",), *body, ("EXEC",)]
        if shape == "blocked":
            body = [("BLPOP", k + "none", r.choice([0.1, 0.1, 4.5])), *body]
        if shape == "script":
            body = [("EVAL", "return redis.call('INCR', KEYS[1])", 1, k) if x[0] == "INCR" else x for x in body[:200]]
        began, replies = now(), []
        sender = spawn(c.s.sendall, b"".join(map(encode, body)))
        try:
            for _ in body:
                replies.append(c.read())
        except OSError as e:
            wrong.append((cell, library, shape, size, len(replies), repr(e), began))
            unsure[k] += size * bool(replies)
            break
        sender.join()
        errors = [x for x in replies if isinstance(x, Err)]
        counts.update(x.split()[0] for x in errors)
        counts["replies"] += len(replies)
        if errors and 0 < CALM.value < began - 6:
            wrong.append(("refused in calm", cell, library, shape, size, errors[0]))
        if shape == "multi":
            if isinstance(replies[-1], Err):
                unsure[k] += size * replies[-1].startswith("UNCERTAIN")
                continue
            if errors or len(replies[-1]) != 2 * size:
                wrong.append(("part of a transaction", cell, library, errors[:1]))
            body, replies = body[1:-1], replies[-1]
        for x, reply in zip(body, replies):
            is_write = x[0] in ("INCR", "EVAL")
            if isinstance(reply, Err):
                unsure[k] += is_write and reply.startswith("UNCERTAIN")
            elif is_write or x[0] == "GET":
                sure[k] += is_write
                if not 0 <= int(reply or 0) - sure[k] <= unsure[k]:
                    wrong.append((cell, library, shape, size, x, reply, sure[k], unsure[k], began))
        time.sleep(r.choice([0, 0.05, 0.3, 1]))
    results.put((sure, unsure, counts, wrong[:3]))


results = multiprocessing.Queue()
clients = [
    multiprocessing.Process(target=client, args=(n, l, i, results), daemon=True)
    for n in ("d1", "s1")
    for l in ("", "redis-py", "go-redis(,go1.22)", "jedis", "ioredis")
    for i in range(2)
]
for p in clients:
    p.start()
end = now() + SECONDS
while now() < end:
    time.sleep(rnd.choice([0.02, 0.3, 1, 3]))
    cells = rnd.choice([["d1"], ["s1"], ["d1", "s1"]]) * (not CONTROL)
    for n in cells:
        net.freeze(n)
    time.sleep(rnd.choice([0.45, 1, 2, 3, 4.5]))
    for n in cells:
        net.thaw(n)
CALM.value = now()
time.sleep(15)
stop.set()
sure, unsure, counts, wrong = Counter(), Counter(), Counter(), []
for _ in clients:
    s, u, c, w = results.get(timeout=60)
    sure += s
    unsure += u
    counts += c
    wrong += w
net.level()
time.sleep(2)
wrong += [
    (n, k, got, sure[k], unsure[k])
    for n in net.cells
    for k in sure
    if not 0 <= (got := int(net.ok(n, "GET", k) or 0)) - sure[k] <= unsure[k]
]
verdict(not wrong, f"{dict(counts)} {len(wrong)} wrong {wrong[:12]}")
