"""P24, P144. Cluster clients set keys at their leader, which is paused for 8 s, so that another home takes over. Each client whose SET is confirmed
after the pause reads that key and deletes it, at the leader that the others name. It must read its value, and the key must stay deleted.
With `control` the pause lasts 3 s, so that no other home takes over."""

from rig import *

PAUSE, ROUNDS = 3 if CONTROL else 8, 8
old = back = judged = 0


def follow(conns, at, *command):
    while str(r := conns[at](*command)).startswith("MOVED"):
        at = next(d for d, p in net.cluster.items() if r.endswith(f":{p}"))
    return at, r


def bystander(d):
    """Each depot has cluster clients."""
    c, key = Conn(net.cluster[d]), next(k for k in (f"other{i}" for i in range(99)) if net.leader(k) == d)
    while True:
        c("SET", key, "x")
        time.sleep(0.05)


for round in range(ROUNDS):
    net = Net(3, relayed=["depots"], delay=0.005)
    [spawn(bystander, d) for d in net.depots]  # A depot that has been paused twice is waited for longer.
    tag = "{t%d}" % round
    leader = net.leader(tag)
    results, heir, other = [], [], next(d for d in net.depots if d != leader)

    def client(i):
        conns = {d: Conn(net.cluster[d]) for d in net.depots}
        for n in range(10**5):
            t = now()
            at, r = follow(conns, leader, "SET", key := f"{tag}{i}.{n}", "set")
            if now() - t > PAUSE / 2:
                break
        if r == "OK":
            at, value = follow(conns, (heir or [other])[0], "GET", key)
            results.append((key, at, value, follow(conns, at, "DEL", key)[1]))

    def look(d):
        c = Conn(net.cluster[d])
        while thaw.is_alive() and not heir:
            isinstance(c("GET", tag), Err) or heir.append(d)
            time.sleep(0.1)

    clients = [spawn(client, i) for i in range(12)]
    time.sleep(1)
    net.freeze(leader)
    thaw = threading.Timer(PAUSE, net.thaw, [leader])
    thaw.start()
    [t.join() for t in [spawn(look, d) for d in net.depots if d != leader] + [thaw] + clients]
    time.sleep(3)
    misses, revived = (
        [x for x in results if x[2] is None],
        [x for x in results if isinstance(x[3], int) and all(net.ok(d, "GET", x[0]) for d in net.depots)],
    )
    judged += len(results)
    old += len(misses)
    back += len(revived)
    print(
        f"round {round}: {leader} was paused and {heir} took over. {len(results)} writes were confirmed after the pause, {len(misses)} then read nil, and {len(revived)} outlived their DEL.",
        flush=True,
    )
    net.close()
verdict(
    not old and not back,
    f"of {judged} confirmed writes, {old} were missing at the next read, and {back} outlived the client's own confirmed DEL",
)
