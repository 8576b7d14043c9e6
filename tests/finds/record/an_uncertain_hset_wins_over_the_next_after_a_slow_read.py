"""P130. A depot forwards HSET of one field of a large hash, and its home's disk takes 4 s over a read. The HSET gets UNCERTAIN, and the same
connection's next HSET of that field is confirmed. The field must end with the confirmed value. With `control` the disk is as slow to sync, not to read.
With `hdel` the later write removes the field, which must then stay away."""

from rig import *

net = Net(4, stalls=True)
wrong = tried = 0
tags, HDEL = ["{t%d}" % i for i in range(6)], "hdel" in sys.argv
for tag in tags:
    for part in range(10):
        net.ok(
            net.homes(tag)[0],
            "HSET",
            tag + "hash",
            *[x for i in range(2000) for x in (f"f{part}.{i}", os.urandom(30).hex())],
        )
net.level()
for tag in tags:
    for d in net.depots:
        net.stop(d)
        net.start(d)
        net.level()  # Their caches are empty now.
    time.sleep(2)
    homes = net.homes(tag)
    asker = next(d for d in net.depots if d not in homes)
    c, key, is_done = net.c(asker), tag + "hash", False

    def bystander(d, key):
        """The home's own clients write another key."""
        o = net.c(d)
        while not is_done:
            o("SET", key, "x")
            time.sleep(0.05)

    bystanders = [
        spawn(bystander, d, next(k for k in (f"other{d}{j}.{i}" for i in range(99)) if d in net.homes(k)))
        for d in homes
        for j in range(2)
    ]
    served = lambda: {d: net.status(d)["served_for_peers"] for d in homes}
    c.pipe([("HGET", key, "f0.0")] * 250)
    time.sleep(1)
    before = served()
    c.pipe([("HSET", key, "f0.0", "warm")] * 50)
    after = served()
    home = max(homes, key=lambda d: after[d] - before[d])
    time.sleep(1)
    kind = "sync" if CONTROL else "read"
    net.stall(home, 9000, kind)
    t = now()
    ending = threading.Timer(float(os.environ.get("STALL_S", 4)), net.stall, (home, 0, kind))
    ending.start()
    replies = [
        (c(*command), round(now() - t, 1))
        for command in (
            ("HSET", key, "f7.777", "uncertain"),
            ("HDEL", key, "f7.777") if HDEL else ("HSET", key, "f7.777", "confirmed"),
        )
    ]
    ending.join()
    time.sleep(1)
    is_done = True
    [b.join() for b in bystanders]
    net.level()
    ends = {net.ok(d, "HGET", key, "f7.777") for d in net.depots}
    print(
        f"{tag}: replies {replies}. All cells end with {ends}, conflicts {net.ask(asker, 'MESH', 'CONFLICTS', key)}",
        flush=True,
    )
    if str(replies[0][0]).startswith("UNCERTAIN") and not isinstance(replies[1][0], Err):
        tried += 1
        wrong += "uncertain" in ends
verdict(not wrong, f"an UNCERTAIN write replaced its connection's later, confirmed one in {wrong} of {tried} rounds")
