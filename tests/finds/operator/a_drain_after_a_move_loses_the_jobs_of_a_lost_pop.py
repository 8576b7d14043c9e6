"""A ship's line drops the answer to its pop, so the leader owes five jobs back (P153). That depot's slots are moved away, and it is removed as
operations.md says: `drain --wait`, SIGTERM, `retire`. The jobs must come back once the ship links. The control leaves the moves to the drain."""

from cells import *

m = Net(3, [[]], head="copies=2")
c = m.c("depot-1")
jobs: list[str] = list("abcdefghi")
c("RPUSH", "jobs", "first", *jobs)
assert m.ok("ship-1", "LPOP", "jobs") == "first"
moved = R(m.port["depot-1"] + 1000)("LLEN", "jobs")
leader: str = f"depot-{moved[-1]}" if isinstance(moved, Err) else "depot-1"
other: str = next(d for d in m.depots if d != leader)
at = ("--port", m.port[other])


def delay(seconds: float) -> None:
    for link in m.links("ship-1"):
        link.delay = seconds


for attempt in range(10):
    delay(0)
    m.heal()
    m.ok("ship-1", "LLEN", "jobs")
    time.sleep(3)
    ship = m.c("ship-1")
    delay(0.3)
    ship.s.sendall(ship.enc(("LPOP", "jobs", 5)))
    time.sleep(0.5)
    m.cut("ship-1")
    reply = ship.read()
    assert isinstance(reply, Err), reply
    time.sleep(3)
    if c("LLEN", "jobs") == 4:
        break
else:
    raise SystemExit("the answer was never lost on its way")
for slot in [] if CONTROL else m.mesh(other, "SLOTS"):
    if leader in slot["homes"]:
        m.must("move", slot["id"], leader, next(d for d in m.depots if d not in slot["homes"]), "--wait", *at)
time.sleep(2)
print(m.must("drain", leader, "--wait", *at))
m.stop(leader)
print(m.must("retire", leader, *at))
delay(0)
m.heal()
try:
    until(lambda: m.ok(other, "LRANGE", "jobs", 0, -1) == jobs, 65)
except TimeoutError:
    pass
left: list[str] = m.ok(other, "LRANGE", "jobs", 0, -1)
verdict(
    left == jobs,
    f"the client got {reply!r}; of {len(jobs)} jobs the list has {left}; lost_disks: {m.status(other)['lost_disks']}",
)
