"""All cells add to streams and read, claim and acknowledge in one group, ships also in the dark and across restarts.
Each entry must be given, never again as new on the side that had it, and end pending just if nobody acknowledged it (P70, P88, P90)."""

from base import *

T = "{a}"
net = cluster([[T], [T]], neighbors=[("s1", "s2")] * (seed % 2))
KEYS = [T + "x1", T + "x2"]
[net.ok("d1", "XGROUP", "CREATE", k, "g", "$", "MKSTREAM") for k in KEYS]
net.level()
time.sleep(2)
T0[0] = now()
added, given, acked, maybe_acked, deleted, doubts, wrong = (
    {},
    collections.defaultdict(list),
    {},
    set(),
    set(),
    [],
    collections.defaultdict(list),
)


def load(s):
    k, x, held = s.r.choice(KEYS), s.r.random(), s.__dict__.setdefault("held", [])
    if x < 0.4:
        r = s.send(("XADD", k, "*", "f", "v" * s.r.choice([5, 300])))[0]
        if not isinstance(r, Err):
            added[k, r] = (s.at, round(s.t1, 2))
    elif x < 0.65:
        r = s.send(
            (
                "XREADGROUP",
                "GROUP",
                "g",
                s.name,
                "COUNT",
                s.r.choice([1, 5]),
                *["BLOCK", 20] * (x < 0.45),
                "STREAMS",
                k,
                ">",
            )
        )[0]
        unsure(r) and doubts.append(s.t1)
        for id, _ in r[0][1] if isinstance(r, list) else []:
            given[k, id].append((s.cell if s.cell in net.ships else "core", round(s.t0, 3), round(s.t1, 3), s.at))
            held.append((k, id))
    elif x < 0.7:
        r = s.send(("XAUTOCLAIM", k, "g", s.name, 1000, 0, "COUNT", 3, "JUSTID"))[0]
        held += [(k, id) for id in r[1]] if isinstance(r, list) else []
    elif held:
        some = [held.pop(s.r.randrange(len(held))) for _ in range(min(3, len(held)))]
        some = [e for e in some if s.r.random() < 0.9]
        rs = s.send(*[("XACK", k, "g", id) for k, id in some]) if some else []
        maybe_acked.update(some)
        for e, r in zip(some, rs):
            if r == 1:
                acked[e] = (s.at, round(s.t1, 2))
            if r == 1 and s.r.random() < 0.5:
                deleted.add(e)
                s.send(("XDEL", *e))


[
    t.join()
    for t in [spawn(Client(net, x, f"c{i}").run, load, 0.03) for i, x in enumerate(net.cells + net.ships + [None])]
    + trouble(net, [T])
]
dead = calm(net)
time.sleep(2)
for k in KEYS:
    ends = [
        (
            [p[0] for p in net.ok(x, "XPENDING", k, "g", "-", "+", 10**6)],
            net.ok(x, "XINFO", "GROUPS", k),
            net.ok(x, "XLEN", k),
        )
        for x in net.cells
    ]
    pending = set(ends[0][0])
    any(e != ends[0] for e in ends) and wrong["differ"].append([e[1:] for e in ends])
    rest = {e[0] for e in (net.ok("d1", "XREADGROUP", "GROUP", "g", "end", "STREAMS", k, ">") or [[0, []]])[0][1]}
    len(rest) != ends[0][1][0][-1] and wrong["lag"].append((len(rest), ends[0][1]))
    for e in [e for e in added if e[0] == k]:
        g, note = given[e], (e, added[e], given[e], acked.get(e), e in deleted)
        sides = [x[0] for x in g]
        if g and e[1] in rest or len(set(sides)) < len(sides):
            wrong["again"].append((note, near(g[-1][2])))
        if not g and e[1] not in rest | pending and e not in maybe_acked:
            wrong["never"].append(note)
        if e in acked and e[1] in pending:
            wrong["acknowledged, and pending"].append(note)
        if g and e not in maybe_acked and e[1] not in pending:
            wrong["not pending"].append(note)
for why, all in wrong.items():
    print(why, len(all), *all[:3], sep="\n  ")
verdict(
    not wrong and not dead,
    f"{len(added)} entries, {sum(map(len, given.values()))} deliveries, {len(acked)} acknowledged",
)
