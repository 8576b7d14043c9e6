"""P130. A depot forwards a transaction that searches a list and sets a key, and takes some tens of milliseconds. Its home is paused for 2 s while it runs.
It gets UNCERTAIN, and the same connection's next SET of that key is confirmed. The key must end with the confirmed value.
With `control` the pause begins just before the transaction is sent. With `del` the later write is DEL."""

from rig import *

DEL = "del" in sys.argv
net = Net(4)
wrong = tried = 0
tag = "{t}"
homes = net.homes(tag)
asker = next(d for d in net.depots if d not in homes)
for part in range(10):
    net.ok(homes[0], "RPUSH", tag + "list", *range(10000))
for round in range(8):
    net.level()
    key, c, is_done = f"{tag}key{round}", net.c(asker), False

    def bystander(d, key):
        """The home's own clients write another key."""
        o = net.c(d)
        while not is_done:
            o("SET", key, "x")
            time.sleep(0.02)

    bystanders = [
        spawn(bystander, d, next(k for k in (f"other{d}{j}.{i}" for i in range(99)) if d in net.homes(k)))
        for d in homes
        for j in range(2)
    ]
    served = lambda: {d: net.status(d)["served_for_peers"] for d in homes}
    send = lambda key, value: c.s.sendall(
        b"".join(map(encode, [("MULTI",), *[("LPOS", tag + "list", "absent")] * 3, ("SET", key, value), ("EXEC",)]))
    )
    reply = lambda: [c.read() for _ in range(6)][-1]
    for _ in range(2):
        before, t = served(), now()
        send(key, "old")
        reply()
        took, after = now() - t, served()
        time.sleep(1)
    home = max(homes, key=lambda d: after[d] - before[d])
    CONTROL and net.freeze(home)
    send(key, "uncertain")
    time.sleep(took / 3)
    net.freeze(home)
    thaw = threading.Timer(2, net.thaw, [home])
    thaw.start()
    first = reply()
    second = c("DEL", key) if DEL else c("SET", key, "confirmed")
    thaw.join()
    time.sleep(1)
    is_done = True
    [b.join() for b in bystanders]
    net.level()
    ends = {net.ok(d, "GET", key) for d in net.depots}
    print(
        f"round {round}: it takes {took * 1000:.0f} ms. Replies: {str(first)[:24]}, {second}. All cells end with {ends}, conflicts {net.ask(asker, 'MESH', 'CONFLICTS', key)}",
        flush=True,
    )
    if str(first).startswith("UNCERTAIN") and not isinstance(second, Err):
        tried += 1
        wrong += "uncertain" in ends
verdict(not wrong, f"an UNCERTAIN write replaced its connection's later, confirmed one in {wrong} of {tried} rounds")
