"""Four depots, 20 ms apart, count rate limits: INCR, and EXPIRE if that gave 1. A user's first request comes to one depot, and the second comes to another just as the
first sets the deadline. Meanwhile the slot's copies are moved, one at a time, with no fault. Every counter must end. `control` moves nothing."""

import itertools

from rig import *

net = Net(4, copies=3, relayed=("depots",), delay=0.01)
T0, log, moves, running = now(), {}, [], True


def users(first, second):
    a, b = net.c(first), net.c(second)
    while running:
        t = now()
        key = f"{{a}}limit:{first}:{second}:{t}"
        one = a("INCR", key)
        time.sleep(0.1)
        a.s.sendall(encode(("EXPIRE", key, 3)))
        sent = now()
        two = b("INCR", key)
        ended = a.read()
        waited = now() - sent
        log[key] = (
            round(t - T0, 2),
            first,
            one,
            ended,
            round(waited, 3),
            second,
            two,
            b("EXPIRE", key, 3) if two == 1 else None,
        )


threads = [spawn(users, *pair) for pair in itertools.permutations(net.depots, 2)]
for i in range(18):
    time.sleep(2.5)
    homes = net.homes("{a}")
    (spare,) = set(net.depots) - set(homes)
    if not CONTROL:
        moves.append((round(now() - T0, 2), homes[i % 3], spare))
        net.ok("d1", "MESH", "MOVE", net.locate("{a}")["slot"], homes[i % 3], spare)
        net.settled()
time.sleep(1.5)
running = False
[t.join() for t in threads]
net.level()
time.sleep(5)
c = net.c("d1")
keys = sorted(log, key=lambda k: log[k][0])
errors = [x for x in log.values() if any(isinstance(y, Err) for y in x)]
assert not errors, errors[:3]
stuck = [k for k, ttl in zip(keys, c.pipe([("TTL", k) for k in keys])) if ttl != -2]
for k in stuck:
    move = min(moves, key=lambda it: abs(it[0] - log[k][0]), default=(0, None, None))
    print(
        "at {}: INCR at {} gave {}, EXPIRE gave {} after {} s, INCR at {} gave {}.".format(*log[k]),
        "It shows",
        c("GET", k),
        "with TTL",
        c("TTL", k),
        "after the move at {} from {} to {}".format(*move),
    )
verdict(not stuck, f"{len(stuck)} of {len(keys)} counters are left with no deadline, and no request failed")
