"""P73, P1. One client's transaction under WATCH searches a list and sets a counter, and its leader is paused for 3 s while it runs. It gets UNCERTAIN.
Meanwhile a client of another depot raises that counter under WATCH, again and again, and is confirmed each time.
The counter must not go back, so that no number is committed twice. With `control` the pause begins just before the slow transaction is sent."""

from rig import *

wrong = tried = 0
for round in range(6):
    net = Net(3)
    tag = "{t%d}" % round
    key, leader, is_done = tag + "number", net.leader(tag), False
    a, b = [d for d in net.depots if d != leader]
    slow, quick, won = net.c(a), net.c(b), []
    for part in range(10):
        net.ok(leader, "RPUSH", tag + "list", *range(10000))

    def bystander(key):
        """The leader's own clients write another key."""
        o = net.c(leader)
        while not is_done:
            o("SET", key, "x")
            time.sleep(0.02)

    def commit(c, reads=0, before=lambda: 0):
        watched, value = c.pipe([("WATCH", key), ("GET", key)])
        if isinstance(watched, Err) or isinstance(value, Err):
            return c("UNWATCH") and watched
        commands = [
            ("MULTI",),
            *[("LPOS", tag + "list", "absent")] * reads,
            ("SET", key, n := int(value or 0) + 1),
            ("EXEC",),
        ]
        before()
        reply = c.pipe(commands)[-1]
        isinstance(reply, list) and won.append(n)
        return reply

    net.level()
    bystanders = [spawn(bystander, f"other{i}") for i in range(2)]
    time.sleep(4)
    for _ in range(3):
        t = now()
        commit(slow, 3)
        took = now() - t
    reply = commit(
        slow,
        3,
        lambda: (
            (net.freeze(leader), time.sleep(0.05))
            if CONTROL
            else threading.Timer(took / 3, net.freeze, [leader]).start()
        ),
    )
    t = now()
    while now() < t + 1.5:
        commit(quick)
        time.sleep(0.02)
    net.thaw(leader)
    time.sleep(1.5)
    is_done = True
    [x.join() for x in bystanders]
    net.level()
    last, ends = won[-1], {net.ok(d, "GET", key) for d in net.depots}
    for _ in range(5):
        commit(quick)
    print(
        f"round {round}: the slow transaction got {str(reply)[:24]}. The last confirmed number was {last}, and all cells then have {ends}. Committed twice: {sorted({n for n in won if won.count(n) > 1})}",
        flush=True,
    )
    tried += str(reply).startswith("UNCERTAIN")
    wrong += len(set(won)) < len(won)
    net.close()
verdict(not wrong, f"confirmed commits were undone, and numbers committed twice, in {wrong} of {tried} rounds")
