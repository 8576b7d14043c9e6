"""Faults among voters. Once all have healed, and every depot says `map_can_change`, a change must get `OK` (faults-11)."""

import random

from cells import *

r = random.Random(int(sys.argv[1]))
N = int(sys.argv[2])
m = Net(N, head="copies=2", memory="256MiB")
t0, paused, backups, times = time.time(), set(), {}, []


def say(*a):
    print(f"{time.time() - t0:6.1f}", *a)


for link in m.link.values():
    link.delay = r.choice([0, 0.02, 0.1]) * ("eager" in sys.argv)


def ask(n, *q, t=0.7):
    try:
        v = R(m.port[n], timeout=t)("MESH", *q)
    except OSError as e:
        v = type(e).__name__
    say(n, *q, "->", str(v)[:60])
    return v


for round in range(1, 999):
    if time.time() - t0 > int(os.environ.get("FOR", 400)):
        break
    say("round", round)
    d = r.choice(m.depots)
    backups[d] = m.backup(d)
    disks = 1
    for _ in range(r.randint(2, 7)):
        act, d = r.choice("kill restart pause cut cut1 disk drain admit change change".split()), r.choice(m.depots)
        at = r.choice([x for x in m.p if x not in paused] or [d])
        if act in ("kill", "restart", "pause", "cut", "cut1") or act == "disk" and disks:
            say(act, d)
        if act in ("kill", "restart") and d in m.p:
            m.stop(d, True)
            paused.discard(d)
        if act == "restart":
            m.start(d)
        if act == "disk" and disks:
            disks = 0
            paused.discard(d)
            m.restore(d, backups[d]) if d in backups and r.random() < 0.5 else m.wipe(d)
        if act == "pause" and d in m.p:
            m.p[d].send_signal(signal.SIGSTOP)
            paused.add(d)
        if act == "cut":
            m.cut(d)
        if act == "cut1" and at != d:
            m.cut(d, at)
        if act in ("drain", "admit"):
            ask(at, act.upper(), d)
        if act == "change":
            ask(at, "PRIORITY", "{y}", r.randrange(1000))
        time.sleep(r.choice([0, 0.02, 0.2, 1, 3]))
    say("all heals")
    m.heal()
    [m.p[x].send_signal(signal.SIGCONT) for x in paused]
    paused.clear()
    [m.start(x) for x in set(m.depots) - set(m.p)]
    time.sleep(1)
    try:
        until(lambda: all(m.status(d)["map_can_change"] or "eager" in sys.argv for d in m.depots), 60)
    except TimeoutError:
        say(
            "BUG the map cannot change",
            [(m.status(d)["voter"], m.status(d)["map_can_change"], m.status(d)["map_version"]) for d in m.depots],
            m.dir,
        )
        os.environ["KEEP"] = "1"
        sys.exit(1)
    t = time.time()
    v = ask(r.choice(m.depots), "PRIORITY", "{z}", round, t=30)
    times.append(time.time() - t)
    if v != "OK" or times[-1] > 4:
        say("SUSPECT", v, times[-1])
    for d in m.depots:
        m.ok(d, "MESH", "ADMIT", d)
    try:
        until(lambda: all(m.status(d)["caught_up"] and not m.status(d)["moving_slots"] for d in m.depots), 90)
    except TimeoutError:
        say("BUG moves never end", [s for s in m.mesh(d, "SLOTS") if s["moving"]], m.dir)
        os.environ["KEEP"] = "1"
        sys.exit(1)
say("OK", len(times), "rounds; slowest", sorted(times)[-3:])
