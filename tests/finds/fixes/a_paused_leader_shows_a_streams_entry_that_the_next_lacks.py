"""P24, P144. A leader is cut off and stands still while it holds the replies to a pipeline of XADD and XLEN.
XADD gets UNCERTAIN, but XLEN shows its entry, which the next leader lacks. With `control` the pipeline is RPUSH and LLEN."""

from rig import *

net = Net(3)
old = net.leader("{t}")
other = next(depot for depot in net.depots if depot != old)
write, read = (("RPUSH", "{t}", 1), ("LLEN", "{t}")) if CONTROL else (("XADD", "{t}", "*", "a", 1), ("XLEN", "{t}"))
client = Conn(net.cluster[old])
client(*read)
time.sleep(3)
net.cut(old)
client.s.sendall(encode(write) + encode(read))
time.sleep(0.15)
net.freeze(old)
time.sleep(float(os.environ.get("PAUSE", 8)))
net.thaw(old)
written, shown = client.read(), client.read()
until(lambda: net.leader("{t}", other) != old)
until(lambda: isinstance(Conn(net.cluster[net.leader("{t}", other)])(*read), int))
later = Conn(net.cluster[net.leader("{t}", other)])(*read)
verdict(shown != 1 or later == 1, f"the old leader gave {written!r} and {shown!r}, and then the next gave {later}")
