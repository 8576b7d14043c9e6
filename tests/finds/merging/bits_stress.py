"""Every increment is another power of two, and every removal reads what it removes in the same transaction. So the merge of any history is known exactly:
the bits that were added and that no removal saw. Sets, hashes and arrays have unique members likewise. Phases of faults end with a check of every replica.
Options: seed=N seconds=N phase=N depots=N ships=N horizon=T faults=a,b,... old=PROGRAM (the release to upgrade from, in mid-run) noise=N big=BYTES bulk=N pace=S keys=N; `control` has no faults.
`plant` adds and removes behind the checker's back, to show that it notices."""

import collections
import random
import re

from rig import *

O = dict(
    seed=1,
    seconds=170,
    phase=45,
    depots=3,
    ships=6,
    copies=2,
    horizon="3s",
    faults="cut,kill,stop,freeze,move,split,hold,thin,dark,apart",
    noise=300,
    bulk=0,
    pace=0.03,
    keys=3,
    lives=1,
    finals=1,
    memory="256MiB",
    gap=2.0,
    big=0,
    old="",
)
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
R = random.Random(O["seed"])
TAGS = ["{a}", "{b}", "{c}"]
T0 = now()
holds = {f"s{i + 1}": {"{a}"} | {t for t in TAGS[1:] if R.random() < 0.5} for i in range(O["ships"])}
near = [(f"s{i}", f"s{i + 1}") for i in range(1, O["ships"]) if i % 3]
net = Net(
    O["depots"],
    [sorted(h) for h in holds.values()],
    copies=O["copies"],
    neighbors=near,
    head=f'horizon="{O["horizon"]}"',
    flags=lambda n: ("--memory", O["memory"]),
    program=O["old"] or BIN,
)
finished = not O["old"]
lock, bugs, count, running = threading.Lock(), [], collections.Counter(), threading.Event()


def say(*a):
    print(f"{now() - T0:6.1f}", *a, flush=True)


def bug(*a):
    bugs.append(a)
    len(bugs) < 25 and say("WRONG", *a)


class Place:
    """A number, or a bag of members that are named as bits."""

    def __init__(s, kind, key, field):
        s.kind, s.key, s.field, s.free, s.sure, s.maybe, s.gone, s.doubt, s.log, s.issued = (
            kind,
            key,
            field,
            list(range(50)),
            0,
            0,
            0,
            False,
            [],
            0,
        )
        s.gone_at = {}

    def bit(s):
        with lock:
            if not s.free:
                return 0
            b = 1 << s.free.pop()
            s.issued |= b
            return b


def kinds(t, i):
    k = lambda n: f"{t}{n}{i}"
    return {
        k("n"): [("n", "")],
        k("h"): [("h", f) for f in "xyz"],
        k("z"): [("z", f) for f in "xy"],
        k("j"): [("j", f) for f in "xy"],
        k("s"): [("s", "")],
        k("f"): [("f", "")],
        k("e"): [("e", "")],
        k("l"): [("l", "")],
    }


KEYS = {
    key: [Place(kind, key, f) for kind, f in ps]
    for t in TAGS
    for i in range(O["keys"])
    for key, ps in kinds(t, i).items()
}
LIST = list(KEYS)
FINAL = {k for k in LIST if O["finals"] and k[-1] == "0" and k[3] != "j"}
LIVED = {k for k in LIST if O["lives"] and k[-1] == "1"}


def reader(key):
    return {
        "n": ("GET", key),
        "h": ("HGETALL", key),
        "z": ("ZRANGE", key, 0, -1, "WITHSCORES"),
        "j": ("JSON.GET", key),
        "s": ("SMEMBERS", key),
        "f": ("HKEYS", key),
        "e": ("EDGE.OUT", key, "o"),
        "l": ("LRANGE", key, 0, -1),
    }[key[3]]


def parse(key, r):
    k = key[3]
    if k == "n":
        return {"": int(r or 0)}
    if k in "hz":
        return {f: int(float(v)) if k == "z" else int(v) for f, v in zip(r[::2], r[1::2])}
    if k == "j":
        return json.loads(r) if r else {}
    if k == "e":
        r = [x[0] for x in r] if r and isinstance(r[0], list) else r[::2]
    if len(set(r)) != len(r):
        bug("twice", key, r)
    return {"": sum(int(x) for x in r)}


def adder(p, b):
    return {
        "n": ("INCRBY", p.key, b),
        "h": ("HINCRBY", p.key, p.field, b),
        "z": ("ZINCRBY", p.key, b, p.field),
        "j": ("JSON.NUMINCRBY", p.key, "$." + p.field, b),
        "s": ("SADD", p.key, b),
        "f": ("HSET", p.key, b, "v"),
        "e": ("EDGE.ADD", p.key, "o", b, 1),
        "l": ("RPUSH", p.key, b),
    }[p.kind]


def remover(p, r):
    """A command, and whether it takes the whole key."""
    k, f, final = p.key, p.field, ("MESH", "FINAL") if finished and p.key in FINAL and r.random() < 0.3 else ()
    if p.kind == "j":
        return (
            (("JSON.SET", k, "$", '{"x":0,"y":0}'), True) if r.random() < 0.3 else (("JSON.SET", k, "$." + f, 0), False)
        )
    if p.kind in "sfel" or r.random() < 0.3:
        return ((*final, "DEL", k), True)
    if p.kind == "n":
        return r.choice(
            [("SET", k, 0), ("SET", k, 0, "KEEPTTL"), (*final, "DEL", k)]
            + [("SET", k, 0, "EX", r.randint(9000, 99999))] * (k in LIVED)
        ), True
    return r.choice(
        [("HSET", k, f, 0), (*final, "HDEL", k, f)] if p.kind == "h" else [("ZADD", k, 0, f), (*final, "ZREM", k, f)]
    ), False


REFUSED = ("BEHIND", "NOREPLICA", "NOTREADY", "OVERLOAD", "EXECABORT", "LOADING", "TRYAGAIN")


def see(p, v, n, past, what):
    if v < 0 or v & ~p.issued:
        bug("unissued bits", p.key, p.field, n, what, hex(v), hex(p.issued))
        p.log.append((now() - T0, n, "BAD", hex(v)))
        return
    seen, lost = past.get(p, (0, 0))
    if v & lost and p.key not in FINAL:
        bug("session went back", p.key, p.field, n, what, hex(v & lost))
        p.log.append((now() - T0, n, "BACK", hex(v & lost)))
    past[p] = (seen | v, lost | (seen & ~v))
    if seen & ~v:
        missing.append((p, seen & ~v, n, now() - T0))


missing = []


def worker(n, seed):
    r, c = random.Random(seed), None
    while running.is_set():
        time.sleep(r.random() * 2 * O["pace"] * (3 if n in net.depots else 1))
        try:
            if not c:
                c, past = net.c(n, 20), {}
                c("MESH", "READS", r.choice(["MERGED", "MERGED", "STRICT", "LOCAL"]))
        except OSError:
            c = None
            time.sleep(0.3)
            continue
        key = r.choice(LIST)
        p = r.choice(KEYS[key])
        x = r.random()
        b = 0
        if x < 0.35:
            if not (b := p.bit()):
                continue
            cmds, what = [adder(p, b)], "add"
        elif x < 0.55:
            cmd, whole = remover(p, r)
            cmds, what = [("MULTI",), reader(key), cmd, ("EXEC",)], "remove"
            if cmd[0] == "MESH":
                [setattr(q, "doubt", True) for q in KEYS[key]]
        elif x < 0.65 and key in LIVED:
            cmds, what = [r.choice([("EXPIRE", key, r.randint(9000, 99999)), ("PERSIST", key)])], "life"
        else:
            cmds, what = [reader(key)], "read"
        t = now() - T0
        try:
            got = c.pipe(cmds)[-1]
        except OSError:
            got, c = Err("UNCERTAIN closed"), None
        count[what, got.split()[0] if isinstance(got, Err) else "ok"] += 1
        for q in KEYS[key] if what == "remove" and whole or what in ("life", "read") else [p]:
            q.log.append((round(t, 2), n, cmds[-2] if what == "remove" else cmds[0], got))
        if isinstance(got, Err):
            if got.startswith("UNCERTAIN"):
                with lock:
                    p.maybe |= b
                if what == "remove":
                    [setattr(q, "doubt", True) for q in (KEYS[key] if whole else [p])]
            elif not got.startswith(REFUSED):
                bug("error", n, cmds, got)
            continue
        if what == "add":
            with lock:
                p.sure |= b
            seen, lost = past.get(p, (0, 0))
            past[p] = (seen | b, lost)
        elif what != "life":
            if what == "remove" and any(isinstance(e, Err) for e in got):
                bug("error in EXEC", n, cmds, got)
                continue
            vs = parse(key, got[0] if what == "remove" else got)
            for q in KEYS[key]:
                v = vs.get(q.field, 0)
                see(q, v, n, past, what)
                if what == "remove" and (whole or q is p):
                    with lock:
                        q.gone |= v
                    seen, lost = past.get(q, (0, 0))
                    past[q] = (seen, lost | v)


noise = {}


def noisy(n, seed, rate):
    """Keys with one writer each, which make windows large. An acknowledged value must be the last, unless an uncertain one followed."""
    r, c, i = random.Random(seed), None, seed * 10**6
    while running.is_set():
        time.sleep(0.2)
        ks = list({f"{{a}}noise:{n}:{r.randrange(600)}" for _ in range(rate // 5)})
        i += 1
        cmds = [("SET", k, f"{i}:{r.randbytes(20).hex()}") if r.random() < 0.8 else ("DEL", k) for k in ks]
        if O["big"] and r.random() < 0.5:
            j = r.randrange(12)
            text = random.Random(j).randbytes(O["big"] >> j // 2 * 2 + 1).hex()
            at = r.randrange(len(text))
            cmds.append(
                ("SET", f"{{a}}big:{n}:{j}", f"{text[:at]}{i}{text[at + r.choice([0, 9, 5000]) :]}")
                if r.random() < 0.9
                else ("DEL", f"{{a}}big:{n}:{j}")
            )
        try:
            c = c or net.c(n, 20)
        except OSError:
            continue
        try:
            got = c.pipe(cmds)
        except OSError:
            got, c = [Err("UNCERTAIN")] * len(cmds), None
        for cmd, g in zip(cmds, got):
            v = cmd[2] if cmd[0] == "SET" else None
            e = noise.setdefault(cmd[1], [None, set()])
            if not isinstance(g, Err):
                e[0] = v
            elif g.startswith("UNCERTAIN"):
                e[1].add(v)
            e[1].add("doubt") if n in net.depots and isinstance(g, Err) else 0


class Feed:
    def __init__(s, n):
        s.n, s.cursor, s.shown, s.c = n, "0", {}, None

    def step(s):
        try:
            s.c = s.c or net.c(s.n, 20)
            page = s.c("MESH", "CHANGES", s.cursor, "MATCH", "{?}[a-z][0-9]*")
            if isinstance(page, Err):
                return True
            page = json.loads(page)
            keys = page["keys"] + (list(s.shown) if page["rescan"] or page.get("restarted") else [])
            count["rescans"] += bool(page["rescan"])
            got = s.c.pipe([reader(k) for k in keys])
            if any(isinstance(g, Err) for g in got):
                return True
            s.shown |= dict(zip(keys, got))
            s.cursor = page["cursor"]
            return page["more"] or page["unreached"]
        except OSError:
            s.c = None
            return True

    def run(s):
        while running.is_set():
            s.step()
            time.sleep(0.7)


feeds = [Feed(n) for n in (net.depots[0], net.depots[-1], net.ships[0], net.ships[-1])]
ticks = {}


def ticker(n, seed):
    """Keys that only this ship writes. A tick needs a depot that shows the write, and stays until the next write."""
    r, c, mine = random.Random(seed), None, ticks.setdefault(n, {})
    keys = [f"{{a}}tick:{n}:{i}" for i in range(12)]
    while running.is_set():
        time.sleep(0.15)
        try:
            c = c or net.c(n, 20)
            if r.random() < 0.3:
                k = r.choice(keys)
                v = str(now())
                old = mine.get(k, (set(), 0))[0]
                mine[k] = None, 0
                cmd = r.choice(
                    [("SADD", k, v), ("SADD", k, v), ("DEL", k), ("MESH", "FINAL") * finished + ("DEL", k)]
                    + [("SREM", k, x) for x in list(old or [])[:2]]
                )
                got = c.pipe([cmd, ("SMEMBERS", k)])
                if not any(isinstance(g, Err) for g in got):
                    mine[k] = set(got[1]), 0
            got = c("MESH", "SENT", *keys)
            if isinstance(got, Err):
                continue
            for k, g in zip(keys, got):
                v, was = mine.get(k, (None, 0))
                count["ticks"] += 1
                if v is None:
                    continue
                if was and g == 0 and not O["old"]:
                    bug("tick went back", n, k)
                    mine[k] = v, 0
                if g == 1 and not was:
                    mine[k], shown = (v, 1), []
                    for d in net.depots:
                        try:
                            e = net.c(d, 3)
                            e("MESH", "READS", "LOCAL")
                            shown.append(e("SMEMBERS", k))
                            e.close()
                        except OSError:
                            shown.append(Err("down"))
                    if not any(isinstance(x, Err) for x in shown):
                        count["ticks checked"] += 1
                        if v not in map(set, shown):
                            bug("tick early", n, k, v, shown)
        except OSError:
            c = None


busy = set()


def fault(kind, r):
    n = r.choice(net.ships if kind in ("hold", "thin", "dark") or r.random() < 0.6 else net.depots)
    t = r.choice([0.3, 1, 3, 6, 12])
    tag = r.choice(TAGS)
    d = r.choice(net.depots)

    def admin(*cmd):
        try:
            got = net.ask(d, "MESH", *cmd, timeout=20)
        except OSError as e:
            got = e
        say(*cmd, got)
        return got

    if kind in ("move", "split"):
        try:
            at = json.loads(net.ask(d, "MESH", "LOCATE", r.choice(LIST), timeout=5))
        except (OSError, ValueError):
            return
        homes = [x for x in at["replicas"] if x in net.depots]
        others = [x for x in net.depots if x not in homes]
        if kind == "split":
            return admin("SPLIT", at["slot"], *([at["position"]] if r.random() < 0.7 else []))
        return others and admin("MOVE", at["slot"], r.choice(homes), r.choice(others))
    if kind == "hold":
        return admin(r.choice(["HOLD", "RELEASE"]), n, r.choice(TAGS[1:]))
    with lock:
        if (n, kind in ("kill", "stop", "freeze")) in busy:
            return
        busy.add(mark := (n, kind in ("kill", "stop", "freeze")))
    say(kind, n, t)
    if kind in ("kill", "stop"):
        (net.kill if kind == "kill" else lambda n: net.stop(n, 10))(n)
        time.sleep(t / 3)
        net.programs[n] = BIN if finished or r.random() < 0.75 else O["old"]
        net.start(n)
    elif kind == "freeze":
        net.freeze(n)
        time.sleep(t)
        net.thaw(n)
    elif kind == "cut":
        net.cut(n, way=r.choice(["both", "both", "in", "out"]))
        time.sleep(t)
        net.heal(n)
    elif kind == "apart":
        o = r.sample([x for x in net.cells if x != n], 2)
        net.cut(n, o)
        time.sleep(t * 2)
        net.heal(n, o)
    elif kind == "dark":
        net.cut(n, net.depots)
        time.sleep(t * 2)
        net.heal(n, net.depots)
    elif kind == "thin":
        net.thin(n, r.choice([200, 500, 1500]))
        if O["bulk"]:
            net.cut(n)
            time.sleep(1)
            for w in r.choice([[d], [n], [d, n]]):
                try:
                    c = net.c(w, 20)
                    c.pipe(
                        [
                            ("SET", f"{r.choice(TAGS)}bulk:{r.randrange(O['bulk'] * 4)}", r.randbytes(2000))
                            for _ in range(O["bulk"])
                        ]
                    )
                    c.close()
                except OSError:
                    pass
            time.sleep(5)
            net.heal(n)
            time.sleep(10)
        time.sleep(t * 2)
        net.thin(n)
    say("end of", kind, n)
    busy.discard(mark)


def check():
    for n, p in net.p.items():
        if p.poll() is not None:
            bug("died", n, net.log(n)[-1500:])
            return
    try:
        net.level(t=100)
        net.settled()
        net.level(t=30)
    except TimeoutError as e:
        bug("not", e, [n for n in net.cells if not net.status(n)["level"]])
    time.sleep(1)
    conns = {n: net.c(n) for n in net.cells}
    nk = list(noise)
    for c in conns.values():
        c("MESH", "READS", "LOCAL")
    for attempt in range(20):
        got = {n: c.pipe([reader(k) for k in LIST] + [("GET", k) for k in nk]) for n, c in conns.items()}
        if all(g == got["d1"] for g in got.values()) and not any(isinstance(x, Err) for x in got["d1"]):
            break
        say(
            "replicas differ",
            [
                (k, {n: str(g[i])[:80] for n, g in got.items()})
                for i, k in enumerate(LIST + nk)
                if any(g[i] != got["d1"][i] for g in got.values())
            ][:1],
        )
        time.sleep(3)
    else:
        bug("replicas differ for good")
        return
    for k, v in zip(nk, got["d1"][len(LIST) :]):
        if v != noise[k][0] and not noise[k][1]:
            bug("noise", k, str(v)[:60], str(noise[k])[:200])
        noise[k] = [v, set()]
    for p, bits, n, t in missing:
        if bits & ~p.gone and not p.doubt:
            bug("a session missed bits", p.key, p.field, n, t, hex(bits & ~p.gone))
            dump(p)
    missing.clear()
    for key, r in zip(LIST, got["d1"]):
        vs = parse(key, r)
        for p in KEYS[key]:
            v, due = vs.get(p.field, 0), p.sure & ~p.gone
            count["places", p.doubt] += 1
            if v < 0 or v & p.gone or v & ~(p.sure | p.maybe) or (due & ~v and not p.doubt):
                bug(
                    "merge",
                    key,
                    p.field,
                    hex(v),
                    "lost",
                    hex(due & ~v),
                    "back",
                    hex(v & p.gone),
                    "unasked",
                    hex(v & ~(p.sure | p.maybe)),
                    conns["d1"]("MESH", "CONFLICTS", key),
                )
                dump(p)
            if (
                key not in FINAL
                and p.kind in "nhz"
                and p is KEYS[key][0]
                and (lost := conns["d1"]("MESH", "CONFLICTS", key)) != "[]"
            ):
                bug("conflicts", key, lost[:300])
            p.sure = p.issued = v
            p.maybe = p.gone = 0
            p.doubt = False
            p.free = [i for i in range(50) if not v >> i & 1]
            R.shuffle(p.free)
            p.log = p.log[-60:] + [("CHECK", hex(v))]
    for f in feeds:
        # The first listing may have begun under the load, and owes only what had merged by then.
        for listing in range(2):
            for _ in range(100):
                if not f.step():
                    break
                time.sleep(0.1)
            count["old after listing", listing] += sum(
                (f.shown.get(k) or None) != (r or None) for k, r in zip(LIST, got["d1"])
            )
        for k, r in zip(LIST, got["d1"]):
            if (f.shown.get(k) or None) != (r or None):
                bug("feed", f.n, k, f.shown.get(k), r)
                f.shown[k] = r
    for n in net.ships * finished:
        for attempt in range(8):
            u = json.loads(conns[n]("MESH", "UNSENT", 0, "COUNT", 100000))
            zero = [k for k, g in zip(LIST, conns[n]("MESH", "SENT", *LIST)) if g == 0]
            if not (u["keys"] or zero or not u["complete"]):
                break
            time.sleep(2)
        else:
            bug("unsent for good", n, u["keys"][:5], zero[:5], u["complete"])
    st = {n: net.status(n) for n in net.cells}
    say(
        "checked",
        {
            k: sum(s.get(k) or 0 for s in st.values())
            for k in ("sync_repairs", "journal_faults", "open_rounds", "fetched_reads")
        },
        [conns["d1"]("MESH", "KEYINFO", "{a}n2")][0][:200],
    )


def dump(p):
    len(bugs) < 3 and print(*p.log[-80:], sep="\n")


for k in LIST:
    if k[3] == "j":
        net.ok("d1", "JSON.SET", k, "$", '{"x":0,"y":0}')
net.level()
time.sleep(2)
phase = 0
while now() - T0 < O["seconds"] and not bugs:
    phase += 1
    running.set()
    seed = O["seed"] * 1000 + phase * 50
    ts = (
        [spawn(worker, n, seed + i) for i, n in enumerate(net.cells)]
        + [spawn(f.run) for f in feeds]
        + [spawn(ticker, n, seed + i) for i, n in enumerate(net.ships[:3])]
    )
    if O["noise"]:
        ts += [spawn(noisy, n, seed + i, O["noise"]) for i, n in enumerate((net.depots[0], net.ships[-1]))]
    end, fs = now() + O["phase"], []
    if phase == 3 and not finished:
        dark = net.ships[:2]
        net.cut(dark)
        time.sleep(3)
        for n in net.cells:
            if n not in dark and net.programs.get(n) != BIN:
                net.stop(n)
                net.programs[n] = BIN
                net.start(n)
                time.sleep(1)
        until(lambda: net.ask("d1", "MESH", "UPGRADE", "FINISH", "FORCE") == "OK")
        say("finished")
        time.sleep(12)
        for n in dark:
            net.kill(n)
            net.programs[n] = BIN
            net.start(n)
        time.sleep(6)
        net.heal()
        time.sleep(8)
        finished = True
    while now() < end:
        if not CONTROL:
            fs.append(spawn(fault, R.choice(O["faults"].split(",")), random.Random(R.random())))
        time.sleep(R.random() * 2 * O["gap"])
    running.clear()
    [t.join() for t in fs + ts]
    net.heal()
    if "plant" in sys.argv:
        net.level()
        net.ok("d1", "INCRBY", "{a}n2", 1 << 55)
        [net.ok("d1", "DEL", f"{t}h2") for t in TAGS]
    check()
say(dict(count))
for n in net.cells:
    for l in [l for l in net.log(n).splitlines() if re.search("panic|ERROR|repair", l)][:3]:
        say(n, l[:300])
verdict(not bugs, f"{len(bugs)} wrong in {phase} phases and {sum(count.values())} requests")
