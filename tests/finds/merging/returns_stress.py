"""Ships on long, thin lines go dark and return, while slots move. Both ends write in the dark. Once a home's or a ship's log has their link, its STRICT reads must show
all that the other end wrote. Options: seed=N seconds=N delay=S faults=a,b; `control` moves nothing."""

import collections
import random
import re
from datetime import datetime

from rig import *

O = dict(seed=1, seconds=120, delay=0.15, faults="move,none", ships=3, depots=4)
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("=")
        O[k] = type(O[k])(v)
TAGS = ["{a}", "{b}", "{c}", "{d}"][: O["ships"]]
net = Net(
    O["depots"],
    [[t] for t in TAGS],
    copies=3,
    relayed=("ships", "depots"),
    delay=0.02,
    flags=lambda n: ("--memory", "256MiB"),
)
R, T0, bugs, count, events = random.Random(O["seed"]), now(), [], collections.Counter(), []
for n in net.ships:
    net.lines[n].delay, net.lines[n].rate = O["delay"], 60000


def linked_for(n, peer, t):
    """For how long the cell's log had shown a link to the peer at that time."""
    lines = [
        (datetime.fromisoformat(l[:26] + "+00:00").timestamp(), "link up" in l)
        for l in net.log(n).splitlines()
        if re.search(rf"link (up|down) peer={peer}\b", l)
    ]
    at, is_up = max((x for x in lines if x[0] < t), default=(0, False))
    return round(t - at, 2) if is_up else None


def watch(n, keys, turn, end, ship, healed):
    r, c = random.Random(R.random()), net.c(n)
    c("MESH", "READS", "STRICT")
    while now() < end[0]:
        k = r.choice(keys)
        t = now()
        got = c("GET", k)
        time.sleep(0.04)
        if isinstance(got, Err):
            count[got.split()[0]] += 1
        elif got == str(turn):
            count["new"] += 1
        else:
            count["old"] += 1
            ages = (
                {d: linked_for(d, ship, t) for d in net.depots}
                if n != ship
                else {d: linked_for(ship, d, t) for d in net.depots}
            )
            ages = {d: a for d, a in ages.items() if a and a < t - healed}
            if not ages or not (n in ages or n == ship):
                continue
            at = net.locate(k)
            is_moving = any(e[1] == at["slot"] and n in e[2:4] and e[0] > t - T0 - 3 for e in events)
            if n in at["replicas"] and not is_moving and (n != ship or set(ages) & set(at["replicas"])):
                bugs.append(1)
                print(
                    f"{t - T0:.2f} WRONG {n} {k} gave {got} in turn {turn}; links up for {ages}",
                    at,
                    [e for e in events if e[1] == at["slot"]][-2:],
                    flush=True,
                )
                time.sleep(0.3)


def cycle(ship, tag):
    r, turn = random.Random(R.random()), 0
    up, down = ([f"{tag}{way}{i}" for i in range(100)] for way in ("up", "down"))
    while now() < T0 + O["seconds"]:
        turn += 1
        net.cut(ship)
        time.sleep(0.5)
        homes = net.homes(tag)
        for n, keys in ((ship, up), (r.choice(homes), down)):
            got = net.c(n).pipe(
                [("SET", k, turn) for k in keys]
                + [("SET", k + ":bulk", r.randbytes(r.choice([10, 2000]))) for k in keys]
            )
            assert set(got) == {"OK"}, got
        time.sleep(r.choice([4.5, 6]))
        end = [1e18]
        ts = [spawn(watch, ship, down, turn, end, ship, now())] + [
            spawn(watch, n, up, turn, end, ship, now()) for n in homes
        ]
        net.heal(ship)
        events.append((round(now() - T0, 2), "heal", ship))
        until(lambda: net.status(ship)["caught_up"], 90)
        end[0] = 0
        [t.join() for t in ts]
        count["returns"] += 1


ts = [spawn(cycle, *x) for x in zip(net.ships, TAGS)]
while now() < T0 + O["seconds"] and not CONTROL:
    time.sleep(R.random() * 1.5)
    kind = R.choice(O["faults"].split(","))
    at = net.locate(R.choice(TAGS))
    homes = [x for x in at["replicas"] if x in net.depots]
    others = [x for x in net.depots if x not in homes]
    if kind == "move" and others:
        way = R.choice(homes), R.choice(others)
        events.append((round(now() - T0, 2), at["slot"], *way, net.ask("d1", "MESH", "MOVE", at["slot"], *way)))
[t.join() for t in ts]
verdict(not bugs, f"{len(bugs)} old values; {dict(count)}")
