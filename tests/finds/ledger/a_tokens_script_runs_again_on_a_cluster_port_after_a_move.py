"""A token's script or transaction that changed nothing leaves no receipt. After a plain move its repeat runs anew, writes, and gets another reply (P14).
The control leaves the move out."""

from rig import CONTROL, Conn, Err, Net, time, verdict

net = Net(4)
CASES: dict[str, list[tuple[object, ...]]] = {
    "{a}pop": [("MESH", "ONCE", "t1", "EVAL", "return redis.call('LPOP', KEYS[1])", 1, "{a}pop")],
    "{a}del": [("MESH", "ONCE", "t2", "EVAL", "return redis.call('DEL', KEYS[1])", 1, "{a}del")],
    "{a}txn": [("MULTI",), ("DEL", "{a}txn"), ("INCR", "{a}text"), ("MESH", "ONCE", "t3", "EXEC")],
}


def ask(*commands: tuple[object, ...]) -> object:
    while True:
        reply = Conn(net.cluster[net.leader("{a}x")]).pipe(commands)[-1]
        if not (isinstance(reply, Err) and reply.startswith(("MOVED", "BEHIND", "NOTREADY", "EXECABORT"))):
            return reply
        time.sleep(0.3)


ask(("SET", "{a}text", "no number"))
first = [ask(*case) for case in CASES.values()]
for key in CASES:
    ask(("RPUSH", key, "confirmed later"))
if not CONTROL:
    heir = next(depot for depot in net.depots if depot not in net.homes("{a}x"))
    net.ok("d1", "MESH", "MOVE", net.locate("{a}x")["slot"], net.leader("{a}x"), heir)
    time.sleep(1)
    net.settled()
again = [ask(*case) for case in CASES.values()]
left = ask(("EXISTS", *CASES))
verdict(first == again and left == 3, f"first replies {first}, repeats {again}; {left} of 3 later writes are left")
