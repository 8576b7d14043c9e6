"""A ship boots in port before its volume is mounted on data/, and then sails. Its temporary folder is read-only, as its root file system may be.

It takes 100 writes in the dark after the mount, and is later restarted cleanly. Those must reach the depot.
`control` leaves the temporary folder writable. Needs root.
"""

from volumes import *

own_network()
ship = Ship()
m = ship.m
if not CONTROL:
    sh(f"mount -t tmpfs -o ro none {ship.scratch}")
ship.link.heal()
ship.start()
m.settle()
ship.link.cut()
time.sleep(1)
ship.mount()
time.sleep(15)
ship.write("after")
time.sleep(5)
process = m.p["ship-1"]
m.stop("ship-1")
print("SIGTERM ends it with", process.returncode)
ship.show_log("starting again", "error:")
ship.start()
time.sleep(3)
ship.link.heal()
until(lambda: ship.count("before", "depot-1") == ship.count("after", "depot-1") == 100, 60)
counts = [ship.count(word, "depot-1") for word in ("before", "after")]
verdict(
    counts == [100, 100],
    f"the depot has {counts[0]} of 100 writes from before the boot, and {counts[1]} of 100 from after the mount",
)
