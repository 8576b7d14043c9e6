"""One depot of eleven forwards enough to keep a beat, while clients of all kinds check their answers. Usage: beat_stress.py SEED SECONDS [control]
$RELAY is relay.c, built. With $OLD, every other depot runs that program."""

import contextlib
import glob
import multiprocessing
import random
from collections import Counter

from rig import *

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
if old := os.environ.get("OLD"):
    PROGRAMS.update({f"d{i}": old for i in (1, 3, 5, 7, 9)})
Line.relay = lambda s, at, to: subprocess.Popen([os.environ["RELAY"], at[0], str(at[1]), str(to[1])])
net, stop, rnd, AT = (
    Net(depots=11, copies=2, relayed=["depots"], flags=lambda n: ("--memory", "128MiB")),
    multiprocessing.Event(),
    random.Random(SEED),
    "d2",
)
while len(slots := json.loads(net.ask(AT, "MESH", "SLOTS"))) < 22:
    for slot in slots:
        net.ok(AT, "MESH", "SPLIT", slot["id"], "%016x" % ((int(slot["start"], 16) + int(slot["end"], 16)) // 2))
print(Counter(h for s in slots for h in s["homes"]), flush=True)


def client(number: int, results: multiprocessing.Queue) -> None:
    r, sure, unsure, counts, wrong, slowest, c, turn = (
        random.Random(f"{SEED}:{number}"),
        Counter(),
        Counter(),
        Counter(),
        [],
        0,
        None,
        0,
    )
    made = {}
    while not stop.is_set():
        try:
            c, turn = c or net.c(AT, 15), turn + 1
            kind, began = r.choice(["count"] * 30 + ["large", "pop", "close", "rest", "last"]), now()
            if kind in ("count", "last"):
                steps = [
                    (r.choice(["INCR", "GET"]), f"n{number}:{r.randrange(60)}") for _ in range(r.choice([1, 1, 3, 20]))
                ]
                unsure.update(k for word, k in steps if word == "INCR")
                c.s.sendall(b"".join(map(encode, steps)))
                for word, k in steps:
                    reply = c.read()
                    counts[reply.split()[0] if isinstance(reply, Err) else word] += 1
                    if isinstance(reply, Err):
                        unsure[k] -= word == "INCR" and not reply.startswith("UNCERTAIN")
                        continue
                    sure[k] += word == "INCR"
                    unsure[k] -= word == "INCR"
                    lacked = sure[k] - int(reply or 0)
                    if lacked > 0 and made.get(k) is not c:
                        counts["X31: another connection's write is out of reach"] += 1
                    elif not 0 <= -lacked <= unsure[k]:
                        wrong.append((word, k, reply, sure[k], unsure[k], began))
                    if word == "INCR" and lacked <= 0:
                        made[k] = c
            elif kind == "large":
                k, value = f"large{number}:{r.randrange(8)}", r.randbytes(r.choice([8000, 16500, 40000, 300000])).hex()
                done, got = c.pipe([("SET", k, value), ("GET", k)])
                counts[kind] += 1
                if done == "OK" and not isinstance(got, Err) and got != value:
                    wrong.append((k, began))
            elif kind == "pop":
                k, other = f"q{number}:{turn}", net.c(AT, 15)
                c.s.sendall(encode(("BLPOP", k, 3)))
                time.sleep(0.005)
                done, got = other("RPUSH", k, turn), c.read()
                other.close()
                counts[kind] += 1
                if done == 1 and not isinstance(got, Err) and got != [k, str(turn)]:
                    counts["late pop"] += 1
            elif kind == "close":
                c.close()
                c = None
            else:
                time.sleep(r.choice([0.01, 0.2]))
            slowest = max(slowest, now() - began)
        except OSError as e:
            c = None
            counts[type(e).__name__] += 1
            wrong += [("hang", kind, began)] * isinstance(e, TimeoutError)
            time.sleep(0.1)
    results.put((sure, unsure, counts, wrong[:3], slowest))


def has_patient_sockets() -> bool:
    """A loop's second poll has no waker, so it watches only sockets."""
    pid = net.p[AT].pid
    links = {os.path.basename(f): os.path.realpath(f) for f in glob.glob(f"/proc/{pid}/fd/*")}
    watched = [
        [l.split()[1] for l in open(f"/proc/{pid}/fdinfo/{fd}") if l.startswith("tfd")]
        for fd, to in links.items()
        if "eventpoll" in to
    ]
    return any(fds and all("socket" in links.get(fd, "") for fd in fds) for fds in watched)


def drive() -> None:
    while not stop.is_set():
        subprocess.run(
            [
                "timeout",
                str(rnd.choice([3, 8, 15])),
                "redis-benchmark",
                "-p",
                str(net.port[AT]),
                "-a",
                PASSWORD,
                "-c",
                "40",
                "-P",
                "3",
                "-r",
                "100000",
                "-n",
                "10000000",
                "-t",
                "get",
            ],
            capture_output=True,
        )
        time.sleep(rnd.choice([0, 1.5]))


results, looks = multiprocessing.Queue(), Counter()
clients = [multiprocessing.Process(target=client, args=(i, results), daemon=True) for i in range(8)]
for p in clients:
    p.start()
driver, end = spawn(drive), now() + SECONDS
while now() < end:
    for _ in range(10):
        with contextlib.suppress(OSError):
            time.sleep(0.4)
            looks[has_patient_sockets()] += 1
    n, fault = (
        rnd.choice(net.cells + [AT] * 3),
        "" if CONTROL else rnd.choice(os.environ.get("FAULTS", "pause,kill,stop,move,cut").split(",")),
    )
    if fault == "pause":
        net.freeze(n)
        time.sleep(rnd.choice([0.5, 2, 4]))
        net.thaw(n)
    elif fault in ("kill", "stop"):
        getattr(net, fault)(n)
        net.start(n)
    elif fault == "cut":
        net.cut(n)
        time.sleep(2)
        net.heal()
    elif fault == "move":
        s = rnd.choice(slots)
        net.ask(AT, "MESH", "MOVE", s["id"], s["homes"][0], n)
    print(f"{now():.1f}", fault, n, flush=True)
    if dead := [n for n, p in net.p.items() if p.poll() is not None]:
        verdict(False, f"{dead} ended: {net.log(dead[0])[-1500:]}")
stop.set()
driver.join()
sure, unsure, counts, wrong, slowest = Counter(), Counter(), Counter(), [], 0
for _ in clients:
    s, u, c, w, t = results.get(timeout=60)
    sure += s
    unsure += u
    counts += c
    wrong += w
    slowest = max(slowest, t)
net.level()
time.sleep(2)
wrong += [
    (n, k, got, sure[k], unsure[k])
    for n in ("d1", AT)
    for k in sure
    if not 0 <= (got := int(net.ok(n, "GET", k) or 0)) - sure[k] <= unsure[k]
]
wrong += [
    (n, line)
    for n in net.cells
    for line in net.log(n).splitlines()
    if "panic" in line or "decrypt" in line.lower() or "corrupt" in line.lower()
]
verdict(not wrong, f"{dict(counts)} beat {dict(looks)} slowest {slowest:.1f} {len(wrong)} wrong {wrong[:12]}")
