"""A depot with `--memory 256MiB` has 3,000 values of 200 kB. One `HMGET` asks for all, or with HOW=multi one transaction gives each a deadline.
It may refuse, but must stay within its memory (P51). The control names 100 at a time."""

from rig import *

HOW, COUNT, LIMIT = os.environ.get("HOW", "hmget"), 3000, 256
net = Net(depots=1, copies=1, flags=lambda n: ("--memory", f"{LIMIT}MiB"))
names, step = [f"scan:{i}" for i in range(COUNT)], 100 if CONTROL else COUNT
net.load("d1", ((*(("HSET", "scans") if HOW == "hmget" else ("SET",)), k, os.urandom(200_000)) for k in names), 10)
time.sleep(3)
net.peaks()
c = net.c("d1")
for some in (names[at : at + step] for at in range(0, COUNT, step)):
    reply = (
        c("HMGET", "scans", *some)
        if HOW == "hmget"
        else c.pipe([("MULTI",), *(("EXPIRE", k, 9999) for k in some), ("EXEC",)])[-1]
    )
    time.sleep(0.3)
peak = net.peaks()["d1"]
verdict(
    peak <= LIMIT,
    f"with --memory {LIMIT}MiB the depot took {peak} MiB, and replied: {reply if isinstance(reply, Err) else f'{len(reply)} elements'}",
)
