"""A cell backs up a write that it has not sent, and loses its disk. `backup --keep` must keep that backup until the write is back.
Then the slot moves away (argument `ship`: the hold is released), and the next backup runs. The control moves nothing."""

from cells import *

m = Net(3, [["{a}"]], head="copies=2")
place = m.locate("{a}x")
shelf = m.dir + "/backups"
other: str = next(d for d in m.depots if d not in place["replicas"])
cell: str = "ship-1" if "ship" in sys.argv else place["replicas"][0]


def nightly() -> None:
    print(m.must("backup", "--dir", m.home(cell), "--to", shelf, "--keep", 1))


m.sync(key="{a}sync")
m.cut(cell)
time.sleep(6)
assert m.ok(cell, "SET", "{a}x", "saved") == "OK"
nightly()
m.wipe(cell, False)
m.heal()
m.start(cell)
m.level()
nightly()
if not CONTROL and cell in m.ships:
    m.ok(other, "MESH", "RELEASE", cell, "{a}")
    until(lambda: cell not in m.locate("{a}x", cell)["replicas"])
elif not CONTROL:
    m.must("move", place["slot"], cell, other, "--wait", "--port", m.port[other])
    time.sleep(2)
nightly()
is_kept: bool = os.path.exists(shelf + "/backup.json")
value = m.ok(other, "GET", "{a}x")
verdict(
    is_kept or value == "saved", f"the cluster has {value!r}, and the only backup with the write is kept: {is_kept}"
)
