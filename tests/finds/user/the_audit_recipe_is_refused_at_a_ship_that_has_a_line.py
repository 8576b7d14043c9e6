"""`XADD {east}audit MAXLEN ~ 1000000 * ...`, as modelling.md prints it, works at a dark ship. A minute after the ship gets a thin
line it is refused there and at every depot, until the whole stream has crossed. With `control` MAXLEN is left out, and all work.
"""

from cells import *

TRIM = [] if CONTROL else ["MAXLEN", "~", 1000000]
fleet = Fleet(3, {"ship-7": ["{east}"]})
fleet.cut("ship-7")
for cell in "ship-7", "depot-1":
    pipeline = fleet.client(cell).pipeline(transaction=False)
    for _ in range(12000):
        pipeline.execute_command("XADD", "{east}audit", *TRIM, "*", "site", cell, "note", os.urandom(200).hex())
    pipeline.execute()
time.sleep(3)
fleet.lines["ship-7"].rate = 25000
fleet.lines["ship-7"].heal()
time.sleep(60)
replies = [
    (cell, fleet.ask(cell, "XADD", "{east}audit", *TRIM, "*", "site", cell, "issued", 30))
    for _ in range(2)
    for cell in ("ship-7", "depot-1", "depot-2")
]
print(*replies, sep="\n")
refused = [cell for cell, reply in replies if reply.startswith("-")]
verdict(
    not refused,
    f"{len(refused)} of {len(replies)} audit entries refused, {refused.count('ship-7')} of them at the ship that holds the key",
)
