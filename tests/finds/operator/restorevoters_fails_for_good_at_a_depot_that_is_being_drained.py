"""Two of three depots are lost for good while the third is being drained. `MESH RESTOREVOTERS` "at one remaining core cell" must make the
map changeable again. The control drains nothing."""

from cells import *

m = Net(3, head="copies=2")
m.c("depot-1").pipe([("SET", f"k{i}", i) for i in range(300)])
m.level()
m.stop("depot-2", True)
time.sleep(1)
if not CONTROL:
    assert m.ok("depot-1", "MESH", "DRAIN", "depot-3") == "OK"
time.sleep(2)
m.stop("depot-1", True)
replies: list = []
for attempt in range(2):
    replies += [m.c("depot-3")("MESH", "RESTOREVOTERS"), m.c("depot-3")("MESH", "ADMIT", "depot-3")]
    if replies[-1] == "OK":
        break
    m.restart("depot-3")
    time.sleep(5)
verdict(replies[-1] == "OK", f"RESTOREVOTERS and ADMIT: {replies}")
