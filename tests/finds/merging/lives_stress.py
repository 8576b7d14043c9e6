"""In a store that is large enough for a calendar of deadlines, keys of all types get short lives. A ship that goes dark lengthens those that it has, and a neighbour of it too.
After the return those must be whole and all others gone, and a consumer of MESH CHANGES must come to the same. Options: seed=N seconds=N horizon=T; `control` has no moves or kills."""

import collections
import random

from rig import *

O = dict(seed=1, seconds=170, horizon="20s")
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
R, T0, bugs, count, kept, ended, serial = random.Random(O["seed"]), now(), [], collections.Counter(), {}, set(), 0
net = Net(
    3,
    [["{a}"], ["{a}"]],
    copies=2,
    neighbors=[("s1", "s2")],
    head=f'horizon="{O["horizon"]}"',
    flags=lambda n: ("--memory", "256MiB"),
)


def say(*a):
    print(f"{now() - T0:6.1f}", *a, flush=True)


def bug(*a):
    bugs.append(a)
    say("WRONG", *a)


def conn(n):
    net.ok(n, "GET", "{a}x")
    return net.c(n)


for i in range(0, 90000, 1000):
    net.c("d1").pipe([("SET", f"bulk:{i + j}", os.urandom(500)) for j in range(1000)])


def read(k):
    return {
        "s": ("GET", k),
        "c": ("GET", k),
        "h": ("HGETALL", k),
        "z": ("ZRANGE", k, 0, -1, "WITHSCORES"),
        "j": ("JSON.GET", k),
        "l": ("LRANGE", k, 0, -1),
    }[k[4]]


def make(n, size):
    global serial
    cmds, keys = [], []
    for _ in range(size):
        serial += 1
        k = f"{{a}}:{R.choice('schzjl')}{serial}"
        keys.append(k)
        wide = range(R.choice([1, 1, 3, 50]))
        cmds += [
            {
                "s": ("SET", k, serial),
                "c": ("INCRBY", k, serial),
                "h": ("HSET", k, *[x for i in wide for x in (i, i)]),
                "z": ("ZINCRBY", k, 2, "m"),
                "j": ("JSON.SET", k, "$", '{"a":1}'),
                "l": ("RPUSH", k, *wide),
            }[k[4]],
            ("EXPIRE", k, R.randint(4, 8)),
        ]
        if k[4] == "h" and R.random() < 0.5:
            cmds.append(("MESH", "FINAL", "HDEL", k, "other"))
    conn(n).pipe(cmds)
    ended.update(keys)
    return keys


cursor, shown = "0", {}


def follow():
    global cursor
    while True:
        try:
            c = net.c("d2")
            page = c("MESH", "CHANGES", cursor, "MATCH", "{a}:*")
            if isinstance(page, Err):
                return
            page = json.loads(page)
            keys = page["keys"] + (list(shown) if page["rescan"] or page["restarted"] else [])
            got = c.pipe([read(k) for k in keys])
            c.close()
            count["rescans"] += bool(page["rescan"])
        except OSError:
            return
        if any(isinstance(x, Err) for x in got):
            return
        shown.update(zip(keys, got))
        cursor = page["cursor"]
        if not page["more"]:
            return


def change():
    x, d = R.random(), R.choice(net.depots)
    at = net.locate(R.choice(list(ended)))
    homes = [n for n in at["replicas"] if n in net.depots]
    others = [n for n in net.depots if n not in homes]
    if CONTROL or x < 0.4:
        return
    if x < 0.55:
        net.ask(d, "MESH", "SPLIT", at["slot"], at["position"])
    elif x < 0.8 and others:
        net.ask(d, "MESH", "MOVE", at["slot"], R.choice(homes), others[0])
    else:
        n = R.choice(net.cells)
        net.kill(n)
        net.start(n)
        [conn(n) for n in net.cells]


net.level()
while now() - T0 < O["seconds"] and not bugs:
    keys = [k for n in net.cells for k in make(n, 40)]
    time.sleep(R.choice([0.05, 0.3, 1]))
    follow()
    dark = R.choice([["s1"], ["s1", "s2"]])
    net.cut(dark)
    keys += make("s2", 20)
    time.sleep(0.5)
    c = conn(R.choice(dark))
    for k in R.sample(keys, 100):
        got = c.pipe([("MULTI",), read(k), ("TTL", k), R.choice([("PERSIST", k), ("EXPIRE", k, 10**5)]), ("EXEC",)])[-1]
        if got[0]:
            kept[k] = got[0]
            ended.discard(k)
    for _ in range(R.randint(3, 6)):
        make(R.choice(net.depots), 30)
        change()
        follow()
        time.sleep(4)
    net.heal()
    net.level()
    net.settled()
    time.sleep(5)
    cs = {n: conn(n) for n in net.cells}
    for n, c in cs.items():
        if lost := [(k, x) for k, x in zip(kept, c.pipe([read(k) for k in kept])) if x != kept[k]]:
            bug("a longer life lost", n, len(lost), lost[:3])
        if back := [k for k, x in zip(ended, c.pipe([("EXISTS", k) for k in ended])) if x]:
            bug("not ended", n, len(back), back[:3])
    try:
        until(lambda: follow() or {k: v for k, v in shown.items() if v} == kept, 60)
    except TimeoutError:
        odd = [k for k in set(shown) | set(kept) if (shown.get(k) or None) != kept.get(k)]
        bug("feed", len(odd), [(k, shown.get(k), cs["d2"]("MESH", "KEYINFO", k)) for k in odd[:3]])
    say(len(kept), len(ended), dict(count), [net.status(n)["given_up_keys"] for n in net.depots])
verdict(not bugs, f"{len(bugs)} wrong, with {len(kept)} longer lives and {len(ended)} keys that ended")
