"""Photos with a life of 30 s overfill one replica's disk. Once all have expired, every cell must get its room back and merge again.

That replica is a ship, or with `depot` one of three homes. The control gives it a disk that they fit. It needs root, for its mount.
"""

from cells import *

own_network()
small = "depot-3" if "depot" in sys.argv else "ship-1"
m = Mesh(3, start=False) if "depot" in sys.argv else Mesh(1, [["{east}"]], start=False)
data = m.home(small) + "/data"
os.mkdir(data)
sh(f"mount -t tmpfs -o size={900 if CONTROL else 120}m none {data}")
atexit.register(lambda: sh(f"umount -l {data}"))
for cell in m.port:
    m.start(cell)
m.settle()
depot, reader = m.c(), m.c(small)
reader("MESH", "READS", "LOCAL")
for i in range(1700):
    assert depot("SET", f"{{east}}photo:{i}", os.urandom(100_000), "EX", 30) == "OK"
    time.sleep(0.005)
time.sleep(31)
assert depot("SET", "{east}order", "sail") == "OK"


def megabytes(cell):
    return int(subprocess.run(["du", "-sm", m.home(cell)], capture_output=True, text=True).stdout.split()[0])


took = until(
    lambda: time.sleep(2) or (all(megabytes(cell) < 50 for cell in m.port) and reader("GET", "{east}order") == "sail"),
    160,
)
sizes = ", ".join(f"{cell} has {megabytes(cell)} MB" for cell in m.port)
verdict(
    took is not None,
    f"{took or 160:.0f} s after the last deadline {sizes}, and {small} reads a later order as {reader('GET', '{east}order')}",
)
