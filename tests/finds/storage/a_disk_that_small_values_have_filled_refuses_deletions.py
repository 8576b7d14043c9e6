"""A dark ship with the default `--memory` writes values of 600 bytes until its disk is full. Its client then deletes half of them.
A full cell must take deletions, and so get room again (P66), without failing meanwhile. The control writes values of 6,000 bytes.
DISK is the volume in MiB. With FREE, it is ext4 and another file leaves only so many MiB of it. With DEPOT=1 the cell is a lone depot.
RATE limits the writes of a second, and FLUSH=1 sends `FLUSHALL` in place of the deletions."""

import glob

from rig import *

DISK, FREE, CELL, SIZE = (
    int(os.environ.get("DISK", 150)) << 20,
    int(os.environ.get("FREE", 0)) << 20,
    "d1" if os.environ.get("DEPOT") else "s1",
    6000 if CONTROL else 600,
)
net = Net(
    depots=1,
    copies=1,
    ships=[["*"]] * (CELL == "s1"),
    disk=lambda n: ((DISK, FREE) if FREE else DISK) if n == CELL else None,
)
net.ok("d1", "MESH", "FLUSH", "ON")
time.sleep(2)
if CELL == "s1":
    net.cut("s1")
c, errors, least = None, {}, DISK


def pipe(commands):
    """Returns the commands that were refused."""
    global c, least
    try:
        c = c or net.c(CELL)
        replies = c.pipe(commands)
    except OSError:
        c, replies = None, [Err("the connection was closed")] * len(commands)
    refused, least = [x for x, r in zip(commands, replies) if isinstance(r, Err)], min(least, net.free(CELL))
    for r in {r[:60] for r in replies if isinstance(r, Err)}:
        errors[r] = errors.get(r, 0) + 1
    if refused:
        time.sleep(0.2)
    return refused


count, began, taken_at = 0, now(), now()
while now() < taken_at + 10:
    if len(pipe([("SET", f"k{count + i}", os.urandom(SIZE)) for i in range(500)])) < 500:
        count, taken_at = count + 500, now()
    time.sleep(max(0, began + count / int(os.environ.get("RATE", 10**9)) - now()))
print(
    f"full after {count} values and {now() - began:.0f} s, with {net.free(CELL) >> 20} MiB free, and {least >> 20} at the least:",
    errors,
)
errors.clear()
left = [("FLUSHALL",)] if os.environ.get("FLUSH") else [("DEL", f"k{i}") for i in range(count // 2)]
total, end = len(left), now() + int(os.environ.get("WAIT", 150))
while left and now() < end:
    left[-500:] = pipe(left[-500:])
print("refusals of deletions:", errors)
while (is_full := bool(pipe([("SET", "new", 1)]))) and now() < end:
    pass
print(
    "the store's log:",
    [
        l[l.find("[") :][:150]
        for f in glob.glob(net.home(CELL) + "/data/store/LOG*")
        for l in open(f, errors="replace")
        if "No space" in l
    ][:2],
)
restarts = net.log(CELL).count("starting again")
verdict(
    not left and not is_full and not restarts,
    f"{total - len(left)} of {total} deletions were taken; the cell {'still refuses' if is_full else 'takes'} writes, "
    f"has {net.free(CELL) >> 20} MiB free, and has restarted itself {restarts} times",
)
