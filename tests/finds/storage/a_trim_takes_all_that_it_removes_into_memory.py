"""Two depots and a ship with `--memory 256MiB` have a stream of 30,000 entries of 20 kB. One `XTRIM` keeps the last 100.
No cell may pass its memory (P51). The control trims in steps of 500 entries. KIND=list uses `LTRIM`, and KIND=hash `HDEL`."""

from rig import *

KIND, COUNT, SIZE, LIMIT = (
    os.environ.get("KIND", "stream"),
    *(int(os.environ.get(*x)) for x in (("COUNT", 30_000), ("SIZE", 20_000), ("MIB", 256))),
)
net = Net(depots=2, copies=2, ships=[["*"]], flags=lambda n: ("--memory", f"{LIMIT}MiB"))
add = {
    "stream": lambda i: ("XADD", "log", f"{i + 1}-1", "text"),
    "list": lambda i: ("RPUSH", "log"),
    "hash": lambda i: ("HSET", "log", i),
}[KIND]
net.load("d1", ((*add(i), os.urandom(SIZE)) for i in range(COUNT)), max(1, 2_000_000 // SIZE))
net.level(t=200)
print("peaks while loading", net.peaks())
time.sleep(3)
net.peaks()
left, c = COUNT, net.c("d1")
for keep in [*range(COUNT - 500, 100, -500), 100] if CONTROL else [100]:
    reply = c(
        *{
            "stream": ("XTRIM", "log", "MAXLEN", keep),
            "list": ("LTRIM", "log", -keep, -1),
            "hash": ("HDEL", "log", *range(keep, left)),
        }[KIND]
    )
    left = keep
    if isinstance(reply, Err):
        verdict(max((p := net.peaks()).values()) <= LIMIT, f"{reply}; peaks {p}")
    time.sleep(0.3)
until(
    lambda: all(net.ask(n, {"stream": "XLEN", "list": "LLEN", "hash": "HLEN"}[KIND], "log") == 100 for n in net.cells)
)
time.sleep(3)
verdict(max((p := net.peaks()).values()) <= LIMIT, f"with --memory {LIMIT}MiB the trim took the cells to {p} MiB")
