"""A large value rots at its only home. A dark ship has the only sound copy, and its whole courier file is unpacked there, with exit 0.
The depot must then have the value. The control links the ship instead."""

from rot import *

m = Net(1, [["{a}"]])
value = os.urandom(200_000)
m.ok("depot-1", "SET", "{a}doc", value)
m.sync(key="{a}sync")
settle(m, "depot-1")
m.level()
assert has(m, "ship-1", "{a}doc", value)
m.cut("ship-1")
rot(m, "depot-1", value)
until(lambda: (m.c("depot-1")("GET", "{a}doc"), m.status("depot-1")["lost_key_count"])[1] == 1)
time.sleep(5)
said: str = m.heal() or "linked" if CONTROL else m.courier("ship-1", "depot-1")
try:
    until(lambda: has(m, "depot-1", "{a}doc", value), 30)
except TimeoutError:
    pass
verdict(has(m, "depot-1", "{a}doc", value), f"{said}; the depot says: {m.c('depot-1')('STRLEN', '{a}doc')}")
