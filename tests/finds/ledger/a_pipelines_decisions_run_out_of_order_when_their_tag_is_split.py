"""No fault. Pipelines append to 40 keys of one tag in turn, while the tag is split again and again. It keeps its leader.
One read of all 40 at that leader then finds a later key written and an earlier one not (P162). In the control the tag stays whole."""

from rig import CONTROL, Err, Net, now, spawn, time, verdict

net = Net(4)
for key in [f"{{a}}{i}" for i in range(0 if CONTROL else 6)]:  # The first splits may change the leader.
    net.ok("d1", "MESH", "SPLIT", net.locate(key)["slot"], net.locate(key)["position"])
time.sleep(4)
leader = net.leader("{a}x")
keys, refused, torn, leaders, count = ["{a}none"], set[str](), set[str](), {leader}, 0
end = now() + 25


def split() -> None:
    while now() < end and not CONTROL:
        at = net.locate(f"{{a}}{now()}")
        net.ok("d1", "MESH", "SPLIT", at["slot"], at["position"])
        time.sleep(0.7)
        leaders.add(net.leader("{a}x"))


def look() -> None:
    client = net.c(leader)
    client("MESH", "READS", "LOCAL")
    while now() < end:
        asked = keys
        seen = client("MGET", *asked)
        if isinstance(seen, list) and None in seen and "x" in seen[seen.index(None) :]:
            torn.add(asked[0])


threads = [spawn(split), spawn(look), spawn(look)]
writer = net.c(next(it for it in net.depots if it != leader))
while now() < end:
    count += 1
    keys = [f"{{a}}{count}.{i}" for i in range(40)]
    if any(isinstance(reply, Err) for reply in writer.pipe([("APPEND", key, "x") for key in keys])):
        refused.add(keys[0])
for thread in threads:
    thread.join()
assert leaders == {leader}, leaders
verdict(not torn - refused, f"{len(torn - refused)} of {count} pipelines showed out of order")
