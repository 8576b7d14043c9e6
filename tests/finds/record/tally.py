"""Checks a record of tally_stress.py. usage: tally.py FILE [plant | show NAME]
What the manual allows is counted under a name that begins with `allowed`. With `plant` it puts wrong answers into the record, and each must be named."""

import bisect
import contextlib
import io
import pickle
import re
import sys
from collections import Counter, defaultdict

import chains

REFUSALS = (
    "NOREPLICA",
    "BEHIND",
    "NOTREADY",
    "OVERLOAD",
    "MISCONF",
    "OOM",
    "CROSSSLOT",
    "EXECABORT",
    "MOVED",
    "UNSENT",
)
AWAY, SLOW, MAP = (
    ("kill", "pause", "cut", "oneway", "pair"),
    ("limp", "slowdisk", "jam"),
    ("move", "split", "hold", "drain"),
)


def fate(r):
    return (
        "ok"
        if type(r).__name__ != "Err"
        else "maybe"
        if r.startswith(("UNCERTAIN", "CLOSED"))
        else "no"
        if r.startswith(REFUSALS)
        else "ok"
    )


def judge(rec, show=3, only=""):
    events, found, final, by, judged = (
        rec["events"],
        defaultdict(list),
        rec["finals"]["d1"],
        defaultdict(list),
        Counter(),
    )
    for e in sorted(rec["log"], key=lambda e: e["t0"]):
        by[e["op"]].append(e)

    def near(t0, t1, kinds=None, cell=None):
        return [
            (f, x, round(a, 1), round(b, 1), r[:8])
            for f, x, a, b, r in events
            if a <= t1 and t0 <= b and (not kinds or f in kinds) and cell in (None, x)
        ]

    def bad(name, *what):
        found[name].append(what)

    def keyed(*ops):
        out = defaultdict(list)
        for e in sorted((e for op in ops for e in by[op]), key=lambda e: e["t0"]):
            out[e["key"]].append(e)
        return out.items()

    def apart(t0, t1):
        return [x for x in near(t0, t1, ("cut", "oneway")) if x[3] - x[2] > 2] or (
            rec["copies"] < 3
            and [x for x in near(t0, t1, ("pause", "pair", "limp")) if x[3] - x[2] > 2 and x[0] == "pair"]
        )

    def away(t0, t1, *cells):
        return [
            x
            for x in near(t0, t1)
            if x[0] in AWAY + ("limp",) or x[0] in ("dark", "shipkill", "shippause") and x[1] in cells
        ]

    for x in rec["deaths"]:
        bad("P38 a cell ended", x)
    for x, text in rec["logs"].items():
        for l in re.findall(".*(?:panicked|ERROR|lost writes).*", text):
            bad("P38 log", x, l)
    if rec["level"] is None:
        bad("P3 not level in 60 s")
    for x, f in rec["finals"].items():
        for k in f:
            judged["P3 values"] += 1
            f[k] != final[k] and bad("P3 replicas differ", x, k, f[k], final[k])
    for e in by["sent"]:
        if (
            e["t1"] - e["t0"] > (3.5 if e["name"] == "FT.SEARCH" else 2.9) * e["count"] + 0.3
            and not e["name"].startswith(("B", "KEYS", "MESH"))
            and not near(e["t0"], e["t1"], ("pause", "limp", "shippause", "kill", "shipkill", "stop"), e["cell"])
        ):
            bad("P18 a late reply", e, near(e["t0"], e["t1"]))
        for r in e["errors"][:1]:
            if r.startswith("OVERLOAD"):
                bad("P19 OVERLOAD with no flood", e, near(e["t0"] - 2, e["t1"]))
            elif (
                not r.startswith(("MOVED", "SHORT", "EXECABORT"))
                and not [
                    x
                    for x in near(e["t0"] - 6, e["t1"])
                    if x[0] not in MAP and (x[0] not in ("stop", "dark", "shipkill", "shippause") or x[1] == e["cell"])
                ]
                and not (e["cluster"] and r == "CLOSED")
                and not {"thin", "jam"} & set(rec["faults"])
            ):
                bad("P22 a failure with only moves or clean stops near", e, near(e["t0"] - 6, e["t1"]))
    for c in by["chain"]:
        kind, states, steps = c["kind"], {None}, [e for e in c["steps"] if set(e["fates"]) != {"no"}]

        def report(name, upto, *more):
            seen, excuse = steps[: upto + 1], ""
            faults = near(seen[0]["t0"] - 1, seen[-1]["t1"] + 1)
            turns = [
                (a, b)
                for a, b in zip(seen, seen[1:])
                if a["conn"] != b["conn"] or a["form"] == "once" or b["form"] == "once"
            ]
            if c["cluster"]:
                if any(a["cell"] != b["cell"] for a, b in turns) and apart(seen[0]["t0"] - 1, seen[-1]["t1"]):
                    excuse = "allowed beside a cut-off leader: "
                elif any("maybe" in a["fates"] and a["cell"] != b["cell"] for a, b in turns):
                    excuse = "cluster ports, after a lost answer: "
            elif any(
                a["conn"] != b["conn"]
                and [
                    x
                    for x in near(a["t0"] - 1, b["t1"], AWAY + ("dark", "shippause", "limp"))
                    if x[1] != a["cell"] or x[0] != "kill"
                ]
                for a, b in turns
            ):
                excuse = "allowed for another connection while a home is away: "
            bad(excuse + name, c["key"], *more, [tuple(e.values()) for e in seen], faults)

        for i, e in enumerate(steps):
            is_wrong = False
            for part in (
                [[x] for x in zip(e["ops"], e["replies"], e["fates"])]
                if e["form"] == "pipe"
                else [list(zip(e["ops"], e["replies"], e["fates"]))]
            ):
                after, f = [], part[0][2]
                for s in states:
                    replies = []
                    for op, _, _ in part:
                        s, r = chains.run(kind, s, op)
                        replies.append(r)
                    after.append((s, replies))
                if f == "maybe":
                    states |= {s for s, _ in after}
                elif f == "ok":
                    judged["P6 replies"] += len(part)
                    is_wrong |= all(r != [x[1] for x in part] for _, r in after)
                    states = {s for s, _ in after}
            if is_wrong:
                report("P6 a wrong reply", i)
                break
        else:
            is_doubted = any("maybe" in a["fates"] and "ok" in b["fates"] for a, b in zip(steps, steps[1:]))
            judged["P130 writes after a doubt" if is_doubted else "P1 ends"] += 1
            if (end := chains.parse(kind, final[c["key"]])) not in states:
                steps and report(
                    ("P130" if is_doubted else "P1") + " a wrong end", len(steps), "end", end, "expected", states
                )
                steps or bad("P10 a refused write shows", c, end)
    for k, es in keyed("add", "reset", "look"):
        digits = lambda v: [int(float(v or 0) if "sumz" in k else v or 0) >> 2 * d & 3 for d in range(26)]
        adds = {e["digit"]: e for e in es if e["op"] == "add"}
        resets = [e for e in es if e["op"] == "reset"]
        end = digits(final[k])
        for e in [e for e in es if e["op"] != "add" and e.get("fate", "ok") == "ok"] + [
            dict(value=final[k], t0=1e9, t1=1e9)
        ]:
            for d, n in enumerate(digits(e["value"])):
                if n > 1 or n and (d not in adds or adds[d]["fate"] == "no"):
                    bad(
                        "P5 an increment counts twice, or a refused one counts",
                        k,
                        d,
                        n,
                        e,
                        adds.get(d),
                        near(e["t0"] - 5, e["t1"]),
                    )
        for d, e in adds.items():
            takers = [r for r in resets if r["fate"] == "ok" and digits(r["value"])[d]]
            judged["P5 increments"] += 1
            judged["P4 increments reset"] += bool(takers)
            if end[d] and takers:
                bad(
                    "P4 an increment outlives the reset that read it",
                    e,
                    takers,
                    near(e["t0"] - 5, takers[-1]["t1"] + 5),
                )
            if (
                e["fate"] == "ok"
                and not end[d]
                and not takers
                and not any(r["fate"] == "maybe" and r["t1"] + 5 > e["t0"] for r in resets)
            ):
                bad(
                    "P1 an increment is lost",
                    e,
                    [r for r in resets if r["t1"] > e["t0"]][:3],
                    near(e["t0"] - 5, e["t1"] + 10),
                )
    for k, es in keyed("push", "pop"):
        given, left, lost = defaultdict(list), Counter(final[k]), []
        for e in es:
            e["op"] == "pop" and e["value"] and given[e["value"]].append(e)
        for e in (e for e in es if e["op"] == "push"):
            gs = given[e["value"]]
            n = len(gs) + left[e["value"]]
            judged["P79 elements"] += 1
            if n and e["fate"] == "no":
                bad("P10 a refused push shows", e, gs)
            elif n > 1:
                bad(
                    ("allowed beside a cut-off depot: " if gs and apart(gs[0]["t0"] - 2, gs[-1]["t1"]) else "")
                    + "P79 an element is given twice",
                    e,
                    gs,
                    "left",
                    left[e["value"]],
                    gs and near(gs[0]["t0"] - 5, gs[-1]["t1"]),
                )
            elif not n and e["fate"] == "ok":
                lost.append(e)
        doubts = [e for e in es if e["op"] == "pop" and e["fate"] == "maybe"]
        judged["P153 lost answers"] += len(doubts)
        excuses = [
            e
            for e in doubts
            if e["once"]
            or e["error"] == "CLOSED"
            and (e["cluster"] or near(e["t0"], e["t1"], ("kill", "shipkill"), e["cell"]))
            or e["error"].startswith("UNCERTAIN")
            and apart(e["t0"] - 2, e["t1"])
        ]
        for e in lost[::-1]:
            x = next((x for x in excuses[::-1] if x["t1"] + 3 > e["t0"]), None)
            x and excuses.remove(x)
            bad(
                ("allowed with a reply that nobody read: " if x else "") + "P153 an element is lost",
                e,
                [d for d in doubts if e["t0"] - 1 < d["t1"] < e["t1"] + 20][:4],
                near(e["t0"] - 3, e["t1"] + 10),
            )
    for k, es in keyed("xadd", "given", "ack"):
        ids = {fields[1]: id for id, fields in final[k]}
        given = Counter(e["value"] for e in es if e["op"] == "given") + Counter(rec["unread"][k])
        pending = set(final[k[:3] + "pending"])
        for e in es:
            if e["op"] == "ack" and e["fate"] == "ok" and e["id"] in pending:
                bad("P70 an acknowledged entry is pending", e, near(e["t0"] - 5, e["t1"] + 5))
            if e["op"] != "xadd":
                continue
            n = e["value"]
            judged["P70 entries"] += 1
            gs = [g for g in es if g["op"] == "given" and g["value"] == n] if given[n] > 1 else []
            if (n in ids) != (e["fate"] == "ok") and e["fate"] != "maybe":
                bad("P1 an entry is lost, or a refused one shows", e)
            elif gs:
                bad(
                    ("allowed beside a cut-off depot: " if apart(gs[0]["t0"] - 2, gs[-1]["t1"]) else "")
                    + "P70 an entry is given twice",
                    gs,
                    near(gs[0]["t0"] - 5, gs[-1]["t1"]),
                )
            elif n in ids and not given[n] and ids[n] not in pending:
                bad("P70 an entry is never given", e)
    for k, es in keyed("take"):
        fates, shares = Counter(e["fate"] for e in es), [int(x) for x in re.findall(r"(?<![\w])-?\d+", str(final[k]))]
        judged["P29 takes"] += fates["ok"]
        if (
            not 3000 - 5 * (fates["ok"] + fates["maybe"]) <= sum(shares) <= 3000 - 5 * fates["ok"]
            or min(shares, default=0) < 0
        ):
            bad("P30 stock does not add up", k, final[k], fates)
    for cell in rec["holds"]:
        ticked, written = {}, {}
        for e in sorted((e for op in ("twrite", "ticks") for e in by[op] if e["cell"] == cell), key=lambda e: e["t0"]):
            if e["op"] == "twrite":
                ticked.pop(e["key"], None)
                written[e["key"]] = e
                continue
            back = [k for k in e["zeros"] if k in ticked and written[k]["fate"] == "ok"]
            judged["P150 ticks"] += len(e["ones"])
            if back:
                bad(
                    "P150 a tick goes back",
                    cell,
                    len(back),
                    written[back[0]],
                    "1 at",
                    ticked[back[0]],
                    "0 at",
                    e["t0"],
                    near(e["t0"] - 10, e["t1"]),
                )
                [ticked.pop(k) for k in back]
            late = [
                k
                for k in e["zeros"]
                if e["t0"] - written[k]["t1"] > 12
                and not near(e["t0"] - 20, e["t1"], AWAY + SLOW + ("dark", "shipkill", "shippause"))
            ]
            if late and "thin" not in rec["faults"]:
                bad("P150 a tick is late", written[late[0]], e["t0"], near(e["t0"] - 20, e["t1"]))
            ticked |= dict.fromkeys(e["ones"], e["t0"])
    pushes = {e["value"]: e for e in by["push"]}
    for e in by["job"]:
        w = pushes[e["value"]]
        judged["P167 jobs"] += 1
        if not e["found"] and w["job"] == "OK":
            bad(
                (
                    "allowed while its writer is away: "
                    if away(w["t0"], e["t1"], w["cell"], e["cell"]) and e["key"].endswith("zq")
                    else ""
                )
                + "P167 an id comes before its job",
                e,
                w,
                near(w["t0"] - 1, e["t1"]),
            )
    published = {(e["channel"], e["n"]): e for e in by["publish"]}
    for e in by["news"]:
        w = published[e["channel"], e["n"]]
        judged["P166 reads"] += 1
        if not e["found"] and w["write"] == "ok":
            bad(
                ("allowed while its writer is away: " if away(w["t0"] - 2, e["t1"], w["cell"], e["cell"]) else "")
                + "P166 a message overtakes a write",
                e,
                w,
                near(w["t0"] - 3, e["t1"]),
            )
    for e in by["listing"]:
        judged["P25 and P72 listings"] += 1
        if any(e["got"].get(k) != (n and True if e["how"] == "KEYS" else n) for k, n in e["own"].items()):
            bad("P25 a listing or query lacks its session's write", e, near(e["t0"] - 5, e["t1"]))
    for e in by["mirror"]:
        judged[e["how"] + " mirrors"] += 1
        wrong = {
            k: (e["shown"].get(k), v) for k, v in final.items() if k.startswith(e["prefix"]) and e["shown"].get(k) != v
        }
        if wrong:
            bad(e["how"] + " a mirror ends wrong", e["cell"], wrong, events[-6:])
    for e in by["whole"]:
        judged["P12 reads"] += 1
        len(set(e["values"])) > 1 and bad("P12 half a transaction", e, near(e["t0"] - 5, e["t1"]))
    for e in by["append"]:
        n = ("," + (final[e["key"]] or "")).count("," + e["value"])
        judged["P154 appends"] += 1
        if n not in dict(ok=[1], no=[0], maybe=[0, 1])[e["fate"]]:
            bad(
                ("allowed beside a cut-off depot: " if not n and apart(e["t0"] - 6, e["t1"] + 6) else "")
                + "P154 an APPEND is lost or doubled",
                e,
                n,
                [x for x in by["append"] if x["key"] == e["key"] and x["fate"] == "maybe"],
                near(e["t0"] - 6, e["t1"] + 6),
            )
    for e in (
        by["ticked"]
        + by["waited"]
        + [e for e in by["decided"] if not near(e["t0"] - 8, e["t1"], AWAY + ("stop", "limp"))]
    ):
        values = e["homes"].values()
        unknown = [v for v in values if v and not v.isdigit()]
        has = sum(v == (None if e["value"] == "gone" else str(e["value"])) for v in values)
        judged["P149, P63 and P162 copies"] += 1
        if (
            values
            and e["value"] != "?"
            and has + len(unknown) < e.get("count", 1)
            and not near(e["t0"] - 8, e["t1"] + 2, ("move", "drain"))
        ):
            bad(
                "P149 a tick is early"
                if e["op"] == "ticked"
                else "P63 WAIT counts too many"
                if e["op"] == "waited"
                else "P162 a decision is on one disk",
                e,
                near(e["t0"] - 5, e["t1"] + 2),
            )
    for e in by["walk"]:
        judged["P151 walks"] += 1
        wrong = {k: v for k, v in e["keys"].items() if v == (1, 1, True) or v == (0, 0, False) and e["whole"]}
        if wrong and not near(e["t0"] - 5, e["t1"], ("shipkill",), e["cell"]):
            bad("P151 a walk is wrong", e["cell"], e["t0"], wrong, near(e["t0"] - 5, e["t1"]))
    ups, downs = defaultdict(list), {}
    for e in by["links"]:
        for pair in [(e["cell"], "d")] if e["cell"] in rec["holds"] else [(e["cell"], s) for s in rec["holds"]]:
            if not any(x.startswith(pair[1]) for x in e["up"]):
                downs[pair] = e["t0"]
            elif pair in downs:
                ups[pair].append((downs.pop(pair), e["t1"], e["up"]))
    for k, es in keyed("bump", "read"):
        bumps, writer, last = (
            sorted((e for e in es if e.get("value") and e["op"] == "bump"), key=lambda e: e["value"]),
            k[8:10],
            {},
        )
        values = [e["value"] for e in bumps]
        if (
            len(set(values)) < len(values)
            and not any(e.get("fate") == "maybe" for e in es)
            and not near(0, 1e9, AWAY + ("limp", "dark"))
        ):
            bad("P159 two equal replies to INCR", k)
        if not len(bumps) <= int(final.get(k) or 0) <= len(bumps) + sum(e.get("fate") == "maybe" for e in es):
            bad("P5 a counter is off", k, final[k], len(bumps))
        for e in (e for e in es if e["op"] == "read"):
            if e["value"] < last.get(e["conn"], e)["value"]:
                bad("P7 a session reads back", last[e["conn"]], e, near(e["t0"] - 5, e["t1"]))
            last[e["conn"]] = e
            judged["P17 reads" if e["mode"] == "STRICT" else "P16 reads"] += 1
            w = min(bumps[bisect.bisect_right(values, e["value"]) :], key=lambda w: w["t1"], default=None)
            if not w or w["t1"] > e["t0"]:
                continue
            cuts = [
                x
                for x in near(w["t0"] - 1, e["t1"])
                if x[0] in AWAY or x[0] in ("dark", "shipkill", "shippause") and x[1] in (writer, e["cell"])
            ]
            links = 1 + (writer[0] == "s") + (e["cell"][0] == "s")
            if e["t0"] - max([w["t1"]] + [x[3] + 3 for x in cuts]) > (5 * links if e["mode"] == "STRICT" else 60):
                bad(("P17" if e["mode"] == "STRICT" else "P16") + " an old value", e, w, near(w["t0"] - 1, e["t1"]))
            elif e["mode"] == "STRICT" and (
                writer[0] == "d"
                and k[:3] in rec["holds"].get(e["cell"], [])
                or e["cell"][0] == "d"
                and k[:3] in rec["holds"].get(writer, [])
                and rec["copies"] == rec["depots"]
            ):
                for down, up, cells in ups[e["cell"], writer if writer[0] == "s" else "d"]:
                    if (
                        w["t1"] + 2 * (writer[0] == "d") < down
                        and up < e["t0"]
                        and not [x for x in cuts if x[0] in AWAY or x[2] > down]
                        and not near(w["t0"], e["t1"], SLOW)
                    ):
                        bad("P17 an old value after a return", e, w, (down, up, cells), near(w["t0"] - 1, e["t1"]))
                        break
    for e in by["final"]:
        steps = e["steps"]
        end = chains.parse(e["kind"], final[e["key"]])
        if any(s[2] == "maybe" for s in steps) or steps[3][2] != "ok" or len({s[3] for s in steps[3:]}) > 1:
            continue
        judged["P152 finals"] += 1
        is_ended = len(steps) == 5 and steps[4][2] == "ok"
        value = end if not isinstance(end, tuple) else end[0][1]
        if (
            (end is None) == is_ended
            or is_ended
            and e["kind"] != "set"
            and int(value) < 256
            and not any(s[1][0] in ("SET", "HSET", "ZADD") for s in steps[:3])
        ):
            bad("P152 a wrong end after FINAL", e, end, near(steps[0][4] - 3, e["t1"] + 5))
    for k, es in keyed("shared"):
        done, best, seen = sorted(es, key=lambda e: e["t1"]), dict(value=0), {}
        for e in es:
            while done[0]["t1"] < e["t0"]:
                best = max(best, done.pop(0), key=lambda e: e["value"])
            judged["P24 replies"] += 1
            if e["value"] < best["value"] + (e["how"] == "INCR"):
                bad(
                    ("allowed beside a cut-off leader: " if apart(best["t0"] - 6, e["t1"]) else "")
                    + "P24 a cluster client goes back",
                    best,
                    e,
                    near(best["t0"] - 5, e["t1"]),
                )
    for k, es in keyed("limit"):
        t0, t1 = es[0]["t0"], max(e["t1"] for e in es)
        if any(e["fate"] == "maybe" or e["value"] == 1 and e["expire"] != 1 for e in es) or near(
            t0 - 6, t1 + 1, AWAY + SLOW
        ):
            continue
        judged["P158 windows"] += 1
        final[k] is not None and bad("P158 a counter has no deadline", k, final[k], es, near(t0 - 4, t1 + 1))
    sent = {(e["channel"], e["n"]): e for e in by["publish"]}
    for h in by["heard"]:
        last = {}
        for x, n, t in h["got"]:
            judged["P165 messages"] += 1
            before, t0 = last.get(x, (n - 1, t))
            last[x] = (n, t)
            missed = [sent[x, i] for i in range(before + 1, n) if sent[x, i]["fate"] == "ok"]
            if n <= before and sent[x, n]["fate"] == "ok" and sent[x, n]["conn"] == sent[x, before]["conn"]:
                bad("P165 a message comes twice or late", h["cell"], sent[x, n], "after", before, t, near(t0 - 5, t))
            elif n <= before:
                last[x] = (before, t)
            elif missed:
                is_dark = any(
                    x2[3] - x2[2] > 7
                    for c in (x, h["cell"])
                    if c[0] == "s"
                    for x2 in near(t0 - 5, t, ("dark", "shippause", "shipkill"), c)
                )
                bad(
                    (
                        "allowed beside a dark ship: "
                        if is_dark
                        else "allowed before a closing, with a new publisher: "
                        if h["t1"] - t < 13
                        and h["t1"] < by["sent"][-1]["t0"] - 10
                        and missed[-1]["conn"] != sent[x, n]["conn"]
                        else ""
                    )
                    + "P165 a subscriber misses messages",
                    h["cell"],
                    len(missed),
                    missed[0],
                    "next at",
                    t,
                    "open until",
                    h["t1"],
                    near(t0 - 5, t),
                )
    print(
        sum(e["count"] for e in by["sent"]),
        "requests;",
        dict(Counter(e[0] for e in events if not e[4].startswith(("ERR", "Conn", "Time")))),
        "level after",
        rec["level"] and round(rec["level"], 1),
    )
    print("judged:", dict(judged))
    for text, n in Counter(re.sub(r"\d+", "N", r)[:90] for e in by["sent"] for r in e["errors"][:1]).most_common():
        only or print(f"  {n:6} {text}")
    for name, xs in sorted(found.items()):
        print(f"== {len(xs)} x {name}")
        for x in xs[: 12 * (only in name) if only else 0 if name.startswith("allowed") else show]:
            print("     ", re.sub(r"(\.\d\d)\d+", r"\1", str(x).replace("'", ""))[:1500])
    return {n: len(x) for n, x in found.items() if not n.startswith("allowed")}


def plant(raw):
    def pick(rec, op, test=lambda e: True):
        return next(e for e in rec["log"] if e["op"] == op and e.get("fate", "ok") == "ok" and test(e))

    def end(rec, key, f):
        v = f(rec["finals"]["d1"][key])
        [x.update({key: v}) for x in rec["finals"].values()]

    def chain(rec):
        return pick(
            rec,
            "chain",
            lambda c: (
                c["kind"] == "text"
                and not c["cluster"]
                and len(c["steps"]) > 2
                and len({e["conn"] for e in c["steps"]}) == 1
                and all(set(e["fates"]) == {"ok"} and e["form"] == "pipe" for e in c["steps"])
            ),
        )

    def overtake(rec):
        c = chain(rec)
        e = c["steps"][-1]
        c["steps"] += [
            e | dict(ops=[("SET", v)], fates=[f], replies=["OK"])
            for v, f in (("doubted", "maybe"), ("confirmed", "ok"))
        ]
        end(rec, c["key"], lambda v: "doubted")

    def add(rec, n):
        e = pick(
            rec,
            "add",
            lambda e: (
                "sums" in e["key"]
                and int(rec["finals"]["d1"][e["key"]] or 0) >> 2 * e["digit"] & 1
                and not any(r["op"] == "reset" and r["key"] == e["key"] and r["fate"] == "maybe" for r in rec["log"])
            ),
        )
        end(rec, e["key"], lambda v: str(int(v) + n * 4 ** e["digit"]))
        return e

    def outlive(rec):
        e = add(rec, 0)
        rec["log"].append(e | dict(op="reset", value=str(4 ** e["digit"])))

    def again(rec, op, test=lambda e: True, **k):
        rec["log"].append(pick(rec, op, test) | dict(t0=9000, t1=9000) | k)

    def old(rec, mode):
        again(rec, "read", lambda e: e["value"] > 1 and e["mode"] == mode, value=0, conn="new")

    def untick(rec):
        e = [e for e in rec["log"] if e["op"] == "ticks" and e["ones"]][-1]
        rec["log"].append(e | dict(t0=e["t0"] + 1e-6, zeros=e["ones"], ones=set()))

    def heard(rec):
        return max((e for e in rec["log"] if e["op"] == "heard"), key=lambda e: len(e["got"]))["got"]

    plants = {
        "P6 a wrong reply": lambda r: chain(r)["steps"][0]["replies"].__setitem__(0, "x"),
        "P1 a wrong end": lambda r: end(r, chain(r)["key"], lambda v: "x"),
        "P130 a wrong end": overtake,
        "P3 replicas": lambda r: r["finals"]["s1"].update({"{a}q": ["x"]}),
        "P5 an increment counts twice": lambda r: add(r, 1),
        "P1 an increment is lost": lambda r: add(r, -1),
        "P4 an increment outlives": outlive,
        "P79": lambda r: again(
            r,
            "pop",
            lambda e: e["value"] and e["t0"] > max([0] + [x[3] for x in r["events"] if x[0] in ("cut", "oneway")]),
        ),
        "P153": lambda r: again(r, "push", value="never"),
        "P10 a refused push": lambda r: pick(r, "push").update(fate="no"),
        "P70 an entry is given twice": lambda r: again(
            r, "given", lambda e: e["t0"] > max([0] + [x[3] for x in r["events"] if x[0] in ("cut", "oneway")])
        ),
        "P70 an acknowledged": lambda r: (
            e := pick(r, "ack"),
            end(r, e["key"][:3] + "pending", lambda v: v + [e["id"]]),
        ),
        "P30": lambda r: end(r, "{a}stock", lambda v: v + ["x", 4000]),
        "P150 a tick goes back": untick,
        "P149": lambda r: again(r, "ticked", lambda e: e["homes"], value=-1, homes={"d1": "1"}),
        "P63": lambda r: again(r, "waited", homes={"d1": None}),
        "P151": lambda r: again(r, "walk", whole=True, keys={"k": (0, 0, False)}),
        "P17 an old": lambda r: old(r, "STRICT"),
        "P16": lambda r: old(r, "MERGED"),
        "P7": lambda r: again(r, "read", lambda e: e["value"] > 1, value=0),
        "P24": lambda r: again(r, "shared", value=0),
        "P152": lambda r: end(
            r,
            pick(r, "final", lambda e: e["kind"] == "count" and [s[2] for s in e["steps"]] == ["ok"] * 4)["key"],
            lambda v: "1",
        ),
        "P158": lambda r: (
            again(r, "limit", key="k", value=1, expire=1),
            [x.update(k="1") for x in r["finals"].values()],
        ),
        "P167": lambda r: again(r, "job", lambda e: e["key"][3:] == "q", found=None),
        "P166": lambda r: pick(
            r, "news", lambda e: e["t1"] < min([9] + [x[2] for x in r["events"] if x[0] not in MAP])
        ).update(found=None),
        "P25": lambda r: again(r, "listing", lambda e: any(e["own"].values()), got={}),
        "P32": lambda r: again(r, "mirror", lambda e: e["how"] == "P32", shown={}),
        "P33": lambda r: again(r, "mirror", lambda e: e["how"] == "P33", shown={}),
        "P12": lambda r: again(r, "whole", values=["1", "2"]),
        "P154": lambda r: again(r, "append", value="never,"),
        "P162": lambda r: again(r, "decided", homes={"d1": None}),
        "P165 a subscriber misses": lambda r: heard(r).pop(30),
        "P165 a message comes": lambda r: heard(r).insert(31, heard(r)[30]),
        "P18": lambda r: again(r, "sent", t1=9099, name="GET"),
        "P22": lambda r: (r.update(faults=[]), again(r, "sent", errors=["BEHIND"], name="GET")),
    }

    def run(rec):
        with contextlib.redirect_stdout(io.StringIO()):
            return judge(rec)

    before, missed = run(pickle.loads(raw)), []
    for name, f in plants.items():
        f(rec := pickle.loads(raw))
        if not any(n.startswith(name) and k > before.get(n, 0) for n, k in run(rec).items()):
            missed.append(name)
    print(
        f"BUG: the judge missed {missed}"
        if missed
        else f"OK: the judge named all {len(plants)} planted wrong answers. Before them it found {before}"
    )
    sys.exit(bool(missed))


if __name__ == "__main__":
    raw = open(sys.argv[1], "rb").read()
    "plant" in sys.argv and plant(raw)
    wrong = judge(pickle.loads(raw), only=sys.argv[3] if "show" in sys.argv else "")
    print(f"BUG: wrong answers: {wrong}" if wrong else "OK: no wrong answer")
    sys.exit(bool(wrong))
