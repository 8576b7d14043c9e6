"""The only depot is restored, and lacks a write that a dark ship still has. It takes that ship's `--changes` file without a word.

The write is a neighbour's. With `control` it is the ship's own, and the file is refused, as the manual says.
"""

from cells import *

m = Net(1, [["{east}", "{west}"], ["{east}"]], [(1, 2)])
m.sync(key="{east}sync")
time.sleep(3)
backup = m.backup("depot-1")
m.c("ship-1" if CONTROL else "ship-2")("SET", "{east}delivery", "done")
until(lambda: all(m.c(n)("GET", "{east}delivery") for n in m.p))
m.level()
time.sleep(12)
for ship in m.ships:
    m.cut(ship)
m.restore("depot-1", backup)
m.ok("depot-1", "GET", "x")
file = m.dir + "/file"
m.must("courier", "pack", file, "--dir", m.home("ship-1"), "--changes")
run = m.cli("courier", "unpack", file, "--dir", m.home("depot-1"))
value = m.ok("depot-1", "GET", "{east}delivery")
verdict(
    run.returncode or value,
    f"the unpacking gave {(run.stdout + run.stderr).strip().replace(m.dir, '')!r}, and the depot has {value}",
)
