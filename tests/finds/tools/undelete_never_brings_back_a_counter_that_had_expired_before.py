"""A counter expires and starts anew, as a quota does. It is backed up and deleted. `undelete` leaves it, for good, and exits with 0.

One depot, no fault. With `control` the first life is ended by DEL, and not by its deadline.
"""

from cells import *

m = Net(1)
c = m.c("depot-1")
c.pipe([("INCRBY", "issued", 5), ("HINCRBY", "depot", "rice", 5)])
for key in ("issued", "depot"):
    c("DEL", key) if CONTROL else c("EXPIRE", key, 1)
time.sleep(2)
c.pipe([("INCRBY", "issued", 40), ("HINCRBY", "depot", "rice", 40), ("HSET", "depot", "manager", "Juma")])
read = lambda: c.pipe([("GET", "issued"), ("HGETALL", "depot")])
saved, backup = read(), m.backup("depot-1")
c("DEL", "issued", "depot")
for _ in range(2):
    run = m.cli("undelete", "--backup", backup, "--match", "*", "--port", m.port["depot-1"])
    print(f"{run.stdout}{run.stderr}exit {run.returncode}")
    time.sleep(3)
verdict(read() == saved, f"the backup has {saved}, and after undelete the cell has {read()}")
