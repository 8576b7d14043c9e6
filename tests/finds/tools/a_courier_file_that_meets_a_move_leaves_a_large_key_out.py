"""A slot moves while a depot unpacks a ship's file. The command says that all is merged, and no depot ever shows the large key.

The ship is then given up, as it may be once its file is in. With `control` the move comes just after the unpacking.
"""

from cells import *

m, COUNT = Net(4, [["{east}"]], direct=True), 200000
m.sync(key="{east}sync")
m.cut("ship-1")
lengths = lambda key: [m.ok(n, "HLEN", key) for n in m.depots]
for attempt in range(6):
    key, file = f"{{east}}manifest:{attempt}", f"{m.dir}/file-{attempt}"
    m.c("ship-1").pipe(
        [("HSET", key, *[x for j in range(i, i + 100) for x in (j, os.urandom(8).hex())]) for i in range(0, COUNT, 100)]
    )
    m.must("courier", "pack", file, "--dir", m.home("ship-1"), "--changes")
    place = m.locate(key)
    homes = [n for n in place["replicas"] if n in m.depots]
    new_home = (set(m.depots) - set(homes)).pop()
    at = new_home if attempt % 2 else homes[0]
    unpack = subprocess.Popen(
        [NEW, "courier", "unpack", file, "--dir", m.home(at)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if CONTROL:
        unpack.wait()
    else:
        until(lambda: unpack.poll() is not None or any(m.status(n)["staged_bytes"] for n in m.depots))
    assert m.ok(homes[1], "MESH", "MOVE", place["slot"], homes[0], new_home) == "OK"
    print(f"at {at}: {unpack.communicate()[0].strip()}; exit {unpack.returncode}")
    if unpack.returncode:
        m.must("courier", "unpack", file, "--dir", m.home(homes[1]))
    until(lambda: not any(slot["moving"] for slot in m.mesh(homes[1], "SLOTS")), 60, "the move")
    try:
        until(lambda: lengths(key) == [COUNT] * 4, 65)
    except TimeoutError:
        break
else:
    verdict(True, "each file's key shows at all depots")
print(
    "staged:",
    [m.status(n)["staged_bytes"] for n in m.depots],
    "caught up:",
    [m.status(n)["caught_up"] for n in m.depots],
    "unsent writes:",
    m.mesh(homes[1], "FLEET")[-1]["unsent_writes"],
)
m.ok(homes[1], "MESH", "RETIRE", "ship-1", "FORCE")
time.sleep(5)
print("lost_writes:", m.status(homes[1])["lost_writes"])
verdict(False, f"a minute after the unpacking and the move, the depots have {lengths(key)} of its {COUNT} fields")
