"""Three homes, 20 ms apart, count rate limits: INCR, and EXPIRE if that gave 1. A user's first request comes to d1 or d3, and the second comes to the other just as the
first sets the deadline. Meanwhile d2, which relays this tag between them and has no clients, is stopped cleanly and started again, 10 times. Every counter must end.
`control` restarts nothing."""

from rig import *

net = Net(3, copies=3, relayed=("depots",), delay=0.01)
T0, log, events, running = now(), {}, [], True


def users(first, second, pause):
    a, b = net.c(first), net.c(second)
    while running:
        t = now()
        key = f"{{a}}limit:{first}:{t}"
        one = a("INCR", key)
        time.sleep(pause)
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


def note(what):
    events.append((round(now() - T0, 1), what))


threads = [spawn(users, *pair, 0.07 + i / 100) for i in range(8) for pair in (("d1", "d3"), ("d3", "d1"))]
for _ in range(10):
    time.sleep(3)
    if CONTROL:
        time.sleep(3)
    else:
        note("stop")
        net.stop("d2")
        time.sleep(2)
        note("start")
        net.start("d2")
        until(lambda: net.status("d2")["caught_up"])
time.sleep(2)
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
    event = min(events, key=lambda it: abs(it[0] - log[k][0]), default=(0, None))
    print(
        "at {}: INCR at {} gave {}, EXPIRE gave {} after {} s, INCR at {} gave {}.".format(*log[k]),
        "It shows",
        c("GET", k),
        "with TTL",
        c("TTL", k),
        "beside the {1} at {0}".format(*event),
    )
verdict(not stuck, f"{len(stuck)} of {len(keys)} counters are left with no deadline, and no request failed")
