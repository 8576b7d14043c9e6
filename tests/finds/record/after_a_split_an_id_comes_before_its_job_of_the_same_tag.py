"""P167, P168, with no fault and no operator. A queue and its jobs have one hash tag, which is kept busy until the balancer has split it.
A producer at one depot then saves a job and adds its id. A consumer at another is given the id, and reads the job, which must be there.
With `control` the balancer is off. With `manual`, MESH SPLIT and MESH MOVE stand in for it."""

from rig import *

BALANCER = "manual" not in sys.argv
net = Net(6 if BALANCER else 4, balance=BALANCER and not CONTROL)
tag = "{jobs}"
serial = iter(range(10**6))
misses = {}
net.c("d1").pipe([("SET", f"{tag}old{i}", 1) for i in range(2000)])
net.level()
if BALANCER:
    conns, t = [net.c(d) for d in net.homes(tag)], now()
    slots = lambda: {net.locate(f"{tag}old{i}")["slot"] for i in range(20)}
    while len(slots()) < 2 and now() < t + (15 if CONTROL else 120):
        [c.pipe([("SET", f"{tag}old{i}", 1) for i in range(2000)]) for c in conns * 3]
    print(f"after {now() - t:.0f} s of load the tag lies in the slots {slots()}", flush=True)
    time.sleep(5)
else:
    CONTROL or net.ok("d1", "MESH", "SPLIT", net.locate(tag)["slot"])
    net.settled()
    time.sleep(1)
    homes = net.homes(tag + "list")
    net.ok(
        "d1", "MESH", "MOVE", net.locate(tag + "list")["slot"], homes[0], next(d for d in net.depots if d not in homes)
    )
net.settled()
net.level()
time.sleep(2)
net.ok("d1", "XGROUP", "CREATE", tag + "stream", "g", "$", "MKSTREAM")
kinds = {
    "sorted set": (lambda n: ("ZADD", tag + "zset", 0, n), ("BZPOPMIN", tag + "zset", 5), lambda r: r[1]),
    "list": (lambda n: ("RPUSH", tag + "list", n), ("BLPOP", tag + "list", 5), lambda r: r[1]),
    "stream": (
        lambda n: ("XADD", tag + "stream", "*", "id", n),
        ("XREADGROUP", "GROUP", "g", "c", "BLOCK", 5000, "STREAMS", tag + "stream", ">"),
        lambda r: r[0][1][0][1][1],
    ),
}
for kind, (add, take, id_of) in kinds.items():
    for is_pipeline in (False, True):
        count = missed = 0
        for producer, consumer in [(net.c(a), net.c(b)) for a in net.depots for b in net.depots if a != b]:
            for n in [next(serial) for _ in range(4 if BALANCER else 10)]:
                consumer.s.sendall(encode(take))
                commands = [("SET", f"{tag}job:{n}", 1), add(n)]
                replies = producer.pipe(commands) if is_pipeline else [producer(*c) for c in commands]
                assert replies[0] == "OK" and id_of(consumer.read()) == str(n)
                count += 1
                missed += consumer("GET", f"{tag}job:{n}") is None
        misses[kind, is_pipeline] = missed
        print(
            f"{kind}, {'in one pipeline' if is_pipeline else 'one command after the other'}: {missed} of {count} ids came without their jobs",
            flush=True,
        )
verdict(not any(misses.values()), f"{sum(misses.values())} ids came without their jobs")
