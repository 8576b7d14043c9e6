"""One zone of three is down, with two of five voters, and the map can still change. A drain of a live voter gets `OK`. From then on the map
cannot change: the drain cannot end or be undone, and the dead cannot be retired. The control drains nothing."""

from cells import *

m = Net(5, head="copies=3", zones=3)
dead = ["depot-1", "depot-4"]
for n in dead:
    m.stop(n, True)
time.sleep(6)
assert m.ok("depot-2", "MESH", "PRIORITY", "{x}", 1) == "OK"
reply = "left out" if CONTROL else m.c("depot-2")("MESH", "DRAIN", "depot-5")
time.sleep(5)
retire = m.cli("retire", dead[0], "--force", "--port", m.port["depot-2"])
undo = m.c("depot-2")("MESH", "ADMIT", "depot-5")
verdict(
    retire.returncode == 0 and undo == "OK",
    f"DRAIN: {reply}; retire: {(retire.stdout + retire.stderr).strip()}; ADMIT: {undo}",
)
