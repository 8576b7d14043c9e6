"""The audit trail of modelling.md. A ship returns over 200 kbit/s with 6,000 entries, which need about 50 s.

reading-ahead.md: for the first minute a read answers at once, and every command follows that rule. merging.md: until the last piece
has come, the cell reads and writes the key as it was. But a worker that keeps its connection gets BEHIND within seconds and until the
whole stream has crossed, though it was given no entry of the ship. A new connection is answered meanwhile.
With `idle` nobody adds entries, as in an outbox, and it begins after 10 s. With `control` the ship stays dark.
"""

from cells import *

fleet = Fleet(3, {"ship-7": ["{east}"]})
fleet.ask("depot-1", "XGROUP", "CREATE", "{east}audit", "accounts", 0, "MKSTREAM")
until(lambda: fleet.ask("ship-7", "EXISTS", "{east}audit") == 1)
fleet.cut("ship-7")
pipeline = fleet.client("ship-7").pipeline(transaction=False)
for _ in range(6000):
    pipeline.xadd("{east}audit", {"site": "ship-7", "note": os.urandom(200).hex()})
pipeline.execute()
time.sleep(3)
if not CONTROL:
    fleet.lines["ship-7"].rate = 25000
    fleet.lines["ship-7"].heal()
worker, began, refused, answered = fleet.client("depot-1"), time.time(), [], 0
while (age := time.time() - began) < 25:
    if "idle" not in sys.argv[1:]:
        fleet.ask("depot-2", "XADD", "{east}audit", "*", "site", "depot-2")
    try:
        for _, entries in worker.xreadgroup("accounts", "clerk", {"{east}audit": ">"}, count=10):
            assert all(words["site"] == "depot-2" for _, words in entries)
            worker.xack("{east}audit", "accounts", *(entry for entry, _ in entries))
        answered += 1
    except redis.ResponseError as error:
        refused.append(age)
        fresh = fleet.ask("depot-1", "XREADGROUP", "GROUP", "accounts", "other", "STREAMS", "{east}audit", ">")
        print(f"{age:4.1f} s: {error}; a new connection gets {str(fresh)[:50]}")
    time.sleep(1)
verdict(
    not refused,
    f"{len(refused)} turns of the worker refused and {answered} answered in the first 25 s"
    + (f", from second {refused[0]:.0f} on" if refused else ""),
)
