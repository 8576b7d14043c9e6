"""Operators' changes that may lose nothing, overlapping with kills, pauses and cuts. After each round all must settle, with every write."""

import collections
import random

from cells import *

seed = int(sys.argv[1])
r = random.Random(seed)
N, COPIES = r.choice([(3, 1), (3, 2), (4, 2), (5, 2), (5, 3), (4, 3)])
m = Net(N, [["{a}", "{b}"], ["{a}", "{c}"]], [(1, 2)], head=f"copies={COPIES}", memory="256MiB")
KEYS = ["{a}", "{b}", "{c}"] + [f"{{t{i}}}" for i in range(12)]
ALL = m.depots + m.ships
t0 = time.time()
acked, low, high, lock, busy, going = (
    collections.defaultdict(set),
    collections.Counter(),
    collections.Counter(),
    threading.Lock(),
    set(),
    threading.Event(),
)


def say(*a):
    print(f"{time.time() - t0:6.1f}", *a)


say("depots", N, "copies", COPIES, m.dir)
mute = set()


def writer(n):
    r, i, c = random.Random(n), 0, None
    while True:
        busy.discard(n)
        time.sleep(0.05)
        busy.add(n)
        if not going.is_set() or n in mute:
            continue
        k = r.choice(KEYS[:3] if n in m.ships else KEYS)
        i += 1
        try:
            c = c or R(m.port[n], timeout=8)
            if c("SADD", k + "s", f"{n}.{i}") == 1:
                acked[k].add(f"{n}.{i}")
            with lock:
                high[k] += 1
            v = c("INCR", k + "n")
            with lock:
                if isinstance(v, int):
                    low[k] += 1
                elif not v.startswith("UNCERTAIN"):
                    high[k] -= 1
        except OSError:
            c = None


for n in ALL:
    threading.Thread(target=writer, args=(n,), daemon=True).start()


def extra(n):
    """Backlogs, large keys, reads ahead, pops, stock and cluster clients: all that a leaver may have to hand on."""
    r, i = random.Random(n + "x"), 0
    while True:
        time.sleep(0.15)
        i += 1
        k = r.choice(KEYS[:3])
        if not going.is_set():
            continue
        try:
            c = R(m.port[n], timeout=4)
            c("MESH", "READS", "STRICT")
            if n in m.ships:
                c("SET", f"{k}bulk{i % 300}", os.urandom(20000))
                c("HSET", k + "big", i % 400, os.urandom(15000))
                c("RPUSH", k + "q", i)
                c("STOCK.ADD", k + "st", 5)
            else:
                R(m.port[n] + 1000, timeout=4)("INCR", k + "cl")
            c(
                *r.choice(
                    [
                        ("STRLEN", f"{k}bulk{r.randrange(300)}"),
                        ("HLEN", k + "big"),
                        ("LPOP", k + "q"),
                        ("LPOP", k + "q"),
                        ("STOCK.TAKE", k + "st", 3),
                        ("DEL", f"{k}bulk{r.randrange(300)}"),
                    ]
                )
            )
        except OSError:
            pass


BACKLOG = "backlog" in sys.argv
for n in ALL if BACKLOG else ():
    threading.Thread(target=extra, args=(n,), daemon=True).start()


def ask(n, *q, t=4.5):
    try:
        v = R(m.port[n], timeout=20 if q[0] in ("RESTOREVOTERS", "PRIORITY") else t)("MESH", *q)
    except OSError as e:
        v = repr(e)
    say(n, *q, "->", str(v)[:110])
    return v


def up():
    return [d for d in m.depots if d in m.p and d not in paused]


def slots(n):
    try:
        return json.loads(R(m.port[n], timeout=5)("MESH", "SLOTS"))
    except (OSError, ValueError):
        return []


def dump(why):
    say("BUG", why)
    for n in ALL:
        try:
            s = m.status(n)
            say(
                n,
                {
                    k: s.get(k)
                    for k in "map_version caught_up level voter map_can_change retired attached backlog_bytes".split()
                },
                [(l["cell"], l["up"]) for l in s["links"]],
            )
        except Exception as e:
            say(n, repr(e), m.p[n].poll())
    for s in slots("depot-1"):
        if s["moving"]:
            say(s)
    os.environ["KEEP"] = "1"
    sys.exit(1)


paused, backups = set(), collections.defaultdict(list)
for round in range(100):
    if time.time() - t0 > int(os.environ.get("FOR", 400)):
        break
    if "disks" in sys.argv:  # Writes have stopped and all replicas agree, so these lose nothing.
        time.sleep(1)
        m.level()
        fresh = {n: m.backup(n) for n in r.sample(ALL, r.choice([1, 2, len(ALL)]))}
        for n, b in fresh.items():
            backups[n].append(b)
        plan = {n: b for n, b in fresh.items() if r.random() < 0.7}
        plan |= {
            n: r.choice(backups[n][-3:] + [None])
            for n in r.sample(m.depots, r.randrange(COPIES)) + r.sample(m.ships, r.randrange(2))
        }
        for n in plan:
            m.stop(n, True)
        for n, b in plan.items():
            say("disk", n, "new" if not b else "fresh backup" if b == fresh.get(n) else "old backup")
            m.restore(n, b) if b else m.wipe(n)
    going.set()
    say("round", round)
    if BACKLOG:
        for l in m.links("ship-1") + m.links("ship-2"):
            l.rate = r.choice([10000, 40000, 100000])
        if r.random() < 0.3:
            ask("depot-1", "LIMIT", r.choice(m.ships), "DAILY", "1MB")
        time.sleep(5)
    for _ in range(r.randint(4, 9)):
        time.sleep(r.choice([0, 0.05, 0.3, 1, 2]))
        act = r.choice(
            "kill start start pause cut split2 heal drain drain admit move move move split hold release force retire restorevoters recover copy".split()
        )
        d, s, n = r.choice(m.depots), r.choice(m.ships), r.choice(ALL)
        at = r.choice(up() or [None])
        if act == "kill" and n in m.p:
            say(act, n)
            m.stop(n, n in paused or r.random() < 0.7)
            paused.discard(n)
        if act == "start":
            for x in set(ALL) - set(m.p):
                say(act, x)
                m.start(x)
        if act == "copy" and n in m.p:
            say(act, n)
            m.stop(n, True)
            paused.discard(n)
            h = m.home(n)
            subprocess.run(["cp", "-a", h + "/data", h + "/d2"], check=True)
            shutil.rmtree(h + "/data")
            os.rename(h + "/d2", h + "/data")
            m.start(n)
        if act == "pause" and n in m.p:
            say(act, n)
            m.p[n].send_signal(signal.SIGSTOP)
            paused.add(n)
        if act == "cut":
            say(act, n)
            m.cut(n)
        if act == "heal":
            say(act)
            m.heal()
            [m.p[x].send_signal(signal.SIGCONT) for x in paused]
            paused.clear()
        if not at:
            continue
        if act == "split2":
            side = (
                [at] + r.sample([x for x in m.depots if x != at], (N - 1) // 2 - 1) + r.sample(m.ships, r.randrange(3))
            )
            say("partition", side)
            for x in side:
                m.cut(x, *[y for y in ALL if y not in side])
            if r.random() < 0.6:
                ask(at, "RESTOREVOTERS")
        if act == "drain":
            ask(at, "DRAIN", d)
        if act == "admit":
            ask(at, "ADMIT", n)
        if act == "force":
            ask(at, "RETIRE", n, "FORCE")
        if act == "retire":
            ask(at, "RETIRE", n)
        if act in ("hold", "release"):
            ask(at, act.upper(), s, r.choice(KEYS[:3]))
        if act == "restorevoters":
            ask(at, "RESTOREVOTERS")
        if act in ("move", "split", "recover") and (ss := slots(at)):
            for x in r.sample(ss, 3 if act == "move" else 1):
                if act == "move" and x["homes"] and (to := sorted(set(m.depots) - set(x["homes"]))):
                    ask(at, "MOVE", x["id"], r.choice(x["homes"]), r.choice(to))
                elif act != "move":
                    ask(at, act.upper(), x["id"])
    time.sleep(r.choice([0, 1, 3]))
    say("all heals")
    m.heal()
    [m.p[x].send_signal(signal.SIGCONT) for x in paused]
    paused.clear()
    for x in set(ALL) - set(m.p):
        m.start(x)
    time.sleep(3)
    going.clear()
    for l in m.link.values():
        l.rate = None
    for s in m.ships if BACKLOG else ():
        ask("depot-1", "LIMIT", s, "OFF")
    healed = time.time()

    def admit():
        for d in m.depots:
            if m.status(d)["retired"] or not m.status(d)["map_can_change"]:
                continue
            for row in json.loads(m.c(d)("MESH", "FLEET")):
                if row["at_limit"]:
                    ask(d, "LIMIT", row["name"], "OFF")
                if row["state"] == "retired" or row["state"] == "draining" and row["drain"] == "done":
                    if ask(d, "ADMIT", row["name"]) == "OK" and row["state"] == "retired":
                        m.restart(row["name"])
                    return False

    def settled():
        if admit() is False:
            return False
        st = [m.status(n) for n in ALL]
        return (
            len({s["map_version"] for s in st}) == 1
            and all(s["caught_up"] and s["level"] and not s["retired"] for s in st)
            and not any(s["moving"] for s in slots("depot-1"))
            and all(s["map_can_change"] for s in st[:N])
            and not busy & set()
        )

    try:
        until(settled, 100)
    except TimeoutError:
        dump("never settled")
    say("settled after", int(time.time() - healed))
    if ask(r.choice(m.depots), "PRIORITY", "{zz}", round + 1) != "OK":
        say("SUSPECT no majority")

    def wrong():
        out = []
        for n in ALL:
            c = m.c(n)
            for k in KEYS:
                s, v = c("SMEMBERS", k + "s"), c("GET", k + "n")
                if isinstance(s, Err) or isinstance(v, Err):
                    out.append((n, k, str(s)[:60], v))
                elif acked[k] - set(s) or not low[k] <= int(v or 0) <= high[k]:
                    out.append((n, k, sorted(acked[k] - set(s))[:5], v, low[k], high[k]))
        return out

    try:
        until(lambda: not wrong(), 65)
    except TimeoutError:
        dump(wrong()[:12])
    if (o := m.cli("verify", m.toml, "--patience", "40s")).returncode:
        dump("verify " + o.stdout[-1500:] + o.stderr)
say("OK", sum(low.values()))
