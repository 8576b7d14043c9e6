"""Each cell's writer owns some keys, and its own members of shared ones, so the end state is known exactly. Usage: SEED SECONDS FAULTS [name=value…]"""

import base64
import collections
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import zlib

from rig import *

seed, seconds, faults = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3].split(",")
o = dict(
    depots="4",
    ships="2",
    copies="2",
    memory="64MiB",
    each="",
    top="",
    big="1",
    pace="0.05",
    nb="",
    shared="3000",
    port="0",
    preload="20000",
) | dict(it.split("=", 1) for it in sys.argv[4:])
TAGS = ["{a}", "{b}", "{c}"]
BIG = float(o["big"])
NOISE = base64.b64encode(random.Random(0).randbytes(1 << 20)).decode()


def text(v):
    n, size = v
    at = n * 7919 % 700000
    return f"{n}:" + NOISE[at : at + size]


def short(s):
    return s if s is None or len(s) < 24 else f"{s[:10]}#{zlib.crc32(s.encode())}"


READ = dict(
    s=("GET",),
    n=("GET",),
    h=("HGETALL",),
    c=("HGETALL",),
    e=("SMEMBERS",),
    z=("ZRANGE", 0, -1, "WITHSCORES"),
    l=("LRANGE", 0, -1),
    j=("JSON.GET",),
    x=("XRANGE", "-", "+"),
)


def read(k):
    r = READ[k[3]]
    return (r[0], k, *r[1:])


def parse(k, r):
    t = k[3]
    if not r:
        return {}
    if t in "sn":
        return {"": short(r)}
    if t in "hcz":
        return {a: short(b) for a, b in zip(r[::2], r[1::2])}
    if t == "e":
        return {a: "1" for a in r}
    if t == "l":
        d = {}
        for a in r:
            d[a] = str(int(d.get(a, 0)) + 1)
        return d
    if t == "x":
        return {a[1][0]: short(a[1][1]) for a in r}
    if t == "j":
        return {a: short(b) for a, b in json.loads(r).items()}


model = collections.defaultdict(dict)
unsure = collections.defaultdict(set)
hist = collections.defaultdict(list)
tally = collections.Counter()
over = threading.Event()
bad = []
recent = collections.deque(["{a}s:none"], 3000)
gate = {}


def wrong(k, got, prefix=None):
    u = unsure.get(k, ())
    if "*" in u:
        return []
    m = dict(model.get(k, {}))
    return [
        (f, m.get(f), got.get(f))
        for f in m.keys() | got.keys()
        if m.get(f) != got.get(f) and f not in u and (prefix is None or f.startswith(prefix))
    ]


def writer(cell, w):
    r, own, n, cl = random.Random(f"{seed}{w}"), [], 0, None
    touched, frozen = {}, {}  # A new connection need not see writes that only cells out of reach have.

    def is_free(k):
        return frozen.get(k, 0) < time.monotonic()

    def size():
        x = r.random()
        return (
            r.randrange(20)
            if x < 0.6
            else r.randrange(900)
            if x < 0.8
            else int(r.randrange(1000, 6000) * BIG)
            if x < 0.99
            else int(r.randrange(6000, 60000) * BIG)
            if x < 0.999
            else int(r.randrange(130000, 400000) * BIG)
        )

    def op():
        nonlocal n
        n += 1
        x = r.random()
        is_own = True
        if x < 0.35 or not own:
            k = f"{r.choice(TAGS)}{r.choice('sssssnhcezlxj')}:{w}:{n}"
            own.append(k)
            fresh = True
        elif x < 0.6:
            k = r.choice(own) if r.random() < 0.5 else r.choice(own[-50:])
            fresh = False
        elif x < 0.63:
            k = f"{r.choice(TAGS)}{r.choice('hez')}:{w}:big"
            fresh = False
        elif x < 0.68:
            k = f"{r.choice(TAGS)}{r.choice('hcez')}:all:big"
            is_own = fresh = False
        else:
            k = f"{r.choice(TAGS)}{r.choice('hhcezlx')}:all:{int(r.random() ** 2 * int(o['shared']) / 18)}"
            is_own = fresh = False
        t, big = k[3], k.endswith("big")
        mine = [f for f in list(model.get(k, ())) if f.startswith(w)] if t not in "snj" else []
        if not fresh and is_own and r.random() < (0.02 if big else 0.2):
            return k, ("DEL", k), None
        if t == "s":
            v = text((n, size()))
            return k, ("SET", k, v), {"": short(v)}
        if t == "n":
            return k, ("INCRBY", k, n), {"": n}
        if t == "j":
            d = {f"f{i}": text((n + i, size() // 4)) for i in range(r.randrange(1, 6))}
            return k, ("JSON.SET", k, "$", json.dumps(d)), {f"f{i}": short(d.get(f"f{i}")) for i in range(6)}
        if mine and t in "hcez" and r.random() < 0.3:
            fs = r.sample(mine, min(len(mine), r.choice([1, 3, 100]) if big else 1))
            return k, (dict(h="HDEL", c="HDEL", e="SREM", z="ZREM")[t], k, *fs), dict.fromkeys(fs)
        count = r.choice([1, 1, 5, 200]) if big else r.choice([1] * 30 + [6, 6, 6, 40, 300]) if is_own else 1
        fs = [f"{w}.{n}.{i}" for i in range(count)]
        if t == "c":
            f = r.choice(mine + fs[:1])
            return k, ("HINCRBY", k, f, n), {f: n}
        if t == "h":
            if mine and r.random() < 0.3:
                fs = [r.choice(mine)]
            d = {f: text((n, size() if count < 7 and (is_own or r.random() < 0.2) else 9)) for f in fs}
            return k, ("HSET", k, *(y for it in d.items() for y in it)), {f: short(v) for f, v in d.items()}
        if t == "e":
            return k, ("SADD", k, *fs), dict.fromkeys(fs, "1")
        if t == "z":
            return k, ("ZADD", k, *(y for f in fs for y in (n, f))), dict.fromkeys(fs, str(n))
        if t == "l":
            return k, ("RPUSH", k, *fs), dict.fromkeys(fs, "1")
        if t == "x":
            v = text((n, 30))
            return k, ("XADD", k, "*", fs[0], v), {fs[0]: short(v)}

    while not over.is_set():
        if time.monotonic() > c.began + 3 and tally["ok"] > int(o["preload"]):
            time.sleep(float(o["pace"]))
        with gate[cell]:
            if not cl:
                frozen.update({k: time.monotonic() + 40 for k, at in touched.items() if at > time.monotonic() - 30})
            try:
                cl = cl or c.client(cell)
            except OSError:
                cl = None
                time.sleep(0.2)
                continue
            ops = list({it[0]: it for it in (op() for _ in range(r.choice([3, 20, 40]))) if is_free(it[0])}.values())
            touched.update({it[0]: time.monotonic() for it in ops})
            multi = [r.random() < 0.15 for _ in ops]
            try:
                rs = iter(
                    cl.run(
                        *(y for it, m in zip(ops, multi) for y in ([("MULTI",), it[1], ("EXEC",)] if m else [it[1]]))
                    )
                )
                rs = [[next(rs), next(rs), next(rs)][2] if m else next(rs) for m in multi]
                rs = [x[0] if m and isinstance(x, list) and x else x for x, m in zip(rs, multi)]
            except OSError:
                cl = None
                rs = [Refusal("-UNCERTAIN link")] * len(ops)
            for (k, cmd, eff), reply, m in zip(ops, rs, multi):
                hist[k].append(
                    (round(time.monotonic() - c.began, 1), cell, "M" * m + cmd[0], str(cmd[2:4])[:30], str(reply)[:20])
                )
                if isinstance(reply, Refusal):
                    word = str(reply).split()[0]
                    tally[word] += 1
                    if word == "-UNCERTAIN":
                        unsure[k].update(eff or "*")
                    continue
                tally["ok"] += 1
                recent.append(k)
                if eff is None:
                    model[k].clear()
                for f, v in (eff or {}).items():
                    if v is None:
                        model[k].pop(f, None)
                    else:
                        model[k][f] = str(int(model[k].get(f, 0)) + v) if isinstance(v, int) else v
            if not cl:
                continue
            ks = [r.choice(own) for _ in range(5)] + [
                it[0] for it in ops[:4] if not it[0].endswith("big") or r.random() < 0.1
            ]
            try:
                for k, reply in zip(ks, cl.run(*map(read, ks))):
                    if not isinstance(reply, Refusal) and is_free(k):
                        tally["reads"] += 1
                        if x := wrong(k, parse(k, reply), w if ":all:" in k else None):
                            tally["WRONG READ"] += 1
                            if tally["WRONG READ"] < 6:
                                c.say("WRONG READ", cell, k, len(x), x[:3], [h for h in hist[k] if h[1] == cell][-4:])
            except OSError:
                cl = None


def reader(cell):
    r, cl = random.Random(), None
    while not over.wait(0.1):
        try:
            cl = cl or c.client(cell, "STRICT")
            cl.run(*(read(k) if not k.endswith("big") else ("EXISTS", k) for k in r.choices(list(recent), k=20)))
        except OSError:
            cl = None


R = random.Random(seed)
down = threading.Lock()
backups = {}


def anywhere(*words):
    try:
        return c.client(R.choice(c.depots)).ask(*words)
    except OSError as e:
        return e


def slot():
    at = R.choice(c.depots)
    cl = c.client(at)
    p = json.loads(cl.ask("MESH", "LOCATE", f"{R.choice(TAGS)}{R.random()}"))["position"]
    return p, next(it for it in json.loads(cl.ask("MESH", "SLOTS")) if it["start"] <= p <= it["end"])


def move():
    p, s = slot()
    old = R.choice(s["homes"])
    new = R.choice([d for d in c.depots if d not in s["homes"]] or [old])
    if s["leaving"] and R.random() < 0.5:
        new = s["leaving"][0]
    if s["joining"] and R.random() < 0.5:
        old = s["joining"][0]
    return s["id"], old, new, str(anywhere("MESH", "MOVE", s["id"], old, new))[:40]


def split():
    p, s = slot()
    over.wait(8)
    return anywhere("MESH", "SPLIT", s["id"], p)


def hold():
    s, t = R.choice(c.ships), R.choice(TAGS)
    a = anywhere("MESH", "RELEASE", s, t)
    over.wait(R.choice([0, 0.3, 1, 3, 6]))
    return s, t, a, anywhere("MESH", "HOLD", s, t)


def kill():
    with down:
        over.wait(R.uniform(0, 5))
        cell = R.choice(c.cells)
        c.kill(cell)
        c.say("killed", cell)
        over.wait(R.choice([0, 1, 6]))
        c.spawn(cell)
        return cell


def pause():
    cell = R.choice(c.cells)
    p = c.processes[cell]
    p.send_signal(signal.SIGSTOP)
    time.sleep(R.choice([0.3, 1, 5]))
    p.send_signal(signal.SIGCONT)
    return cell


def cut():
    cell = R.choice(c.cells + c.ships)
    c.cut(cell, R.sample([x for x in c.cells if x != cell], R.choice([1, len(c.cells) - 1, len(c.cells) - 1])))
    c.say("cut", cell)
    over.wait(R.choice([3, 8, 25]))
    c.heal()
    return cell


def cap():
    cell = R.choice(c.cells)
    c.cap(lambda l: cell in l, R.choice(["500kbit", "2mbit", "8mbit"]))
    c.say("capped", cell)
    over.wait(R.choice([5, 15]))
    c.cap(lambda l: False)
    return cell


def slow():
    cell, kind = R.choice(c.cells), R.choice(["read", "sync"])
    c.stall(cell, kind, 6 if kind == "read" else 200)
    over.wait(6)
    c.stall(cell, kind, 0)
    return cell, kind


drive = threading.Lock()


def carry(cell):
    with drive:
        (c.folder / "drive").unlink(missing_ok=True)
        ship = R.choice(c.ships)
        if cell in c.ships:
            return c.courier("pack", cell, *R.choice([(), ("--changes",)]))[:110], c.courier(
                "unpack", R.choice(c.depots)
            )[:110]
        return c.courier("pack", cell, "--for", ship)[:110], c.courier("unpack", ship)[:110]


def courier():
    return carry(R.choice(c.cells))


def fail():
    with down:
        cell = R.choice(c.cells + c.ships)
        dark = R.random() < 0.5
        if dark:
            c.cut(cell)
            over.wait(R.choice([0.5, 3]))
        c.fail_disk(cell)
        over.wait(0.7)
        said = carry(cell)
        c.heal()
        over.wait(3)
        c.kill(cell)
        (c.folder / f"stall-{cell}.fail").unlink()
        c.spawn(cell)
        return cell, said


def backup():
    cell = R.choice(c.cells)
    to = c.folder / f"backup-{cell}"
    return cell, subprocess.run(
        [PROGRAM, "backup", "--dir", c.folder / cell, "--to", to, "--keep", "1"], capture_output=True, text=True
    ).returncode


def damage():
    return restore(True)


def spoil(data):
    kind = R.choice(["sst", "sst", "blob", "log", "gone"])
    done = []
    files = [
        f
        for f in (
            (data / "log").iterdir()
            if kind == "log"
            else (data / "store").glob("*." + kind.replace("gone", R.choice(["sst", "blob"])))
        )
        if f.stat().st_size > 30000
    ]
    if kind != "log" and R.random() < 0.8:
        [
            f.unlink()
            for f in (data / "store/spares").glob("*")
            if f.name[:6].isdigit() and (kind == "gone" or "parity" in f.name or R.random() < 0)
        ]
    for f in R.sample(files, min(len(files), R.choice([1, 2]))):
        if kind == "gone":
            f.unlink()
            done.append(f.name)
            continue
        b = bytearray(f.read_bytes())
        if kind == "log":
            at = R.randrange(max(1, len(bytes(b[: len(b) // 2]).rstrip(b"\0"))))
            needle = bytes(b[at : at + 48])
            places = [at, b.find(needle, len(b) // 2)]
        else:
            places = [R.randrange(len(b) * 9 // 10) for _ in range(R.choice([1, 3]))]
            [x.unlink() for x in (data / "store/spares").glob(f.stem + "*")]
        with open(f, "r+b") as h:
            for at in places:
                if at >= 0:
                    h.seek(at)
                    h.write(R.randbytes(40))
        done.append((f.name, places))
    return kind, done


def restore(spoils=False):
    """Only once all that it wrote is elsewhere."""
    with down:
        cell = R.choice(c.cells)
        to = c.folder / f"backup-{cell}"
        [g.acquire() for g in gate.values()]
        try:
            c.settle(seconds=15)
            time.sleep(0.5)
            c.settle(seconds=5)
            c.kill(cell)
            if spoils:
                what = spoil(c.folder / cell / "data")
                c.spawn(cell)
                return cell, what
            shutil.rmtree(c.folder / cell / "data")
            rc = (
                subprocess.run(
                    [PROGRAM, "restore", "--dir", c.folder / cell, "--from", to], capture_output=True, text=True
                )
                if to.exists()
                else None
            )
            c.spawn(cell)
            return cell, rc and (rc.returncode, rc.stderr[-100:])
        finally:
            [g.release() for g in gate.values()]
            threading.Event().wait(0)


def loop(name):
    while not over.wait(R.uniform(1, 5) * (4 if name in ("restore", "damage") else 1)):
        try:
            c.say(name, globals()[name]())
            tally[name] += 1
        except OSError as e:
            c.say(name, "failed", str(e)[:50])


c = Cluster(
    int(o["depots"]),
    int(o["ships"]),
    int(o["copies"]),
    '["{a}", "{b}"]',
    o["memory"],
    o["top"],
    o["each"],
    bool(o["nb"]),
)
c.shape()
if {"slow", "fail"} & set(faults):
    c.allow_stalls()
with c:
    gate = {cell: threading.Lock() for cell in c.cells}
    ts = [threading.Thread(target=writer, args=(cell, cell + "w"), daemon=True) for cell in c.cells] + [
        threading.Thread(target=reader, args=(cell,), daemon=True) for cell in c.cells
    ]
    [t.start() for t in ts]
    until("preload", lambda: tally["ok"] >= int(o["preload"]), 100)
    c.say("loaded")
    fs = [threading.Thread(target=loop, args=(f,), daemon=True) for f in faults if f]
    [t.start() for t in fs]
    over.wait(seconds)
    over.set()
    [t.join(40) for t in ts + fs]
    c.heal()
    c.say("TALLY", dict(tally), len(model), "keys")
    for cell, p in c.processes.items():
        if p.poll() is not None:
            print("BUG dead", cell, p.returncode, (c.folder / f"{cell}.log").read_text()[-800:])
            c.spawn(cell)
    try:
        until("moves", lambda: not any(s["moving"] for s in json.loads(c.call("MESH", "SLOTS"))), 90)
        c.settle()
        time.sleep(2)
        c.settle()
    except TimeoutError as e:
        print(
            "BUG not level",
            e,
            [s for s in json.loads(c.call("MESH", "SLOTS")) if s["moving"]],
            [(x, c.status(x)["level"]) for x in c.cells],
        )
    c.say(
        "SUMS",
        {
            f: sum(c.status(x).get(f, 0) for x in c.cells)
            for f in ("fetched_reads", "swept_units", "filled_bytes", "sync_repairs", "journal_faults")
        },
    )
    keys = list(hist)
    seen = collections.defaultdict(dict)
    faulty = collections.defaultdict(list)
    for cell in c.cells:
        cl = c.client(cell, "LOCAL")
        for at in range(0, len(keys), 300):
            part = keys[at : at + 300]
            for k, reply in zip(part, cl.run(*map(read, part))):
                if isinstance(reply, Refusal):
                    reply = until(k, lambda: [cl.ask(*read(k))], 20)[0]
                got = parse(k, reply)
                seen[k][cell] = hash(frozenset(got.items()))
                if x := wrong(k, got):
                    faulty[k].append((cell, len(x), x[:2]))
    differ = [k for k in keys if len(set(seen[k].values())) > 1]
    for k in list(dict.fromkeys([*faulty, *differ]))[:8]:
        print("KEY", k, faulty.get(k), "differs" * (k in differ), c.slot(k)["homes"], "\n   ", hist[k][-6:])
    c.say(
        "BUG" if faulty or differ or tally["WRONG READ"] else "OK",
        len(faulty),
        "wrong,",
        len(differ),
        "differ of",
        len(keys),
        subprocess.getoutput(f"du -sh {c.folder}"),
    )
