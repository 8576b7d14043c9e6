"""A ship boots in port before its volume is mounted on data/, and sails. The volume has root's lost+found, as each one of ext4 does.

After the mount and a clean restart, the dark ship must still show the writes that it has answered, or refuse their keys.
`control` leaves that folder out. With `small`, it is left out too, and the temporary folder has only 64 KiB free. Needs root.
"""

from volumes import *

own_network()
ship = Ship()
m = ship.m
if CONTROL:
    pass
elif "small" in sys.argv:
    sh(f"mount -t tmpfs -o size=64k,mode=1777 none {ship.scratch}")
else:
    os.mkdir(ship.volume + "/lost+found", 0o700)
time.sleep(1)
ship.link.heal()
ship.start()
m.settle()
assert (
    m.ask("ship-1", "INCRBY", "{east}rice", 100) == 100
    and until(lambda: m.ask("depot-1", "GET", "{east}rice") == "100") is not None
)
time.sleep(3)
ship.link.cut()
time.sleep(1)
ship.write("dark")
assert m.ask("ship-1", "INCRBY", "{east}rice", 11) == 111
ship.mount()
time.sleep(12)
assert m.ask("ship-1", "GET", "{east}rice") == "111"
process = m.p["ship-1"]
m.stop("ship-1")
print("SIGTERM ends it with", process.returncode)
ship.start()
time.sleep(20)
rice, count = m.ask("ship-1", "GET", "{east}rice"), ship.count("dark")
ship.show_log("starting again", "cannot be merged")
ship.link.heal()
took = until(lambda: m.ask("ship-1", "GET", "{east}rice") == "111" and ship.count("dark", "depot-1") == 100, 60)
print("once it is linked, all is back" if took is not None else "the link does not bring them back")
is_right = all(isinstance(seen, Err) or seen == saved for seen, saved in ((rice, "111"), (count, 100)))
verdict(
    is_right,
    f"in the dark, the counter of 111 reads {rice}, and {count} of the 100 keys that were written in the dark exist",
)
