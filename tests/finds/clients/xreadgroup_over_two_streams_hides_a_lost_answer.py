"""A consumer reads two streams with different leaders in one XREADGROUP. The link to the second leader is reset just after that has run its part.
The consumer must get that entry, an error or a closed connection (P10, P70). With `control` the first stream has no new entry."""

from rig import *

net = Net(4, relayed=["depots"], delay=0.02)
cell = next(d for d in net.depots if d not in net.homes("{a}"))
leaders = {f"{{{t}}}log": net.leader(f"{{{t}}}") for t in "abcdefghijklmnopqrstuvwxyz"}
second = next(k for k, d in leaders.items() if cell not in net.homes(k))
first = next(k for k, d in leaders.items() if d != leaders[second])
far = net.c(leaders[second])
hidden, outcomes = 0, []
for i in range(4):
    keys = [f"{first}{i}", f"{second}{i}"]
    for k in keys:
        assert net.ok(cell, "XGROUP", "CREATE", k, "g", 0, "MKSTREAM") == "OK"
    for k in keys[CONTROL:]:
        net.ok(cell, "XADD", k, "*", "order", k)

    def fault():
        while not far("XPENDING", keys[1], "g")[0]:
            pass
        for x in list(net.lines[frozenset((cell, leaders[second]))].socks):
            x.shutdown(2)

    time.sleep(1)
    thread = spawn(fault)
    consumer = net.c(cell)
    given, is_told = [], False
    try:
        for _ in range(3):
            reply = consumer("XREADGROUP", "GROUP", "g", "c", "BLOCK", 1500, "STREAMS", *keys, ">", ">")
            is_told |= isinstance(reply, Err)
            if isinstance(reply, list):
                given += [k for k, _ in reply]
    except ConnectionError:
        is_told = True
    thread.join()
    outcomes.append((given, is_told))
    hidden += keys[1] not in given and not is_told
    time.sleep(2)
print(outcomes)
verdict(not hidden, f"{hidden} of 4 entries count as delivered, though their consumer got neither them nor any error")
