"""resharding.md: "A field cell syncs each range with one home, so its backlog crosses its link once."

A ship has the outbox of modelling.md: one urgent entry, and then 60 photos of 50 kB. Its line carries 50 kB/s, and drops for a second
every 10 s. After a drop the ship often takes another home, which has none of the pieces so far, and begins the key again. No entry
shows until one home has them all. With `value` it is one string of 3 MB, of which sync.md says that a cut "loses only the pieces in
flight". With `keys` each photo has a key of its own, which passes. With `control` the line does not drop.
"""

from cells import *

KEY, PHOTOS, SIZE = "{ship-7}outbox", 60, 50000
fleet = Fleet(3, {"ship-7": ["{ship-7}"]})
line, ship = fleet.lines["ship-7"], fleet.client("ship-7")
fleet.cut("ship-7")
ship.xadd(KEY, dict(enumerate(["INCRBY", "{west}delivered", 5])))
if "value" in sys.argv[1:]:
    ship.set("{ship-7}video", os.urandom(PHOTOS * SIZE))
for i in range(0 if "value" in sys.argv[1:] else PHOTOS):
    if "keys" in sys.argv[1:]:
        ship.set(f"{{ship-7}}photo:{i}", os.urandom(SIZE))
    else:
        ship.xadd(KEY, dict(enumerate(["SET", f"{{west}}photo:{i}", os.urandom(SIZE)])))
time.sleep(2)
line.rate, before, began = 50000, line.bytes[0], time.time()
line.heal()
while (
    not (done := until(lambda: not fleet.mesh("ship-7", "UNSENT", 0)["keys"], 10, must=False))
    and time.time() - began < 240
):
    print(
        f"{time.time() - began:3.0f} s: sent {line.bytes[0] - before}, staged",
        [fleet.mesh(d, "STATUS")["staged_bytes"] for d in fleet.depots],
    )
    if not CONTROL:
        line.cut(), time.sleep(1), line.heal()
ratio = (line.bytes[0] - before) / (PHOTOS * SIZE)
verdict(
    done and ratio < 1.5,
    f"{'sent' if done else 'still unsent'} after {time.time() - began:.0f} s, and {ratio:.2f} times the outbox's bytes have crossed",
)
