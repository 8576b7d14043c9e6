"""A dark ship starts before its volume is mounted on data/. The volume has root's lost+found, as each one of ext4 does.

The ship must start again on it by itself, and serve its keys. `control` leaves that folder out. Needs root.
"""

from volumes import *

own_network()
ship = Ship()
if not CONTROL:
    os.mkdir(ship.volume + "/lost+found", 0o700)
time.sleep(1)
ship.start()
time.sleep(3)
ship.mount()
took = until(lambda: ship.count("before") == 100, 60)
ship.show_log("starting again")
verdict(
    took is not None,
    f"the ship served its keys after {took:.0f} s"
    if took
    else f"after 60 s a write gets: {ship.m.ask('ship-1', 'SET', '{east}rice', 40)}",
)
