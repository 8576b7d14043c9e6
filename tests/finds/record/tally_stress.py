"""Load under faults, with a record that tally.py checks.
usage: tally_stress.py [SEED SECONDS FAULT,... [COPIES [DEPOTS]]]      RECORD=file keeps the record. LOADS=chain,pops,... picks loads. `control` has no faults.
faults of depots: kill stop pause limp slowdisk cut oneway pair jam; of the map: move split hold drain; of ships: dark shipkill shippause.
conditions: thin (ships have slow links, and write bulk in the dark), far (40 ms between depots), fold (a horizon of 5 s),
loose (no transactions, so that splits cut the tags)."""

import pickle
import random
import traceback

import chains
import tally
from rig import *

args = [a for a in sys.argv[1:] if a != "control"]
args += ["1", "100", "kill,stop,pause,limp,slowdisk,pair,move,split,dark,shipkill", "3", "4"][len(args) :]
seed, END, faults, copies, depots = (
    int(args[0]),
    float(args[1]),
    [] if CONTROL else args[2].split(","),
    int(args[3]),
    int(args[4]),
)
HOLDS, TAGS = {"s1": ["{a}", "{b}"], "s2": ["{a}"]}, ["{a}", "{b}", "{c}"]
net = Net(
    depots,
    list(HOLDS.values()),
    copies,
    relayed=["ships"] + ["depots"] * bool({"far", "jam"} & set(faults)),
    neighbors=[("s1", "s2")] * (seed % 2),
    delay=0.02 if "far" in faults else 0.003,
    head='horizon="5s"' if "fold" in faults else "",
    stalls="slowdisk" in faults,
)
for s in net.ships * ("thin" in faults):
    net.lines[s].rate, net.lines[s].delay = 100_000, 0.05
for t in TAGS:
    net.ok("d1", "XGROUP", "CREATE", t + "stream", "g", "$", "MKSTREAM")
    net.ok("d1", "STOCK.ADD", t + "stock", 3000)
net.ok(
    "d1",
    "FT.CREATE",
    "own",
    "ON",
    "HASH",
    "PREFIX",
    3,
    *[t + "own" for t in TAGS],
    "SCHEMA",
    "who",
    "TAG",
    "n",
    "NUMERIC",
)
net.level()
time.sleep(2)
T0 = now()
clock = lambda: now() - T0
log, serial = [], iter(range(1, 10**9))
fate = tally.fate


class Client:
    """One connection to a cell's ordinary port, or with no cell one to each cluster port. It never resends, but after MOVED."""

    def __init__(s, cell, name, mode="MERGED"):
        s.cell, s.name, s.mode, s.r, s.conns, s.gen, s.at, s.leaders = (
            cell,
            name,
            mode,
            random.Random(f"{seed}{name}"),
            {},
            0,
            cell,
            {},
        )

    def drop(s):
        [c.close() for c in s.conns.values()]
        s.conns = {}

    def send(s, *cmds, tag=None):
        for _ in range(9):
            s.at, s.t0, out = s.cell or s.leaders.setdefault(tag, s.r.choice(net.depots)), clock(), []
            try:
                if s.at not in s.conns:
                    c = Conn((net.port if s.cell else net.cluster)[s.at], 40 if s.cell else 4.5)
                    c("MESH", "READS", s.mode)
                    s.conns[s.at] = c
                    s.gen += 1
                    c.gen = s.gen
            except OSError:
                s.leaders.pop(tag, None)
                s.conn, s.t1 = None, clock()
                time.sleep(0.15)
                out = [Err("UNSENT")] * len(cmds)
                if s.cell:
                    return out
                continue
            c = s.conns[s.at]
            s.conn, s.t0 = f"{s.name}.{c.gen}", clock()
            try:
                c.s.sendall(b"".join(map(encode, cmds)))
                for _ in cmds:
                    out.append(c.read())
            except OSError:
                s.conns.pop(s.at).close()
                s.leaders.pop(tag, None)
                out += [Err("CLOSED")] * (len(cmds) - len(out))
            s.t1 = clock()
            errors = [str(r) for r in out if isinstance(r, Err)]
            s.note(
                "sent",
                count=len(cmds),
                errors=errors,
                name=cmds[0][3 * (cmds[0][:2] == ("MESH", "ONCE"))] if errors or s.t1 - s.t0 > 2 else None,
            )
            if any("about to close" in e for e in errors) and s.at in s.conns:
                s.conns.pop(s.at).close()
            moved = [e for e in errors if e.startswith("MOVED")]
            if moved:
                s.leaders[tag] = next(d for d, p in net.cluster.items() if moved[0].endswith(f":{p}"))
            if len(moved) < len(cmds):
                break
        return out

    def note(s, op, **k):
        log.append(dict(op=op, cell=s.at, conn=s.conn, t0=s.t0, t1=s.t1, cluster=not s.cell) | k)

    def once(s, *cmds):
        token, t0, doubt = f"{s.name}.{next(serial)}", clock(), False
        cmds = (
            [("MESH", "ONCE", token, *cmds[0])]
            if len(cmds) == 1
            else [("MULTI",), *cmds, ("MESH", "ONCE", token, "EXEC")]
        )
        for _ in range(12):
            r = s.send(*cmds)[-1]
            doubt |= fate(r) == "maybe"
            if fate(r) == "ok" or not doubt:
                break
            time.sleep(0.5)
        s.t0 = t0
        return Err("UNCERTAIN") if doubt and fate(r) != "ok" else r

    def holds(s, tag):
        return s.cell in HOLDS and (tag in HOLDS[s.cell] or "hold" in faults)

    def chain(s):
        """A few commands on a new key. It goes on after UNCERTAIN, but not for long, so that the key's end shows what that did."""
        kind, tag, steps, left, is_pool = (
            s.r.choice(["text", "text", "count", "hash", "zset", "set", "list"]),
            s.r.choice(TAGS),
            [],
            s.r.randint(2, 7),
            s.r.random() < 0.15,
        )
        key = f"{tag}{s.name}.{next(serial)}"
        while left > 0 and clock() < END + 10:
            ops = [chains.draw(kind, s.r, next(serial)) for _ in range(s.r.choice([1, 1, 2, 3]))]
            cmds, form = (
                [chains.command(kind, key, op) for op in ops],
                s.r.choice(
                    ["pipe"] * 5
                    + ["multi"] * ("loose" not in faults)
                    + ["once"] * bool(s.cell and ops[0][0] != "READ" and ("loose" not in faults or len(ops) == 1))
                ),
            )
            if form == "pipe":
                rs = s.send(*cmds, tag=tag)
            else:
                r = s.once(*cmds) if form == "once" else s.send(("MULTI",), *cmds, ("EXEC",), tag=tag)[-1]
                rs = [r] * len(ops) if isinstance(r, Err) else [r] if form == "once" and len(ops) == 1 else r
            fates = list(map(fate, rs))
            steps.append(
                dict(
                    cell=s.at,
                    conn=s.conn,
                    t0=s.t0,
                    t1=s.t1,
                    form=form,
                    ops=ops,
                    fates=fates,
                    replies=[str(r) if isinstance(r, Err) else chains.parse(kind, r) for r in rs],
                )
            )
            left = (
                min(left, s.r.choice([1, 1, 2])) if "maybe" in fates else left - ("ok" in fates or s.r.random() < 0.1)
            )
            is_pool and s.drop()
            time.sleep(0.1 * ("ok" not in fates))
        s.note("chain", kind=kind, key=key, steps=steps)

    def resets(s):
        """Each increment has a digit of its own in base 4, and each reset reads what it removes."""
        what, tag = s.r.random(), s.r.choice(TAGS)
        v = digits[tag] = digits.get(tag, -1) + (what < 0.6)
        i = max(0, v) // 200 * 8 + (v % 8 if what < 0.6 else s.r.randrange(8))
        kind = "sshz"[i % 4]
        k = f"{tag}sum{kind}{i}"
        read = dict(s=("GET", k), h=("HGET", k, "f"), z=("ZSCORE", k, "f"))[kind]
        many = lambda *c: (
            s.once(*c)
            if s.r.random() < 0.7
            else s.send(*c)[0]
            if len(c) == 1
            else s.send(("MULTI",), *c, ("EXEC",))[-1]
        )
        if what < 0.6:
            n = 4 ** (v % 200 // 8)
            r = many(dict(s=("INCRBY", k, n), h=("HINCRBY", k, "f", n), z=("ZINCRBY", k, n, "f"))[kind])
            s.note("add", key=k, digit=v % 200 // 8, fate=fate(r), read=read)
        elif what < 0.75:
            c = s.r.choice(
                dict(
                    s=[[("GETDEL", k)], [("GETSET", k, 0)], [read, ("SET", k, 0)]],
                    h=[[read, ("HDEL", k, "f")], [read, ("HSET", k, "f", 0)]],
                    z=[[read, ("ZREM", k, "f")], [read, ("ZADD", k, 0, "f")]],
                )[kind]
                + [[read, ("DEL", k)]]
            )
            r = many(*c)
            s.note("reset", key=k, fate=fate(r), value=r[0] if isinstance(r, list) else r, how=c[-1][0], read=read)
        elif fate(r := s.send(read)[0]) == "ok":
            s.note("look", key=k, value=r, read=read)

    def pops(s):
        tag, z = s.r.choice(TAGS), s.r.random() < 0.4
        k, n = tag + ("zq" if z else "q"), f"{s.name}.{next(serial)}"
        if s.holds(tag) or s.r.random() < 0.4:
            j, r = s.send(
                ("SET", f"{tag}job:{n}", 1), ("ZADD", k, int(clock() * 99), n) if z else ("RPUSH", k, n), tag=tag
            )
            return s.note("push", key=k, value=n, fate=fate(r), job=j)
        c = s.r.choice(
            [("ZPOPMIN", k), ("BZPOPMIN", k, 0.3), ("BZPOPMAX", k, 0.3)]
            if z
            else [("LPOP", k), ("RPOP", k), ("BLPOP", k, 0.3), ("BRPOP", k, 0.3), ("LMPOP", 1, k, "LEFT")]
        )
        is_once = s.cell and s.r.random() < 0.15
        r = s.once(c) if is_once else s.send(c, tag=tag)[0]
        got = (
            None
            if isinstance(r, Err) or not r
            else r
            if isinstance(r, str)
            else r[1][0]
            if c[0] == "LMPOP"
            else r[c[0][0] == "B"]
        )
        s.note("pop", key=k, value=got, fate=fate(r), how=c[0], once=is_once, error=isinstance(r, Err) and str(r))
        conn = s.conn
        if got and fate(r := s.send(("GET", f"{tag}job:{got}"), tag=tag)[0]) == "ok" and conn == s.conn:
            s.note("job", key=k, value=got, found=r)

    def stream(s):
        tag = s.r.choice(TAGS)
        k, n = tag + "stream", f"{s.name}.{next(serial)}"
        if s.r.random() < 0.25:
            r = (
                s.send(("STOCK.TAKE", tag + "stock", 5))[0]
                if s.r.random() < 0.5
                else s.once(("STOCK.TAKE", tag + "stock", 5))
            )
            return s.note("take", key=tag + "stock", fate="no" if str(r).startswith("SHORT") else fate(r))
        if s.holds(tag) or s.r.random() < 0.5:
            return s.note("xadd", key=k, value=n, fate=fate(s.send(("XADD", k, "*", "n", n))[0]), t1=s.t1)
        r = s.send(("XREADGROUP", "GROUP", "g", s.name, "COUNT", 3, "STREAMS", k, ">"))[0]
        for id, (_, n) in r[0][1] if isinstance(r, list) else []:
            s.note("given", key=k, value=n, id=id)
            log[-1:] and s.note("ack", key=k, id=id, fate=fate(s.send(("XACK", k, "g", id))[0]))

    def local(s, cmd):
        """What each home in reach gives by itself."""
        try:
            homes = [
                h
                for h in json.loads(net.ask(s.r.choice(net.depots), "MESH", "LOCATE", cmd[1], timeout=2))["replicas"]
                if h in net.depots
            ]
        except (OSError, ValueError):
            homes = []
        s.others = getattr(s, "others", None) or {d: Client(d, s.name + d, "LOCAL") for d in net.depots}
        return {d: str(r) if isinstance(r, Err) else r for d in homes for r in s.others[d].send(cmd)}

    def ticks(s):
        """A ship writes keys of its own, and asks for their ticks."""
        keys, what = s.__dict__.setdefault("keys", {}), s.r.random()
        k = f"{s.r.choice(HOLDS[s.cell])}tick{s.name}.{s.r.randrange(150)}"
        if k.endswith(("0", "5")) and what < 0.2:
            r = s.send(
                c := s.r.choice(
                    [
                        ("HSET", k, "ship", what),
                        ("HINCRBY", k, "sum", 1),
                        ("HDEL", k, "depot"),
                        ("DEL", k),
                        ("EXPIRE", k, 3),
                    ]
                )
            )[0]
            keys[k] = "?"
            s.note("twrite", key=k, value="?", fate=fate(r), read=("HGETALL", k), how=c)
        elif what > 0.9 and keys:
            s.send(("MESH", "READS", "STRICT"), ("EXISTS", k), ("MESH", "READS", "MERGED"))
            s.note("tread", key=k)
        elif what < 0.2:
            n = next(serial)
            r = s.send(
                s.r.choice([("SET", k, n)] * 3 + [("DEL", k)]) if k in keys and keys[k] != "gone" else ("SET", k, n)
            )[0]
            keys[k] = "gone" if r in (0, 1) else n if r == "OK" else "?"
            s.note("twrite", key=k, value=keys[k], fate=fate(r))
        elif what < 0.25 and keys:
            before = s.send(("MESH", "SENT", *keys))[0]
            listed, cursor, is_whole = set(), "0", True
            while True:
                if isinstance(page := s.send(("MESH", "UNSENT", cursor, "COUNT", 500))[0], Err):
                    return
                page = json.loads(page)
                listed |= set(page["keys"]) & set(keys)
                is_whole &= page["complete"]
                if (cursor := page["cursor"]) == "0":
                    break
            after = s.send(("MESH", "SENT", *keys))[0]
            if isinstance(before, list) and isinstance(after, list):
                s.note(
                    "walk",
                    whole=is_whole,
                    keys={
                        k: (a, b, k in listed)
                        for k, a, b in zip(keys, before, after)
                        if (a, b, k in listed) != (1, 1, False)
                    },
                    count=len(keys),
                )
        elif keys and isinstance(rs := s.send(("MESH", "SENT", *keys))[0], list):
            s.note("ticks", ones={k for k, r in zip(keys, rs) if r == 1}, zeros={k for k, r in zip(keys, rs) if r == 0})
            old, s.zeros = getattr(s, "zeros", set()), {k for k, r in zip(keys, rs) if r == 0}
            for k in [k for k, r in zip(keys, rs) if r == 1 and k in old and keys[k] != "?"][:3]:
                s.note("ticked", key=k, value=keys[k], homes=s.local(("GET", k)))

    def meddle(s):
        """Depots write some of those keys, which must leave their ticks alone."""
        i = s.r.randrange(2)
        k = f"{s.r.choice(HOLDS[net.ships[i]])}tickti{i}.{s.r.randrange(30) * 5}"
        s.send(
            c := s.r.choice(
                [
                    ("HSET", k, "depot", clock()),
                    ("HINCRBY", k, "sum", 1),
                    ("HDEL", k, "ship"),
                    ("DEL", k),
                    ("EXPIRE", k, 3),
                    ("MESH", "FINAL", "HDEL", k, "sum"),
                ]
            )
        )
        s.note("meddle", key=k, how=c)

    def own(s):
        """A session changes keys of its own, and lists and queries them."""
        tag = TAGS[int(s.name[2:]) % 3]
        keys = s.__dict__.setdefault("keys", {})
        k, n = f"{tag}own{s.name}.{s.r.randrange(6)}", next(serial)
        n = n if s.r.random() < 0.7 else None
        r = s.send(("HSET", k, "who", s.name, "n", n) if n else ("DEL", k))[0]
        if fate(r) != "no":
            keys[k] = (n, s.conn) if fate(r) == "ok" and (k not in keys or keys[k] and keys[k][1] == s.conn) else None
        how = s.r.choice(["KEYS", "FT.SEARCH", "FT.SEARCH"])
        r = s.send(
            (how, f"{tag}own{s.name}.*") if how == "KEYS" else (how, "own", f"@who:{{{s.name}}}", "RETURN", 1, "n")
        )[0]
        if isinstance(r, list):
            s.note(
                "listing",
                how=how,
                got=dict.fromkeys(r, True) if how == "KEYS" else {k: int(v[1]) for k, v in zip(r[1::2], r[2::2])},
                own={k: v[0] for k, v in keys.items() if v and v[1] == s.conn},
            )
        if len({v and v[1] for v in keys.values()}) > 1:
            s.name, s.keys = s.name[:2] + str(int(s.name[2:]) + 99), {}

    def follow(s):
        """A consumer of MESH CHANGES, and a subscriber to keys. Both mirror one tag's counters."""
        shown, cursor, pattern, calm = {}, "0", TAGS[int(s.name[2:]) % 3] + "fresh*", 0
        while calm < 3 and clock() < END + 40:
            page = s.send(("MESH", "CHANGES", cursor, "MATCH", pattern, "COUNT", 5000))[0]
            time.sleep(0.3)
            if isinstance(page, Err):
                continue
            page = json.loads(page)
            keys = page["keys"] + list(shown) * bool(page["rescan"] or page["restarted"])
            values = s.send(*[("GET", k) for k in keys]) if keys else []
            if not any(isinstance(v, Err) for v in values):
                shown |= zip(keys, values)
                cursor = page["cursor"]
                calm = (
                    calm + 1 if os.path.exists(net.dir + "/level") and not page["more"] and not page["unreached"] else 0
                )
        calm and s.note("mirror", how="P32", shown=shown, prefix=pattern[:-1])

    def listen(s):
        prefix, shown, c = TAGS[int(s.name[2:]) % 3] + "fresh", {}, None
        while clock() < END + 40:
            try:
                if not c:
                    c, dirty = net.c(s.cell), {f"{prefix}{x}.{i}" for x in net.cells for i in range(12)}
                    if isinstance(c("PSUBSCRIBE", f"__keyspace@0__:{prefix}*"), Err):
                        raise OSError

                    def hear(c, dirty):
                        try:
                            while isinstance(m := c.read(), list):
                                dirty.add(m[2][15:])
                        finally:
                            c.is_closed = True

                    c.s.settimeout(None)
                    c.is_closed = False
                    spawn(hear, c, dirty)
                is_last, keys = os.path.exists(net.dir + "/level"), [dirty.pop() for _ in range(len(dirty))]
                for k, v in zip(keys, s.send(*[("GET", k) for k in keys]) if keys else []):
                    dirty.add(k) if isinstance(v, Err) else shown.update({k: v})
                if c.is_closed:
                    c = None
                elif is_last and not dirty:
                    return s.note("mirror", how="P33", shown=shown, prefix=prefix)
            except OSError:
                c = None
            time.sleep(0.2)

    def append(s):
        """Decisions: APPEND to a shared key, and the copies of a lock."""
        tag, n = s.r.choice(TAGS), f"{s.name}.{next(serial)},"
        r = s.send(("APPEND", k := f"{tag}text{int(clock()) // 5}", n), tag=tag)[0]
        s.note("append", key=k, value=n, fate=fate(r))
        if s.r.random() < 0.1 and s.send(("SET", k := f"{tag}lock{n}", n := next(serial), "NX"), tag=tag)[0] == "OK":
            s.note("decided", key=k, value=n, count=2, homes=s.local(("GET", k)))

    def whole(s):
        """A ship's transactions on two held keys, and its other connections' reads of both."""
        keys = [f"{{a}}whole{s.cell}{x}" for x in "xy"]
        if s.r.random() < 0.5:
            s.send(("MULTI",), *[("INCR", k) for k in keys], ("EXEC",))
        elif isinstance(r := s.send(("MGET", *keys))[0], list):
            s.note("whole", values=r)

    def wait(s):
        k, n = f"{s.r.choice(TAGS)}wait{s.name}", next(serial)
        form = s.r.choice([["OWN", "CORE"], ["CORE"], ["OWN", "CORE"]])
        r, count = s.send(("SET", k, n), ("WAIT", s.r.choice([1, 2]), 400, *form))
        if r == "OK" and isinstance(count, int) and count:
            s.note("waited", key=k, value=n, count=count, homes=s.local(("GET", k)))

    def fresh(s):
        """Counters with one writer each, which all cells read."""
        tag, i = s.r.choice(TAGS), s.r.randrange(12)
        if s.mode == "MERGED" and s.r.random() < 0.5:
            r = s.send(("INCR", k := f"{tag}fresh{s.cell}.{i}"))[0]
            return s.note("bump", key=k, value=r if isinstance(r, int) else None, fate=fate(r))
        keys = [f"{tag}fresh{x}.{i}" for x in s.r.sample(net.cells, 2)]
        links = s.mode == "STRICT" and s.send(("MESH", "STATUS"))[0]
        if links and not isinstance(links, Err):
            s.note("links", up={l["cell"] for l in json.loads(links)["links"] if l["up"]})
        for k, r in zip(keys, s.send(*[("GET", k) for k in keys])):
            fate(r) == "ok" and s.note("read", key=k, value=int(r or 0), mode=s.mode)

    def finals(s):
        """Several cells write a place, then one removes it for good, and may end that."""
        s.others = getattr(s, "others", None) or {x: Client(x, s.name + x) for x in net.cells}
        k, kind = f"{s.r.choice(TAGS)}final{s.name}.{next(serial)}", s.r.choice(["count", "hash", "zset", "set"])
        steps = []
        put = lambda n: s.r.choice(
            dict(
                count=[("SET", str(n)), ("INCRBY", n)],
                hash=[("HSET", "m", str(n)), ("HINCRBY", "m", n)],
                zset=[("ZADD", str(n), "m"), ("ZINCRBY", n, "m")],
                set=[("SADD", "m")],
            )[kind]
        )
        final = s.r.choice(
            [
                ("FINAL", "DEL"),
                ("FINAL", *dict(count=["DEL"], hash=["HDEL", "m"], zset=["ZREM", "m"], set=["SREM", "m"])[kind]),
            ]
        )
        last = s.r.choice(net.cells)
        for x, op in (
            [(x, put(4**i)) for i, x in enumerate(s.r.sample(net.cells, 3))]
            + [(last, final)]
            + [(last, put(256))] * s.r.randrange(2)
        ):
            o = s.others[x]
            steps.append((x, op, fate(o.send(chains.command(kind, k, op))[0]), o.conn, o.t0))
        o.note("final", key=k, kind=kind, steps=steps)

    def shared(s):
        tag = s.r.choice(TAGS)
        op, k = s.r.choice(["INCR", "GET"]), f"{tag}shared{s.r.randrange(3)}"
        r = s.send((op, k), tag=tag)[0]
        fate(r) == "ok" and s.note("shared", key=k, value=int(r or 0), how=op)

    def limit(s):
        """The usual rate limit. All depots meet at a new key four times a second."""
        time.sleep(-now() % 0.25)
        i = round(clock() * 4)
        k = f"{TAGS[i % 3]}limit{i}"
        r = s.send(("INCR", k))[0]
        t0 = s.t0
        e = s.send(("EXPIRE", k, 4))[0] if r == 1 else None
        s.note("limit", key=k, value=r, fate=fate(r), expire=e, t0=t0)

    def publish(s):
        n = s.n = getattr(s, "n", 0) + 1
        s.note(
            "publish",
            channel=s.cell,
            n=n,
            **dict(
                zip(
                    ("write", "fate"),
                    map(
                        fate, s.send(("SET", f"{TAGS[n % 3]}news{s.cell}.{n}", 1), ("PUBLISH", "news", f"{s.cell} {n}"))
                    ),
                )
            ),
            conn=s.conn,
            t1=s.t1,
        )
        time.sleep(0.05)

    def subscribe(s):
        got, t0 = [], clock()
        try:
            c = net.c(s.cell, 30)
            c("SUBSCRIBE", "news")
            while clock() < END and isinstance(m := c.read(), list):
                x, n = m[2].split()
                got.append((x, int(n), clock()))
                s.r.random() < 0.1 and fate(
                    r := s.send(("GET", f"{TAGS[int(n) % 3]}news{x}.{n}"))[0]
                ) == "ok" and s.note("news", channel=x, n=int(n), found=r)
            c.close()
        except OSError:
            time.sleep(0.2)
        log.append(dict(op="heard", cell=s.cell, got=got, t0=t0, t1=clock()))

    def run(s, f, gap):
        while clock() < END:
            try:
                f(s)
            except Exception:
                traceback.print_exc()
                s.drop()
            time.sleep(s.r.random() * gap * float(os.environ.get("GAP", 1)))


digits, events = {}, []
LOADS = dict(
    chain=[(x, 0.03) for x in net.cells * 3 + [None] * 6],
    resets=[(x, 0.08) for x in net.cells * 2],
    pops=[(x, 0.05) for x in net.cells * 2 + [None] * 2],
    stream=[(x, 0.12) for x in net.cells],
    ticks=[(x, 0.06) for x in net.ships],
    wait=[(x, 0.6) for x in net.cells],
    fresh=[(x, 0.08, m) for x in net.cells for m in ("MERGED", "STRICT")],
    finals=[("d1", 0.05)] * 3,
    shared=[(None, 0.04)] * 4,
    limit=[(x, 0) for x in net.depots],
    publish=[(x, 0.1) for x in net.cells],
    subscribe=[(x, 0) for x in net.cells],
    meddle=[(x, 0.1) for x in net.depots[:2]],
    own=[(x, 0.6) for x in net.cells],
    follow=[(x, 0) for x in net.cells],
    listen=[(x, 0) for x in net.cells],
    append=[(x, 0.15) for x in net.depots + [None]],
    whole=[(x, 0.1) for x in net.ships * 2],
)
names = [
    n
    for n in os.environ.get("LOADS", ",".join(LOADS)).split(",")
    if "loose" not in faults or n not in ("resets", "whole")
]
groups = [
    [n for n in names if n in g]
    for g in (["chain"], ["resets", "pops", "stream", "finals", "append", "own"], ["follow", "listen"])
]
groups.insert(2, [n for n in names if n not in sum(groups, [])])
children = []
for i, group in enumerate(groups):
    if child := os.fork():
        children.append(child)
        continue
    for fd in map(int, os.listdir("/proc/self/fd")):  # The relays' sockets and the cells' pipes stay with the parent.
        try:
            fd > 2 and os.readlink(f"/proc/self/fd/{fd}").startswith(("socket", "pipe")) and os.dup2(
                os.open(os.devnull, os.O_RDONLY), fd
            )
        except OSError:
            pass
    [
        t.join(END + 50 - clock())
        for t in [
            spawn(Client(x, f"{n[:2]}{j}", *mode).run, getattr(Client, n), gap)
            for n in group
            for j, (x, gap, *mode) in enumerate(LOADS[n])
        ]
    ]
    pickle.dump(log[:], open(f"{net.dir}/load{i}", "wb"))
    os._exit(0)


def bulk(cell, rnd, count):
    c = net.c(cell)
    for _ in range(count):
        c.pipe(
            [
                (
                    "SET",
                    f"{rnd.choice(HOLDS.get(cell, TAGS))}bulk{cell}.{rnd.randrange(4000)}",
                    os.urandom(rnd.randrange(200, 1500)),
                )
                for _ in range(500)
            ]
        )


def inflict(kinds, gap, rnd):
    while kinds and clock() < END - 5:
        time.sleep(rnd.random() * gap)
        f, x, t, span, r = (
            rnd.choice(kinds),
            rnd.choice(net.depots),
            clock(),
            rnd.choice([0.3, 0.9, 1.3, 2.5, 3.5, 5, 8]),
            None,
        )
        try:
            if f in ("move", "split"):
                at = json.loads(net.ask(x, "MESH", "LOCATE", rnd.choice(TAGS) + f"b{rnd.randrange(999)}x", timeout=5))
                homes = [h for h in at["replicas"] if h in net.depots]
                d = x
                x = (
                    ("SPLIT", at["slot"]) + (at["position"],) * rnd.randrange(2)
                    if f == "split"
                    else (
                        "MOVE",
                        at["slot"],
                        rnd.choice(homes),
                        rnd.choice([h for h in net.depots if h not in homes] or homes),
                    )
                )
                r = net.ask(d, "MESH", *x, timeout=5)
            elif f == "hold":
                d, x = x, (rnd.choice(["HOLD", "RELEASE"]), *rnd.choice([("s1", "{c}"), ("s2", "{c}"), ("s2", "{b}")]))
                r = net.ask(d, "MESH", *x, timeout=5)
            elif f == "drain":
                net.ok(x, "MESH", "DRAIN", x)
                time.sleep(span)
                r = net.ok(x, "MESH", "ADMIT", x)
            elif f in ("kill", "stop", "shipkill"):
                x = rnd.choice(net.ships) if f == "shipkill" else x
                net.stop(x, 30) if f == "stop" else net.kill(x)
                time.sleep(span)
                net.start(x)
                time.sleep(2)
            elif f in ("pause", "shippause"):
                x = x if f == "pause" else rnd.choice(net.ships)
                net.freeze(x)
                time.sleep(span)
                net.thaw(x)
            elif f == "limp":
                r = rnd.choice([0.05, 0.2, 0.6])
                while clock() < t + span * 2:
                    net.freeze(x)
                    time.sleep(r * rnd.uniform(0.5, 1.5))
                    net.thaw(x)
                    time.sleep(0.02)
            elif f == "slowdisk":
                net.stall(x, r := rnd.choice([100, 600, 1500, 9000]))
                time.sleep(span * 1.5)
                net.stall(x, 0)
            elif f in ("cut", "oneway"):
                r = "both" if f == "cut" else rnd.choice(["in", "out"])
                net.cut(x, net.depots, r)
                time.sleep(span)
                net.heal(x, net.depots)
            elif f == "pair":
                x = tuple(rnd.sample(net.depots, 2))
                r = rnd.choice(["both", "in"])
                net.cut(x[0], x[1:], r)
                time.sleep(span * 1.5)
                net.heal(x[0], x[1:])
            elif f == "jam":
                lines = [l for k, l in net.lines.items() if k not in net.ships and (x in k or span > 3)]
                try:
                    [setattr(l, "rate", 200_000) for l in lines]
                    bulk(x, rnd, rnd.choice([2, 6]))
                    time.sleep(8 + span)
                finally:
                    [setattr(l, "rate", None) for l in lines]
            elif f == "dark":
                x = rnd.choice(net.ships)
                net.cut(x)
                try:
                    "thin" in faults and bulk(rnd.choice([x, x, "d1"]), rnd, rnd.choice([2, 6]))
                finally:
                    time.sleep(span * 1.5)
                    net.heal(x)
        except (OSError, ValueError, AssertionError, KeyError) as e:
            r = repr(e)
        events.append((f, x, t, clock(), str(r)[:30]))


kinds = [
    (("move", "split", "hold", "drain"), 4),
    (("dark",), 40 if "thin" in faults else 25),
    (("jam",), 10),
    (("shipkill", "shippause"), 40),
    (("kill", "stop", "pause", "limp", "slowdisk", "cut", "oneway", "pair"), float(os.environ.get("REST", 7))),
]
for t in [
    spawn(inflict, [f for f in faults if f in g], gap, random.Random(seed * 7 + i)) for i, (g, gap) in enumerate(kinds)
]:
    t.join()
net.heal()
[os.waitpid(c, 0) for c in children[:-1]]
deaths = [(x, p.poll()) for x, p in net.p.items() if p.poll() is not None]
t = clock()
for line in net.lines.values():
    line.rate, line.delay = None, 0
try:
    net.level(t=60)
    net.settled(t=30)
    time.sleep(7)
    net.level(t=20)
    level = clock() - t
except TimeoutError:
    level = None
open(net.dir + "/level", "w")
os.waitpid(children[-1], 0)
log = [e for i in range(len(groups)) for e in pickle.load(open(f"{net.dir}/load{i}", "rb"))]
asks = {
    e["key"]: chains.command(e["kind"], e["key"], ("READ",)) if "kind" in e else e.get("read") or ("GET", e["key"])
    for e in log
    if e["op"] in ("chain", "final", "add", "reset", "look", "limit", "bump", "twrite", "append")
}
for t in TAGS:
    asks |= {
        t + "q": ("LRANGE", t + "q", 0, -1),
        t + "zq": ("ZRANGE", t + "zq", 0, -1),
        t + "stream": ("XRANGE", t + "stream", "-", "+"),
        t + "pending": ("XPENDING", t + "stream", "g", "-", "+", 10**6),
        t + "stock": ("STOCK.SHARES", t + "stock"),
    }
finals = {}
for x in set(net.cells) - {x for x, _ in deaths}:
    c, ks = net.c(x), list(asks)
    got = [r for i in range(0, len(ks), 200) for r in c.pipe([asks[k] for k in ks[i : i + 200]])]
    finals[x] = {k: net.ok(x, *asks[k]) if isinstance(r, Err) else r for k, r in zip(ks, got)}
    finals[x] |= {t + "pending": sorted(p[0] for p in finals[x][t + "pending"]) for t in TAGS}
unread = {
    t + "stream": [
        e[1][1]
        for e in (net.ok("d1", "XREADGROUP", "GROUP", "g", "last", "STREAMS", t + "stream", ">") or [[0, []]])[0][1]
    ]
    for t in TAGS
}
record = dict(
    log=[{k: str(v) if isinstance(v, Err) else v for k, v in e.items()} for e in log],
    finals=finals,
    unread=unread,
    events=sorted(events, key=lambda e: e[2]),
    deaths=deaths,
    level=level,
    began=T0,
    copies=copies,
    depots=depots,
    holds=HOLDS,
    faults=faults,
    logs={x: net.log(x) for x in net.cells},
)
if os.environ.get("RECORD"):
    pickle.dump(record, open(os.environ["RECORD"], "wb"))
net.close()
wrong = tally.judge(record)
verdict(not wrong, f"wrong answers: {wrong}")
