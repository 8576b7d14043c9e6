"""Cluster clients and ordinary ones set and delete their own keys while leaders are cut off and killed. An answered value must stay.
Usage: take_back_stress.py SEED SECONDS"""

import random
from collections import Counter

from rig import *

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
net, rnd, end = Net(depots=3, ships=[["{a}"]]), random.Random(SEED), now() + SECONDS
last, history, counts = {}, {}, Counter()


def client(number: int) -> None:
    r, conns, port, turn = random.Random(f"{SEED}:{number}"), {}, net.cluster["d1"], 0

    def ask(*command: object) -> object:
        """Follows MOVED, and sends again until it is answered, as a stock client does."""
        nonlocal port
        for _ in range(300):
            try:
                conns[port] = conns.get(port) or Conn(port, 8)
                reply = conns[port](*command)
            except OSError:
                conns.pop(port, None)
                port = r.choice(list(net.cluster.values())[:3])
                counts["broken"] += 1
                time.sleep(0.05)
                continue
            if not isinstance(reply, Err):
                return reply
            counts[reply.split()[0]] += 1
            if reply.startswith("MOVED"):
                port = int(reply.rsplit(":", 1)[1])
            else:
                time.sleep(0.1)
        raise TimeoutError(command)

    while now() < end:
        turn += 1
        k, is_hash = f"{{{'abc'[number % 3]}}}{number}:{turn}" + "k" * r.choice([0, 0, 240, 300]), r.random() < 0.5
        for step in range(r.choice([1, 2, 3, 3, 5])):
            value = f"{step}:" + "v" * r.choice([1, 1, 1, 2000, 100000 * (r.random() < 0.1)])
            write = (
                ("HSET", k, *(x for i in range(r.choice([0, 0, 0, 300])) for x in (i, i)), "f", value)
                if is_hash
                else r.choice([("SET", k, value), ("SETEX", k, 9999, value), ("SET", k, value, "KEEPTTL", "GET")])
            )
            began = now()
            last.pop(k, None)
            ask(*(("DEL", k) if step % 2 else write))
            counts["answered"] += 1
            last[k] = is_hash, None if step % 2 else value
            history.setdefault(k, []).append((step, round(began, 2), round(now(), 2), port))
        time.sleep(0.02)


threads = [spawn(client, i) for i in range(24)]
while now() < end - 5:
    time.sleep(rnd.uniform(1, 3))
    n, how = (
        net.leader(rnd.choice(["{a}", "{b}", "{c}"]), "d1"),
        rnd.choice(["kill", "cut and kill", "cut and kill", "twice"]),
    )
    if how != "kill":
        net.cut(n)
        time.sleep(rnd.choice([0.05, 0.3, 1, 4]))
    net.kill(n)
    net.heal()
    time.sleep(rnd.choice([0, 2, 4]))
    net.start(n)
    counts[how] += 1
    if how == "twice":
        time.sleep(rnd.uniform(0.3, 1.5))
        net.kill(n)
        net.start(n)
    until(lambda: net.status(n))
    time.sleep(2)
for t in threads:
    t.join()
time.sleep(3)
net.level()
time.sleep(2)
wrong, back, keys = [], set(), list(last)
for n in net.cells:
    c = net.c(n)
    for part in (keys[i : i + 200] for i in range(0, len(keys), 200)):
        for k, got in zip(part, c.pipe([("HGET", k, "f") if last[k][0] else ("GET", k) for k in part])):
            if got != last[k][1]:
                back.add(k) if last[k][1] is None else wrong.append(
                    (n, k[:20], str(got)[:8], last[k][1][:8], history[k])
                )
wrong += [(n, line) for n in net.cells for line in net.log(n).splitlines() if "panic" in line or " ERROR " in line]
verdict(
    not wrong,
    f"{dict(counts)} {len(keys)} keys, {len(back)} deleted ones are back (known), {len(wrong)} wrong {wrong[:8]}",
)
