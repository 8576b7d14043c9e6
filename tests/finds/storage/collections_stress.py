"""Large collections, far beyond small cells' caches, under kills, pauses, cuts, moves, holds and disks that another file fills.
Each cell's client owns some members of shared keys, and a list, a stream, a large string, a hash and many counters. Every replica is compared with a model after each round.
Usage: collections_stress.py [SEED [SECONDS [MEMORY]]] [control]. The control has no faults."""

import collections
import random

from rig import *

args = [a for a in sys.argv[1:] if a != "control"]
SEED, SECONDS, MEMORY = int((args + [1])[0]), int((args[1:] + [120])[0]), (args[2:] + ["64MiB"])[0]
TAGS, DISK, rnd, began, count, problems = (
    ["{a}", "{b}"],
    900 << 20,
    random.Random(SEED),
    now(),
    collections.Counter(),
    [],
)
net = Net(depots=3, copies=2, ships=[TAGS], disk=lambda n: DISK, flags=lambda n: ("--memory", MEMORY))
POOL = rnd.randbytes(1 << 20).hex()


def say(*a):
    print(f"{now() - began:6.1f}", *a, flush=True)


UNDONE = {
    "z": ("'ZADD', KEYS[1], 5, NAME", "'ZPOPMIN', KEYS[1]"),
    "e": ("'SADD', KEYS[1], NAME", "'SREM', KEYS[1], NAME"),
    "h": ("'HSET', KEYS[1], NAME, 1", "'HDEL', KEYS[1], NAME"),
    "o": ("'HSET', KEYS[1], NAME, 1", "'HDEL', KEYS[1], NAME"),
    "l": ("'LPUSH', KEYS[1], NAME", "'RPOP', KEYS[1]"),
    "n": ("'HINCRBY', KEYS[1], i, 7", "'HDEL', KEYS[1], i"),
}


class Writer:
    def __init__(s, n):
        s.n, s.rnd, s.c, s.serial, s.model = n, random.Random(f"{SEED}{n}"), None, 0, collections.defaultdict(dict)

    def text(s):
        size = s.rnd.choice([8, 8, 300, 1023, 1100, 4000])
        at = s.rnd.randrange(len(POOL) - size)
        return POOL[at : at + size] if s.rnd.random() < 0.6 else (POOL[at : at + 16] * size)[:size]

    def send(s, *cmd, once=False):
        s.serial += 1
        cmd, end = ("MESH", "ONCE", f"{s.n}-{s.serial}", *cmd) if once else cmd, now() + 150
        while now() < end:
            try:
                s.c = s.c or net.c(s.n, 20)
                r = s.c(*cmd)
                if not isinstance(r, Err):
                    count["commands"] += 1
                    return r
                count[r.split()[0]] += 1
                if r.startswith(("ERR", "WRONGTYPE", "OOM")):
                    break
            except OSError as e:
                s.c, r = None, e
            time.sleep(0.1)
        problems.append(f"{s.n} refuses {str(cmd)[:80]}: {r}")
        sys.exit()

    def undone(s, key, kind, at):
        """A script changes much of a key, and then takes too much memory, so it must leave no trace."""
        add, remove = UNDONE[kind]
        steps = [
            f"for i = {at}, {at + s.rnd.choice([3, 100, 5000])} do redis.call({add}) end",
            f"for i = {at}, {at + 500} do redis.call({remove}) end",
            "redis.call('DEL', KEYS[1])",
        ]
        text = (
            " ".join(s.rnd.choices(steps, k=s.rnd.randint(1, 3))).replace("NAME", f"i .. '{s.n}'")
            + " local t = {} for i = 1, 999 do t[i] = string.rep('x', 1000000) .. i end"
        )
        try:
            s.c = s.c or net.c(s.n, 20)
            r = s.c("EVAL", text, 1, key)
            count["undone"] += str(r).startswith("OOM")
        except OSError:
            s.c = None

    def step(s):
        r, tag = s.rnd, s.rnd.choice(TAGS)
        kind, removes = r.choice("zzehhclxsdnnbo"), r.random() < 0.3
        key = f"{kind}{tag}" + s.n * (kind in "lxnbo")
        m = s.model[key]
        size = r.choice([1, 20, 300, 2000]) // (4 if kind in "hlx" else 1) + 1
        at = r.randrange(8000 if kind in "ze" else 2500)
        gap = r.choice([1, 1, 3])
        names = [f"{i}{s.n}" for i in range(at, at + size * gap, gap)]
        if kind in UNDONE and r.random() < 0.2:
            s.undone(key, kind, at)
        elif kind in "lnbo" and r.random() < 0.04:
            s.send(*r.choice([("DEL", key), ("PEXPIRE", key, 0)]), once=True)
            m.clear()
        elif kind == "n":
            size *= 2
            s.send(
                "EVAL",
                "for i = ARGV[1], ARGV[2] do redis.call('HINCRBY', KEYS[1], i, 1) end",
                1,
                key,
                at * 5,
                at * 5 + size,
                once=True,
            )
            for i in range(at * 5, at * 5 + size + 1):
                m[str(i)] = m.get(str(i), 0) + 1
        elif kind == "b":
            old, piece = m.get("", ""), POOL[at : at + size * 300]
            offset = r.randrange(min(len(old), 3_000_000) + 1)
            s.send("SETRANGE", key, offset, piece)
            m[""] = old[:offset] + piece + old[offset + len(piece) :]
        elif kind == "o" and removes:
            s.send("HDEL", key, *names)
            [m.pop(i, 0) for i in names]
        elif kind == "o":
            new = {i: s.text() for i in names[:400]}
            s.send("HSET", key, *(x for p in new.items() for x in p))
            m.update(new)
        elif kind in "zeh" and removes:
            s.send({"z": "ZREM", "e": "SREM", "h": "HDEL"}[kind], key, *names)
            [m.pop(i, 0) for i in names]
        elif kind == "z":
            new = {i: r.randrange(999) for i in names}
            s.send("ZADD", key, *(x for i, v in new.items() for x in (v, i)))
            m.update(new)
        elif kind == "e":
            s.send("SADD", key, *names)
            m.update(dict.fromkeys(names, 1))
        elif kind == "h":
            new = {i: s.text() for i in names}
            s.send("HSET", key, *(x for p in new.items() for x in p))
            m.update(new)
        elif kind == "c":
            s.send("HINCRBY", key, at % 60, 3, once=True)
            m[str(at % 60)] = m.get(str(at % 60), 0) + 3
        elif kind == "l" and (removes and len(m) > 5000):
            s.send("LTRIM", key, size * 3, -1, once=True)
            [m.pop(i) for i in list(m)[: size * 3]]
        elif kind == "l":
            new = [s.text() for _ in names]
            s.send("RPUSH", key, *new, once=True)
            m.update({(s.serial, i): v for i, v in enumerate(new)})
        elif kind == "x":
            s.send("XADD", key, f"{s.serial + 1}-1", "f", v := s.text(), once=True)
            m[f"{s.serial}-1"] = v
        elif kind in "sd":
            keys = [f"s{tag}{i}" for i in names[:200]]
            if removes:
                s.send("DEL", *keys)
                [s.model.pop(k, 0) for k in keys]
            else:
                new = {k: s.text() for k in keys}
                s.send("MSET", *(x for p in new.items() for x in p))
                s.model.update(new)
        if kind in "zh" and s.n == "s1" and is_held and not is_changing:
            some = [f"{r.randrange(2500)}{s.n}" for _ in range(30)]
            got = s.send("ZMSCORE" if kind == "z" else "HMGET", key, *some)
            if got != [None if i not in m else str(m[i]) for i in some]:
                problems.append(f"{s.n} does not read its own members of {key}")
        if not m:
            s.model.pop(key, 0)

    def run(s, end):
        while now() < end and not problems:
            s.step()


def check():
    model = {}
    for w in writers:
        for k, v in w.model.items():
            if k[0] == "c":
                model[k] = dict(collections.Counter(model.get(k, {})) + collections.Counter(v))
            else:
                model[k] = v if k[0] == "s" else model.get(k, {}) | v
    for tag in TAGS:
        keys = sorted(k for k in model if tag in k)
        for n in net.homes(tag) + ["s1"] * is_held:
            c = net.c(n)
            c("MESH", "READS", "LOCAL")

            def same(want, *cmd, shape=lambda x: x):
                for _ in range(50):
                    if not isinstance(got := c(*cmd), Err):
                        break
                    time.sleep(0.2)
                count["compared"] += len(want) if isinstance(want, (list, dict)) else 1
                if isinstance(got, Err) or shape(got) != want:
                    problems.append(f"{n} {str(cmd)[:60]}: {str(got)[:100]} for {str(want)[:100]}")

            same(keys, "KEYS", f"*{tag}*", shape=sorted)
            small = [k for k in keys if k[0] == "s"]
            for at in range(0, len(small), 500):
                same([model[k] for k in small[at : at + 500]], "MGET", *small[at : at + 500])
            for k in keys:
                m = model[k]
                if k[0] == "z":
                    order = sorted(m, key=lambda i: (m[i], i))
                    same(len(m), "ZCARD", k)
                    same(sum(100 <= v <= 500 for v in m.values()), "ZCOUNT", k, 100, 500)
                    same([x for i in order for x in (i, str(m[i]))], "ZRANGE", k, 0, -1, "WITHSCORES")
                    for at in rnd.sample(range(len(m)), min(len(m), 20)):
                        same(at, "ZRANK", k, order[at])
                elif k[0] == "e":
                    same(len(m), "SCARD", k)
                    same(sorted(m), "SMEMBERS", k, shape=sorted)
                elif k[0] == "b":
                    same(m[""], "GET", k)
                elif k[0] in "hcno":
                    same(len(m), "HLEN", k)
                    names = list(m)
                    for at in range(0, len(m), 1000):
                        same([str(m[i]) for i in names[at : at + 1000]], "HMGET", k, *names[at : at + 1000])
                elif k[0] == "l":
                    same(len(m), "LLEN", k)
                    values = list(m.values())
                    for at in range(0, len(m), 1000):
                        same(values[at : at + 1000], "LRANGE", k, at, at + 999)
                elif k[0] == "x":
                    same(len(m), "XLEN", k)
                    same([[i, ["f", v]] for i, v in m.items()], "XRANGE", k, "-", "+")
            status = net.status(n)
            bad = {
                k: status[k]
                for k in ("damaged_spans", "journal_faults", "lost_values", "lost_disks", "lost_writes")
                if status[k]
            }
            if bad or "panick" in net.log(n):
                problems.append(f"{n}: {bad} {net.log(n)[-300:]}")


def fill(n):
    with open(net.home(n) + "/other", "wb", 0) as f:
        try:
            for _ in range(max(0, net.free(n) - rnd.choice([0, 0, 1 << 20, 20 << 20, 60 << 20])) >> 16):
                f.write(bytes(1 << 16))
        except OSError:
            pass


def revive():
    for n in net.cells:
        if n not in net.p:
            net.start(n)
        elif net.p[n].poll() is not None:
            count["ended by itself"] += 1
            say(n, "ended:", net.log(n)[-200:])
            net.start(n)


def fault():
    global is_held
    kind, n = (
        rnd.choice(["kill"] * 5 + ["kill all", "pause", "move", "fill", "fill", "fill and kill"]),
        rnd.choice(net.cells),
    )
    count[kind] += 1
    if kind == "kill":
        net.kill(n)
    if kind == "kill all":
        [net.kill(n) for n in net.cells]
    if kind == "pause":
        net.freeze(n)
        time.sleep(rnd.uniform(0, 3))
        net.thaw(n)
    if kind.startswith("fill"):
        fill(n)
        time.sleep(rnd.uniform(0, 2))
        if "kill" in kind:
            net.kill(n)
            net.start(n)
            time.sleep(rnd.uniform(0, 2))
        os.remove(net.home(n) + "/other")
    if kind == "move":
        try:
            tag = rnd.choice(TAGS)
            homes = net.homes(tag)
            net.ask(
                "d1",
                "MESH",
                "MOVE",
                net.locate(tag)["slot"],
                rnd.choice(homes),
                rnd.choice([d for d in net.depots if d not in homes] or homes),
            )
        except (OSError, TimeoutError):
            pass
    revive()


writers, is_held, is_changing = [Writer(n) for n in net.cells], True, False
while now() < began + SECONDS and not problems:
    story = "live" if CONTROL else rnd.choice(["dark", "dark", "live", "hold"]) if is_held else "hold"
    is_changing = story == "hold"
    end = now() + 14
    count[story] += 1
    if story == "dark":
        net.cut("s1")
    if story == "hold":
        net.ok("d1", "MESH", "RELEASE" if is_held else "HOLD", "s1", TAGS[0])
        net.ok("d1", "MESH", "RELEASE" if is_held else "HOLD", "s1", TAGS[1])
        is_held = not is_held
    threads = [spawn(w.run, end) for w in writers]
    while now() < end:
        time.sleep(rnd.uniform(1, 5))
        CONTROL or fault()
    net.heal()
    for _ in range(0 if CONTROL else 3):
        time.sleep(rnd.uniform(0.3, 2.5))
        fault()
    while any(t.is_alive() for t in threads):
        time.sleep(0.5)
        revive()
    try:
        time.sleep(1)
        revive()
        net.settled(t=120)
        time.sleep(2)
        net.level(t=120)
    except TimeoutError as e:
        problems.append(
            f"does not settle: {e} {[{k: x[k] for k in ('level', 'disk', 'staged_bytes', 'backlog_bytes')} for x in map(net.status, net.cells)]}"
        )
    if not problems:
        check()
    say(story, {n: net.free(n) >> 20 for n in net.cells}, net.peaks())
verdict(not problems, f"{problems[:6] or 'all replicas equal the model'} {dict(count)}")
