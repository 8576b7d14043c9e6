"""Writers own keys, check each read against what was confirmed, and all replicas are compared at the end.
Usage: ledger_stress.py crowd|cold SEED SECONDS [control]. With $OLD, cells begin on that program and change at restarts."""

import glob
import hashlib
import multiprocessing
import random
from collections import Counter

from rig import *

MODE, SEED, SECONDS, OLD = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), os.environ.get("OLD")
rnd, COLD = random.Random(SEED), MODE == "cold"
KEYS = int(os.environ.get("KEYS", 12000 if COLD else 150))
DEPOTS, SHIPS = int(os.environ.get("DEPOTS", 3)), 1 if COLD else 8
if OLD:
    PROGRAMS.update(
        {n: OLD for n in [f"d{i + 1}" for i in range(DEPOTS)] + [f"s{i + 1}" for i in range(SHIPS) if COLD or i % 2]}
    )
net = Net(
    depots=DEPOTS,
    copies=2,
    ships=[["{a}"]] * SHIPS,
    flags=lambda n: ("--memory", os.environ.get("MEMORY", "64MiB")),
    neighbors=[] if COLD else [("s1", "s2")],
)
REFUSED, stop = ("BEHIND", "OVERLOAD", "NOTREADY", "NOREPLICA"), multiprocessing.Event()


def text(number: int) -> str:
    size = [5, 60, 300, 700, 900, 1500, 3000, 200][number % 8] if COLD else [5, 20, 60, 100][number % 4]
    if number % (211 if COLD else 1009) == 0:
        size = [9000, 70000][number % 2] if COLD else 1500
    return f"{number}:" + hashlib.shake_128(b"%d" % number).hexdigest(size // 2)


def name(cell: str, i: int) -> tuple:
    tag = "{a}" if not COLD or cell[0] == "s" else ""
    if i % 4 == 0:
        return (f"{tag}{cell}:{i}",)
    if i % 4 == 1:
        return (f"{tag}h{cell}:{i // 16}", i)
    if i % 4 == 2:
        return (f"{tag}big{i % 7}", f"{cell}:{i}")
    return (f"{tag}all{i // 4}", cell)


def read(place: tuple) -> tuple:
    return ("GET" if len(place) == 1 else "HGET", *place)


def short(value: str | None) -> int | None:
    if value is None:
        return None
    number = int(value.split(":")[0])
    return number if value == text(number) else -1


def write(cell: str, results: multiprocessing.Queue) -> None:
    r, may, sure, unsure, counts, wrong, number, c = (
        random.Random(f"{SEED}{cell}"),
        {},
        Counter(),
        Counter(),
        Counter(),
        [],
        0,
        None,
    )
    doubt, fill, made = {}, list(range(KEYS)), {}
    while not stop.is_set():
        steps, is_filling = [], bool(fill)
        for i in [fill.pop() for _ in range(min(100, len(fill)))] or r.sample(range(KEYS), r.choice([1, 20, 100])):
            p, x, number = name(cell, i), 0 if is_filling else r.random(), number + 1
            if x < (0.2 if COLD else 0.5):
                steps.append(("w", p, number, ("SET" if len(p) == 1 else "HSET", *p, text(number))))
            elif x < (0.25 if COLD else 0.65):
                steps.append(("w", p, None, ("DEL" if len(p) == 1 else "HDEL", *p)))
            elif x < (0.3 if COLD else 0.9):
                k = f"{{a}}n{i % 40}"
                steps.append(("i", k, 0, ("INCR", k)))
            else:
                steps.append(("r", p, 0, read(p)))
        if r.random() < 0.01:
            steps.append(("x", 0, 0, ("WAIT", 1, 50)))
        try:
            c = c or net.c(cell, 40)
        except OSError:
            time.sleep(0.2)
            continue
        replies, used = [], c
        try:
            c.s.sendall(b"".join(encode(s[3]) for s in steps))
            for _ in steps:
                replies.append(c.read())
        except OSError:
            c = None
            replies += [Err("UNCERTAIN closed")] * (len(steps) - len(replies))
        for (kind, p, value, _), reply in zip(steps, replies):
            failed = isinstance(reply, Err)
            counts[reply.split()[0] if failed else kind] += 1
            if failed and not reply.startswith("UNCERTAIN"):
                if not reply.startswith(REFUSED):
                    wrong.append((now(), cell, p, reply))
            elif kind == "i":
                (unsure if failed else sure)[p] += 1
            elif kind == "w" and failed:
                doubt.setdefault(p, set()).update({value} | may.get(p, {None}))
            elif kind == "w":
                may[p], made[p] = {value}, (used, now())
            elif kind == "r" and not failed and short(reply) not in may.get(p, {None}) | doubt.get(p, set()):
                wrong.append(
                    (
                        now(),
                        cell,
                        p,
                        short(reply),
                        may.get(p),
                        p in made
                        and (made[p][1], "same connection" if made[p][0] is used else "earlier connection: see X31"),
                    )
                )
        time.sleep(0.002 if COLD else 0.04)
    results.put(({p: may.get(p, {None}) | doubt.get(p, set()) for p in may | doubt}, sure, unsure, counts, wrong))


def evict() -> None:
    while COLD:
        for path in glob.glob(net.dir + "/cells/*/data/**/*.sst", recursive=True) + glob.glob(
            net.dir + "/cells/*/data/**/*.blob", recursive=True
        ):
            try:
                with open(path) as f:
                    size = os.fstat(f.fileno()).st_size
                    os.posix_fadvise(
                        f.fileno(),
                        random.choice([0, random.randrange(size + 1)]),
                        random.choice([0, size // 3]),
                        os.POSIX_FADV_DONTNEED,
                    )
            except OSError:
                pass
        time.sleep(random.choice([0.05, 0.3, 1]))


def check_alive() -> None:
    for n, p in net.p.items():
        if p.poll() is not None:
            verdict(False, f"{n} ended with {p.returncode}: {net.log(n)[-1500:]}")


def restart(n: str, how) -> None:
    how(n)
    if OLD:
        PROGRAMS[n] = BIN if PROGRAMS.get(n) == OLD or rnd.random() < 0.6 else OLD
    net.start(n)


results = multiprocessing.Queue()
writers = [multiprocessing.Process(target=write, args=(n, results), daemon=True) for n in net.cells]
for w in writers:
    w.start()
spawn(evict)
end, faults = now() + SECONDS, Counter()
time.sleep(15)
if OLD:
    restart(net.homes("{a}")[0], net.stop)
while now() < end:
    time.sleep(rnd.uniform(1, 9 if COLD else 5))
    check_alive()
    if CONTROL:
        continue
    fault, n = (
        rnd.choice(
            ["pause", "limp", "kill", "stop", "cut", "move", "kill all"]
            + ([] if COLD else ["cut", "limp", "kill", "pause"])
        ),
        rnd.choice(net.cells + net.depots * (not COLD)),
    )
    if fault == "kill all" and rnd.random() < 0.6:
        continue
    print(f"{now():.1f}", fault, n, flush=True)
    faults[fault] += 1
    if fault == "pause":
        net.freeze(n)
        time.sleep(rnd.choice([0.5, 2, 3.5, 6]))
        net.thaw(n)
    elif fault == "limp":
        for _ in range(4):
            net.freeze(n)
            time.sleep(rnd.uniform(0.5, 1.5))
            net.thaw(n)
            time.sleep(0.2)
    elif fault == "cut":
        net.cut(n)
        time.sleep(rnd.choice([1, 5, 8]))
        net.heal()
    elif fault in ("kill", "stop"):
        restart(n, net.kill if fault == "kill" else net.stop)
    elif fault == "kill all":
        for n in net.cells:
            restart(n, net.kill)
    else:
        try:
            key = rnd.choice(["{a}", str(rnd.random())]) if COLD else "{a}"
            homes = net.homes(key)
            if others := [d for d in net.depots if d not in homes]:
                net.ask("d1", "MESH", "MOVE", net.locate(key)["slot"], rnd.choice(homes), rnd.choice(others))
        except (OSError, ValueError):
            pass
stop.set()
may, sure, unsure, counts, wrong = {}, Counter(), Counter(), Counter(), []
for _ in writers:
    m, s, u, c, w = results.get(timeout=90)
    may |= m
    sure += s
    unsure += u
    counts += c
    wrong += w
check_alive()
began = now()
time.sleep(5)
net.settled()
net.level()
time.sleep(3)
print("level after", round(now() - began), dict(counts), dict(faults), flush=True)
print(
    "files",
    len(glob.glob(net.dir + "/cells/*/data/**/*.sst", recursive=True)),
    "readers",
    {n: sum("read" in open(t).read() for t in glob.glob(f"/proc/{p.pid}/task/*/comm")) for n, p in net.p.items()},
    net.peaks(),
)
first, compared = {}, 0
for n in net.cells:
    c, places = net.c(n), [p for p in may if n[0] == "d" or p[0][0] == "{"] + [(k,) for k in sure]
    for at in range(0, len(places), 200):
        part = places[at : at + 200]
        for p, reply in zip(part, c.pipe([read(p) for p in part])):
            if isinstance(reply, Err):
                reply = net.ok(n, *read(p))
            got, compared = short(reply) if p in may else int(reply or 0), compared + 1
            if (
                not (got in may[p] if p in may else 0 <= got - sure[p[0]] <= unsure[p[0]])
                or first.setdefault(p, got) != got
            ):
                wrong.append(("end", n, p, got, may.get(p, sure[p[0]]), first.get(p)))
for n in net.cells:
    wrong += [
        (n, line)
        for line in net.log(n).splitlines()
        if "panic" in line or "damage" in line.lower() or " ERROR " in line
    ][:3]
verdict(not wrong, f"{compared} values compared, {len(wrong)} wrong {wrong[:12]} {wrong[-5:]}")
