"""A rolling upgrade from the last release under load, with a step back, moves, and a ship that is dark across it."""

import collections
import random

from cells import *

seed = int(next((a for a in sys.argv[1:] if a.isdigit()), 1))
KILL = "kill" in sys.argv
first = NEW if CONTROL else OLD
m = Net(4, [["{a}", "{b}"], ["{a}", "{c}"], ["{a}"]], [(1, 3)], program=first, direct=True, memory="256MiB")
m.cut("ship-3", *m.depots)
TAGS, r, t0 = ["{a}", "{b}", "{c}", "{d}", "{e}"], random.Random(seed), time.time()
stage, resting, is_over, lock = "old", set(), False, threading.Lock()
refusals, wrong, done = collections.Counter(), [], collections.Counter()
low, high = collections.Counter(), collections.Counter()
pushed, popped, winners, added, given, unsure_pops = (
    set(),
    collections.Counter(),
    collections.defaultdict(list),
    set(),
    collections.Counter(),
    [],
)


def bug(*a):
    wrong.append(a)
    print("WRONG", stage, *[str(x)[:200] for x in a]) if len(wrong) < 40 else None


c = m.c("depot-1")
c("FT.CREATE", "ix", "ON", "HASH", "PREFIX", 1, "doc:", "SCHEMA", "n", "NUMERIC", "w", "TAG")
for t in TAGS:
    c("STOCK.ADD", t + "stock", 10**6)
    c("XGROUP", "CREATE", t + "log", "g", 0, "MKSTREAM")
    c("STOCK.GIVE", t + "stock", "ship-2", 10**5)
m.sync(key="{a}sync")
m.cut("ship-2")
m.ok("depot-1", "SET", "x", 1)
time.sleep(3)


def worker(n, w):
    r, i, c, is_core = random.Random(f"{seed}{n}{w}"), 0, None, n in m.depots

    def call(*q):
        reply = c(*q)
        if isinstance(reply, Err) and n not in resting:
            refusals[
                stage,
                n,
                "new" if m.program[n] == NEW else "old",
                " ".join(map(str, q[:2] if q[0] == "MESH" else q[:1])),
                reply[:70],
            ] += 1
        return reply

    def count(key, f):
        with lock:
            high[key] += 1
        reply = f()
        with lock:
            if not isinstance(reply, Err) and reply is not None:
                low[key] += 1
            elif reply is None or not reply.startswith("UNCERTAIN"):
                high[key] -= 1

    def once(key, token):
        nonlocal c
        for _ in range(100):
            try:
                c = c or m.c(n)
                if not isinstance(reply := call("MESH", "ONCE", token, "INCR", key), Err):
                    return reply
            except OSError:
                c = None
            time.sleep(0.2)
        return Err("UNCERTAIN")

    def swap(key):
        if isinstance(e := call("WATCH", key), Err) or isinstance(e := call("GET", key), Err):
            c("UNWATCH")
            return Err("no")
        c("MULTI")
        c("SET", key, int(e or 0) + 1)
        return call("EXEC")

    while not is_over:
        time.sleep(0.01)
        i += 1
        u = f"{n}.{w}.{i}"
        t = r.choice({"ship-2": ["{a}", "{c}"], "ship-3": ["{a}"]}.get(n, TAGS))
        decides = is_core or n == "ship-1" and t in ("{d}", "{e}")
        kind = r.choice(
            "incr once own push add take reset".split()
            + "pop lock read swap script".split() * decides
            + "query scan multi".split() * (n not in ("ship-2", "ship-3"))
        )
        try:
            c = c or m.c(n)
            done[kind] += 1
            if kind == "incr":
                count(t + "n", lambda: call("INCR", t + "n"))
            if kind == "once":
                count(t + "o", lambda: once(t + "o", u))
            if kind == "reset":
                call(*r.choice([("SET", t + "r", 5), ("INCR", t + "r"), ("INCR", t + "r"), ("DEL", t + "r")]))
            if kind == "take":
                count(t + "stock", lambda: call("STOCK.TAKE", t + "stock", 1))
            if kind == "swap":
                count(t + "cas", lambda: swap(t + "cas"))
            if kind == "script":
                count(
                    t + "lua",
                    lambda: call(
                        "EVAL", "return redis.call('SET',KEYS[1],(redis.call('GET',KEYS[1]) or 0)+1)", 1, t + "lua"
                    ),
                )
            if kind == "multi":
                count(t + "m", lambda: (c("MULTI"), c("INCR", t + "m"), c("HSET", t + "mh", n, u), call("EXEC"))[-1])
            if (
                kind == "own"
                and call("SET", f"{t}own{n}{w}", u) == "OK"
                and not isinstance(v := call("GET", f"{t}own{n}{w}"), Err)
                and v != u
            ):
                bug("own write", n, u, v)
            if (
                kind == "push"
                and call("SET", f"{t}job:{u}", 1) == "OK"
                and not isinstance(call("RPUSH", t + "q", u), Err)
            ):
                pushed.add((t, u))
            if kind == "pop":
                unsure_pops.append(u)
                v = call(*r.choice([("LPOP", t + "q"), ("BLPOP", t + "q", 0.05)]))
                if not (isinstance(v, Err) and v.startswith("UNCERTAIN")):
                    unsure_pops.remove(u)
                if v and not isinstance(v, Err):
                    v = v[1] if isinstance(v, list) else v
                    popped[t, v] += 1
                    if popped[t, v] > 1:
                        bug("popped twice", t, v)
                    if call("GET", f"{t}job:{v}") is None:
                        bug("no job", n, t, v)
            if kind == "lock" and call("SET", k := f"{t}lock{int(time.time() * 4)}", u, "NX") == "OK":
                winners[k].append(u)
                if len(winners[k]) > 1:
                    bug("two winners", k, winners[k])
            if kind == "add" and not isinstance(call("XADD", t + "log", "*", "u", u), Err):
                added.add((t, u))
            if kind == "read" and isinstance(
                v := call("XREADGROUP", "GROUP", "g", n, "COUNT", 3, "STREAMS", t + "log", ">"), list
            ):
                for id, (_, x) in v[0][1]:
                    given[t, x] += 1
                    call("XACK", t + "log", "g", id)
                    if given[t, x] > 1:
                        bug("given twice", t, x)
            if kind == "query" and not isinstance(call("HSET", f"doc:{n}{w}", "n", i, "w", f"{n[0]}{n[-1]}{w}"), Err):
                if (
                    isinstance(v := call("FT.SEARCH", "ix", f"@w:{{{n[0]}{n[-1]}{w}}} @n:[{i} {i}]", "NOCONTENT"), list)
                    and v[0] != 1
                ):
                    bug("query", n, v)
            if (
                kind == "scan"
                and call("SET", k := f"{t}scan{n}{w}:{i}", 1) == "OK"
                and isinstance(v := call("KEYS", f"{t}scan{n}{w}:*"), list)
            ):
                if k not in v:
                    bug("listing", n, k)
                call("DEL", k)
        except OSError as e:
            if n not in resting:
                refusals[stage, n, kind, repr(e)[:50]] += 1
            c = None
            time.sleep(0.2)


shown = {}


def follower():
    cursor = "0"
    while is_over != "all":
        time.sleep(0.1)
        n = r.choice(m.depots + ["ship-1"])
        try:
            c = m.c(n)
            page = c("MESH", "CHANGES", cursor, "MATCH", "*own*")
            if isinstance(page, Err):
                refusals[stage, n, "CHANGES", page[:70]] += n not in resting
                continue
            page = json.loads(page)
            keys = page["keys"] + (list(shown) if page["rescan"] or page.get("restarted") else [])
            values = c.pipe([("GET", k) for k in keys])
            if not any(isinstance(v, Err) for v in values):
                shown.update(zip(keys, values))
                cursor = page["cursor"]
        except OSError:
            pass


def cluster_client():
    i, port = 0, m.port["depot-1"] + 1000

    def ask(*q):
        nonlocal port
        for _ in range(20):
            try:
                reply = R(port)(*q)
            except OSError:
                port = m.port[r.choice(m.depots)] + 1000
                return Err("closed")
            if not (isinstance(reply, Err) and reply.startswith("MOVED")):
                break
            port = int(reply.rsplit(":", 1)[1])
        if isinstance(reply, Err):
            refusals[stage, "cluster", q[0], reply[:70]] += 1
        return reply

    last = {}
    while not is_over:
        time.sleep(0.01)
        i += 1
        k = r.choice(TAGS) + "cl"
        done["cluster"] += 1
        if not isinstance(v := ask("GET", k), Err) and int(v or 0) < last.get(k, 0):
            bug("cluster read", k, v, last[k])
        if ask("SET", k, i) == "OK":
            last[k] = i


threads = [threading.Thread(target=worker, args=(n, 0), daemon=True) for n in m.p] + [
    threading.Thread(target=cluster_client, daemon=True)
]
for t in threads + [threading.Thread(target=follower, daemon=True)]:
    t.start()


def step(name, pause=4):
    global stage
    stage = name
    print(int(time.time() - t0), name)
    time.sleep(pause)


def roll(n, program):
    step(f"{n} to {'new' if program == NEW else 'old'}", 0)
    resting.add(n)
    m.restart(n, program, KILL)
    if n != "ship-2":
        until(lambda: m.status(n)["caught_up"], 60, "caught up")
    time.sleep(1)
    resting.discard(n)
    step(stage + ", after", 3)


def move():
    step(stage + ", move", 0)
    place = m.locate(r.choice(TAGS))
    homes = [n for n in place["replicas"] if n in m.depots]
    for to in sorted(set(m.depots) - set(homes))[:1]:
        m.ok(r.choice(m.depots), "MESH", "MOVE", place["slot"], r.choice(homes), to)
    time.sleep(3)


step("old")
order = r.sample(m.depots, 4)
roll(order[0], NEW)
move()
roll(r.choice(["ship-1", "ship-3"]), NEW)
roll(order[1], NEW)
move()
roll(order[0], first)
roll(order[2], NEW)
move()
roll(order[3], NEW)
move()
roll(order[0], NEW)
for n in ("ship-1", "ship-3"):
    if m.program[n] != NEW:
        roll(n, NEW)
step("finish", 0)
print(m.ok(order[0], "MESH", "UPGRADE", "FINISH", "FORCE"))
time.sleep(4)
move()
m.heal("ship-2")
step("outdated")
roll("ship-2", NEW)
step("merged")
is_over = True
[t.join() for t in threads]
m.sync(key="{a}sync")
time.sleep(5)
is_over = "all"
for n in m.p:
    c = m.c(n)
    for k in high:
        if isinstance(v := c("STOCK.GET" if "stock" in k else "GET", k), Err):
            refusals["end", n, k, v] += n != "ship-3"
            continue
        v = 10**6 - v[0] if "stock" in k else int(v or 0)
        if not low[k] <= v <= high[k]:
            bug("count", n, k, v, low[k], high[k])
c = m.c("depot-1")
left = {(t, u) for t in TAGS for u in c("LRANGE", t + "q", 0, -1)}
if len(lost := pushed - left - set(popped)) > len(unsure_pops):
    bug("lost elements", len(lost), len(unsure_pops), list(lost)[:3])
if back := left & set(popped):
    bug("came back", list(back)[:3])
if lost := added - {(t, e[1][1]) for t in TAGS for e in c("XRANGE", t + "log", "-", "+")}:
    bug("lost entries", list(lost)[:3])
if stale := [k for k in c("KEYS", "*own*") if shown.get(k) != c("GET", k)]:
    bug("follower", stale)
if (o := m.cli("verify", m.toml)).returncode:
    bug("verify", o.stdout)
for n in m.p:
    for l in m.log(n).splitlines():
        if "ERROR" in l or "panic" in l or "cannot be read" in l or "malformed" in l:
            print(n, l[:250])
for k, v in refusals.items():
    print("refused", v, k) if v else None
verdict(not wrong, f"{sum(done.values())} steps, {len(wrong)} wrong, {sum(refusals.values())} refused")
