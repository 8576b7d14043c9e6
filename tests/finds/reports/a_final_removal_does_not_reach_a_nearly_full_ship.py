"""A linked ship has only its own room left, where others' deletions must still merge. A depot closes a road with `MESH FINAL`.

The control removes the road plainly. With `counter` or `deadline`, it is a plain `DEL` of a counter, or of a key whose life was renewed,
and the control is that of a string. It needs root, for its mount.
"""

from cells import *

own_network()
key = "{east}road"
m = Mesh(1, [["{east}"]], start=False)
data = m.home("ship-1") + "/data"
os.mkdir(data)
sh(f"mount -t tmpfs -o size=200m none {data}")
atexit.register(lambda: sh(f"umount -l {data}"))
m.start("depot-1")
m.start("ship-1")
m.settle()
depot, ship = m.c(), m.c("ship-1")
ship("MESH", "READS", "LOCAL")
if "counter" in sys.argv:
    writes, removal = [("SET" if CONTROL else "INCRBY", key, 5)], ("DEL", key)
elif "deadline" in sys.argv:
    writes, removal = (
        [("SET", key, 5)] if CONTROL else [("SET", key, 5, "EX", 5000), ("EXPIRE", key, 6000)],
        ("DEL", key),
    )
else:
    writes, removal = (
        [("EDGE.ADD", key, "Lamu", "Garissa", 6)],
        (() if CONTROL else ("MESH", "FINAL")) + ("EDGE.DEL", key, "Lamu", "Garissa"),
    )
depot.pipe(writes)
time.sleep(13)
assert ship("EXISTS", key) == 1
space = os.statvfs(data)
sh(f"fallocate -l {space.f_bavail * space.f_frsize - (16 << 20)} {data}/other")
time.sleep(3)

assert depot(*removal) == 1
took = until(lambda: ship("EXISTS", key) == 0, 70)
assert m.ask("ship-1", "SET", "{east}own", 1) == "OK"
linked = m.ask("ship-1", "EXISTS", key)
m.link["ship-1"].cut()
until(lambda: m.ask("ship-1", "EXISTS", key) in (0, 1), 40)
dark = m.ask("ship-1", "EXISTS", key)
verdict(
    took is not None and dark == 0,
    ("not merged in 70 s" if took is None else f"merged in {took:.1f} s")
    + f"; EXISTS at the ship gives {str(linked).split()[0]}, and in the dark {dark}",
)
