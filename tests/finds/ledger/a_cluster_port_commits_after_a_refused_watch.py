"""A cluster port refuses a WATCH, with MOVED or CROSSSLOT. The transaction that was sent with it still commits, unguarded (P84).
In the control the ordinary port refuses it, since the depot is cut off from that key's homes."""

from rig import CONTROL, Conn, Err, Net, time, verdict

net = Net(3, copies=1)
time.sleep(4)
own = "{a}k"
depot = net.leader(own)
other = next(key for key in (f"{{t{i}}}k" for i in range(999)) if net.leader(key) != depot)
if CONTROL:
    net.cut(depot)
    time.sleep(5)
results = []
for watch in [("WATCH", other), ("WATCH", own, other)]:
    client = Conn((net.port if CONTROL else net.cluster)[depot])
    replies = client.pipe([watch, ("MULTI",), ("SET", own, "unguarded"), ("EXEC",)])
    assert isinstance(replies[0], Err), replies
    results.append((replies[0].split()[0], replies[-1]))
verdict(net.ok(depot, "GET", own) is None, f"WATCH and EXEC gave {results}")
