"""No fault. Two connections of a depot that lacks the tag count one key, one of them under tokens. A third takes a lock of that tag now and then.
Both get the same numbers (P159). In the control neither uses tokens. With `multi` the second sends a transaction over two slots, and no tokens."""

import collections
import sys

from rig import CONTROL, Net, now, spawn, time, verdict

net = Net(4)
time.sleep(4)
depot = next(it for it in net.depots if it not in net.homes("{t0}n"))
tags = [tag for tag in (f"{{t{i}}}" for i in range(12)) if depot not in net.homes(tag + "n")]
numbers: list[tuple[str, int]] = []
end = now() + 12


def count(is_plain: bool) -> None:
    client = net.c(depot)
    while now() < end:
        key = tags[int(now() * 2) % len(tags)] + "n"
        if is_plain:
            reply = client("INCR", key)
        elif "multi" in sys.argv:
            reply = client.pipe([("MULTI",), ("INCR", key), ("SET", "{other}", 1), ("EXEC",)])[-1][0]
        else:
            reply = client("MESH", "ONCE", now(), "INCR", key)
        numbers.extend([(key, reply)] * isinstance(reply, int))
        time.sleep(0.02 * (now() * 1000 % 1))


threads = [spawn(count, True), spawn(count, CONTROL)]
while now() < end:
    for tag in tags:
        net.ask(depot, "SET", tag + "lock", 1, "NX", "PX", 100)
    time.sleep(1)
for thread in threads:
    thread.join()
twice = sum(times > 1 for times in collections.Counter(numbers).values())
verdict(twice == 0, f"{twice} of {len(numbers)} numbers were given twice")
