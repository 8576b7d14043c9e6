"""A ship's line drops the answer to its pop. While it is dark, the list's two homes are removed in turn, as operations.md says.
The jobs must come back once the ship links (P153). It passes if the ship happens to dial the last heir. The control removes only the leader."""

from cells import *

m = Net(8, [[]], head="copies=2")
c = m.c("depot-1")
jobs: list[str] = list("abcdefghi")
c("RPUSH", "jobs", "first", *jobs)
assert m.ok("ship-1", "LPOP", "jobs") == "first"
moved = R(m.port["depot-1"] + 1000)("LLEN", "jobs")
leader: str = f"depot-{moved[-1]}" if isinstance(moved, Err) else "depot-1"
homes: list[str] = m.locate("jobs")["replicas"]
other: str = next(d for d in m.depots if d not in homes)
c = m.c(other)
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
for depot in [leader] + [d for d in homes if d != leader and not CONTROL]:
    print(m.must("drain", depot, "--wait", *at))
    m.stop(depot)
    print(m.must("retire", depot, *at))
delay(0)
m.heal()
until(lambda: m.status("ship-1")["map_version"] == m.status(other)["map_version"])
try:
    until(lambda: m.ok(other, "LRANGE", "jobs", 0, -1) == jobs, 70)
except TimeoutError:
    pass
left: list[str] = m.ok(other, "LRANGE", "jobs", 0, -1)
links = [link["cell"] for link in m.status("ship-1")["links"] if link["up"]]
if left != jobs:
    [m.ok("ship-1", "GET", f"k{i}") for i in range(200)]
    time.sleep(8)
    print("once the ship has used every range:", m.ok(other, "LRANGE", "jobs", 0, -1))
verdict(
    left == jobs,
    f"of {len(jobs)} jobs the list has {left}; its homes are {m.locate('jobs', other)['replicas']}, and the ship is linked to {links}",
)
