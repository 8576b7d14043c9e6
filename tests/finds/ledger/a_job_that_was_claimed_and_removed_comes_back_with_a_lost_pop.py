"""A leader is cut off as it runs some pops, which get UNCERTAIN. At the next, other clients take those jobs and remove them, and are told so.
When the first is back, so are the jobs (P153, P79, P4). In the control the others pop them."""

from rig import CONTROL, Net, encode, time, verdict

net = Net(3)
time.sleep(5)
leader = net.leader("{a}x")
other = next(depot for depot in net.depots if depot != leader)
CLAIM = "local job = redis.call('ZRANGEBYSCORE', KEYS[1], 0, 9)[1] redis.call('ZADD', KEYS[1], 99, job) return job"
TAKES: dict[str, list[tuple[object, ...]]] = {
    "{a}z-cancelled": [("ZREM", "{a}z-cancelled", "job")],
    "{a}z-finished": [("EVAL", CLAIM, 1, "{a}z-finished"), ("ZREM", "{a}z-finished", "job")],
    "{a}l-drained": [("MULTI",), ("LRANGE", "{a}l-drained", 0, -1), ("DEL", "{a}l-drained"), ("EXEC",)],
}
pops = {key: ("ZPOPMIN" if key[3] == "z" else "LPOP", key) for key in TAKES}
for key in TAKES:
    net.ok(leader, *(("ZADD", key, 1, "job") if key[3] == "z" else ("RPUSH", key, "job")))
net.ok(leader, "SET", "{a}lock", 1, "NX")
net.level()
worker = net.c(leader)
net.cut(leader)
worker.s.sendall(b"".join(map(encode, pops.values())))
time.sleep(0.4)
net.freeze(leader)
time.sleep(3)
net.ok(other, "SET", "{a}lock", 1, "NX")
taken = [net.c(other).pipe([pops[key]] if CONTROL else take)[-1] for key, take in TAKES.items()]
time.sleep(1)
net.thaw(leader)
net.heal()
lost = {str(worker.read())[:9] for _ in TAKES}
net.level()
time.sleep(8)
back = [key for key in TAKES if net.ok(other, "EXISTS", key)]
verdict(not back, f"the first pops got {lost}, the later takes {taken}; jobs are back in {back}")
