"""One depot gives a counter a deadline that passes before its reply. Another sees the counter expire, and then starts it anew.
The new count must stay. The line between those two takes 100 ms each way. `at` uses EXPIREAT, 50 ms before a whole second.
`control` starts the counter anew only after the reply."""

from rig import *

net = Net(3, relayed=("depots",))
net.lines[frozenset(("d1", "d2"))].delay = 0.1
first, second = net.c("d1"), net.c("d2")
time.sleep(12)  # Writes then take the quicker way, through the third depot.
keys = [f"hits{number}" for number in range(12 if "at" in sys.argv else 40)]
for key in keys:
    first("INCRBY", key, 1000)
    until(lambda: second("GET", key) == "1000")
    if "at" in sys.argv:
        time.sleep((0.95 - now()) % 1)
    setter = spawn(first, *(("EXPIREAT", key, int(now()) + 1) if "at" in sys.argv else ("PEXPIRE", key, 50)))
    while second("GET", key) is not None:
        time.sleep(0.001)
    if CONTROL:
        setter.join()
    assert second("INCRBY", key, 7) == 7
    setter.join()
time.sleep(1.5)
shown = {key: [net.ask(depot, "GET", key) for depot in net.depots] for key in keys}
lost = {key: it for key, it in shown.items() if it != ["7"] * 3}
verdict(not lost, f"{len(lost)} of {len(keys)} new counts are not 7 at each depot: {lost}")
