"""A convoy of three trucks in a chain goes dark and changes very many keys, while two more ships follow the same tag at the core. Trucks restart, lose each other and walk
their unsent keys as they go. Each walk must list just what the convoy has changed, and after the return every replica must have the same keys and nothing unsent.
Options: seed=N seconds=N keys=N burst=N name=N; `control` has no restarts or cuts inside the convoy."""

import collections
import random

from rig import *

O = dict(seed=1, seconds=200, keys=30000, burst=3000, name=10, horizon="2s", memory="128MiB", ships=5, size=40)
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
R, T0, bugs, count = random.Random(O["seed"]), now(), [], collections.Counter()
TRUCKS = ["s1", "s2", "s3"]
net = Net(
    2,
    [["{a}"]] * O["ships"],
    copies=2,
    neighbors=[("s1", "s2"), ("s2", "s3")],
    head=f'horizon="{O["horizon"]}"',
    flags=lambda n: ("--memory", O["memory"]),
)


def say(*a):
    print(f"{now() - T0:6.1f}", *a, flush=True)


def bug(*a):
    bugs.append(a)
    say("WRONG", *a)


WRITERS = TRUCKS + ["d1"]
own = {n: [f"{{a}}{'x' * O['name']}{n}:{i}" for i in range(O["keys"] // 4)] for n in WRITERS}
sets = {n: [f"{{a}}set:{n}:{i}" for i in range(4)] for n in WRITERS}
model = {}


def conn(n):
    net.ok(n, "GET", "{a}x")
    c = net.c(n)
    c("MESH", "READS", "LOCAL")
    return c


def burst(n, size):
    cmds, changed, kind = [], set(), R.random()
    for k in R.sample(own[n], size):
        if R.random() < kind:
            model[k] = R.randbytes(O["size"] // 2).hex()
            cmds.append(("SET", k, model[k]))
            changed.add(k)
        elif k in model or R.random() < 0.1:
            final = R.random() < 0.2
            cmds.append(("MESH", "FINAL") * final + ("DEL", k))
            (model.pop(k, None) or final) and changed.add(k)
    for k in R.sample(sets[n], R.randint(0, 2)):
        ms = [f"m{i}" for i in R.sample(range(9000), R.choice([1, 50, 6000]))]
        old = model.get(k, set())
        if R.random() < 0.5:
            cmds.append(("SADD", k, *ms))
            model[k] = old | set(ms)
            changed.add(k)
        elif R.random() < 0.3:
            cmds.append(("DEL", k))
            model.pop(k, None) and changed.add(k)
        else:
            cmds.append(("SREM", k, *ms))
            model[k] = old - set(ms)
            model[k] != old and changed.add(k)
            model[k] or model.pop(k)
    c = conn(n)
    errors = [x for i in range(0, len(cmds), 500) for x in c.pipe(cmds[i : i + 500]) if isinstance(x, Err)]
    assert not errors, errors[0]
    count["writes"] += len(cmds)
    return changed


def walk(n):
    c, keys, page, complete, size = conn(n), set(), {}, True, R.choice([100, 1000, 100000])
    while page.get("cursor") != "0":
        page = json.loads(c("MESH", "UNSENT", page.get("cursor", 0), "COUNT", size))
        keys |= set(page["keys"])
        complete &= page["complete"]
    return keys, complete


def judge(n, due, may):
    keys, complete = walk(n)
    c = conn(n)
    sample = R.sample(list(due), min(len(due), 2000)) + [k for ks in sets.values() for k in ks if k in due]
    count["walks", complete] += 1
    if early := [k for k, x in zip(sample, c("MESH", "SENT", *sample) if sample else []) if x != 0]:
        bug("tick early", n, len(early), early[:3])
    if complete and due - keys:
        bug("not listed", n, len(due - keys), list(due - keys)[:3], c("MESH", "SENT", *list(due - keys)[:3]))
    if complete and keys - may:
        bug("listed though sent", n, len(keys - may), list(keys - may)[:3])


def state(n):
    c = conn(n)
    ks = [k for x in own.values() for k in x]
    got = {
        k: v
        for i in range(0, len(ks), 2000)
        for k, v in zip(ks[i : i + 2000], c("MGET", *ks[i : i + 2000]))
        if v is not None
    }
    return got | {k: set(v) for x in sets.values() for k in x if (v := c("SMEMBERS", k))}


for n in WRITERS:
    burst(n, len(own[n]))
net.level()
while now() - T0 < O["seconds"] and not bugs:
    until(lambda: all(walk(n) == (set(), True) for n in TRUCKS), 40, "sent")
    net.cut(TRUCKS, net.depots)
    changed = {n: set() for n in TRUCKS}
    time.sleep(0.3)
    for step in range(R.randint(3, 8)):
        n = R.choice(TRUCKS)
        changed[n] |= burst(n, R.choice([5, 300, O["burst"]]))
        R.random() < 0.5 and burst("d1", R.choice([300, O["burst"]]))
        x = R.random()
        if not CONTROL and x < 0.25:
            m = R.choice(TRUCKS)
            R.choice([net.kill, net.stop])(m)
            net.start(m)
        elif not CONTROL and x < 0.5:
            net.cut(R.choice(TRUCKS), TRUCKS)
        elif x < 0.7:
            net.heal("s2", ["s1", "s3"])
            time.sleep(2)
        for m in R.sample(TRUCKS, 2):
            judge(m, changed[m], set().union(*changed.values()))
    net.heal("s2", ["s1", "s3"])
    everything = set().union(*changed.values())
    mine = lambda s: {k: v for k, v in s.items() if ":d1" not in k and "d1:" not in k}
    until(lambda: all(mine(state(n)) == mine(model) for n in TRUCKS), 90, "the convoy agrees")
    time.sleep(4)
    for n in TRUCKS:
        judge(n, everything, everything)
    net.heal(R.choice(TRUCKS), net.depots)
    time.sleep(R.choice([0, 3]))
    net.heal()
    net.level(t=120)
    for n in net.cells:
        if (got := state(n)) != model:
            bug(
                "differs",
                n,
                [
                    (k, str(got.get(k))[:30], str(model.get(k))[:30])
                    for k in set(got) | set(model)
                    if got.get(k) != model.get(k)
                ][:3],
            )
    say(dict(count), {k: sum(net.status(n)[k] for n in net.cells) for k in ("sync_repairs", "journal_faults")})
verdict(
    not bugs,
    f"{len(bugs)} wrong after {count['writes']} writes and {count['walks', True] + count['walks', False]} walks",
)
