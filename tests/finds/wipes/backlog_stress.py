"""Rounds in which a ship's backlog of cold keys meets depots that write the same keys, while they move, drop and die. Usage: SEED SECONDS KEYS BYTES MEMORY FAULTS"""

import base64
import random
import sys
import threading
import time

from rig import *

seed, seconds, N, size, memory, faults = (
    int(sys.argv[1]),
    float(sys.argv[2]),
    int(sys.argv[3]),
    int(sys.argv[4]),
    sys.argv[5],
    sys.argv[6].split(","),
)
R = random.Random(seed)
NOISE = base64.b64encode(R.randbytes(1 << 18)).decode()


def name(k):
    return f"{{a}}{k}{NOISE[k : k + 40]}"


def value(k, r, big):
    at = (k * 31 + r * 977) % 200000
    return f"{k}.{r}" + NOISE[at : at + size] * big


def send(cell, commands, reads="MERGED"):
    cl, out = None, []
    for at in range(0, len(commands), 500):
        left = commands[at : at + 500]
        got = {}
        todo = list(range(len(left)))
        end = time.monotonic() + 90
        while todo:
            try:
                cl = cl or c.client(cell, reads)
                rs = cl.run(*(left[i] for i in todo))
                got.update(zip(todo, rs))
                todo = [i for i, r in zip(todo, rs) if isinstance(r, Refusal)]
            except OSError:
                cl = None
            if todo:
                time.sleep(0.1)
                assert time.monotonic() < end, (cell, got.get(todo[0]))
        out += [got[i] for i in range(len(left))]
    return out


def move():
    s = c.slot("{a}", R.choice(c.depots))
    old = R.choice(s["homes"])
    new = R.choice([d for d in c.depots if d not in s["homes"]])
    return c.client(old).ask("MESH", "MOVE", s["id"], old, new)


def kill():
    cell = R.choice(c.slot("{a}")["homes"])
    c.kill(cell)
    c.spawn(cell)
    return cell


def slow():
    cell = R.choice(c.slot("{a}")["homes"])
    c.stall(cell, "read", 2)
    time.sleep(1.5)
    c.stall(cell, "read", 0)
    return cell


def trouble():
    for _ in range(3):
        time.sleep(R.uniform(0.1, 1.5))
        fault = R.choice(faults)
        try:
            fault != "none" and c.say(fault, globals()[fault]())
        except OSError as e:
            pass


c = Cluster(3, 1, 2, memory=memory)
if "slow" in faults:
    c.allow_stalls()
with c:
    model = [{} for _ in range(N)]
    r = 0
    began = time.monotonic()
    while time.monotonic() < began + seconds:
        r += 1
        c.cut("s0")
        cmds = []
        for k in R.sample(range(N), N * 4 // 5):
            f = f"s{r % 2}"
            if r > 1 and R.random() < (0.6 if "dels" in sys.argv else 0.1):
                cmds.append(("DEL", name(k)))
                model[k].clear()
            else:
                model[k][f] = (r, 1)
                cmds.append(("HSET", name(k), f, value(k, r, 1)))
        send("s0", cmds)
        c.kill("s0")
        c.heal()
        c.spawn("s0")
        jobs = []
        for cell in c.slot("{a}")["homes"][:2]:
            ks = R.sample(range(N), N // 3)
            f = f"{cell}{r % 2}"
            for k in ks:
                model[k][f] = (r, k % 16 == 0)
            jobs.append(
                threading.Thread(
                    target=send,
                    args=(
                        cell,
                        [
                            x
                            for k in ks
                            for x in [("HSET", name(k), f, value(k, r, k % 16 == 0)), ("HLEN", name(R.randrange(N)))]
                        ],
                        R.choice(["MERGED", "LOCAL"]),
                    ),
                )
            )
        jobs.append(threading.Thread(target=trouble))
        until("ship", lambda: c.status("s0"))
        [j.start() for j in jobs]
        [j.join() for j in jobs]
        until("moves", lambda: not c.slot("{a}")["moving"], 90)
        c.settle()
        time.sleep(0.5)
        c.settle()
        for cell in [*c.slot("{a}")["homes"], "s0"] if r % 2 == 0 or time.monotonic() > began + seconds else []:
            bad = [
                (k, sorted(model[k].items()), [x[:12] for x in got])
                for k, got in enumerate(send(cell, [("HGETALL", name(k)) for k in range(N)], "LOCAL"))
                if dict(zip(got[::2], got[1::2])) != {f: value(k, *v) for f, v in model[k].items()}
            ]
            if bad:
                c.say("BUG", cell, len(bad), bad[:4])
        c.say(
            "round",
            r,
            [(c.status(d)["lost_values"], c.status(d)["fetched_reads"]) for d in c.depots],
            [x for x, p in c.processes.items() if p.poll() is not None],
        )
