"""A ship with `--memory 128MiB` holds nothing. Its client reads a list of 200 MiB, which depots with the default memory keep.
The ship may refuse, but must stay within its memory (P51). The control reads 10 MiB of it."""

from rig import *

COUNT, LIMIT = int(os.environ.get("COUNT", 2000)), 128
net = Net(depots=2, copies=2, ships=[[]], flags=lambda n: ("--memory", f"{LIMIT}MiB") if n == "s1" else ())
net.load("d1", (("RPUSH", "scans", os.urandom(100 << 10)) for _ in range(COUNT)), 20)
net.level()
net.peaks()
try:
    reply = net.c("s1")("LRANGE", "scans", 0, 99 if CONTROL else -1)
except OSError as e:
    reply = repr(e)
time.sleep(10)
peak = net.peaks()["s1"]
verdict(
    peak <= LIMIT,
    f"with --memory {LIMIT}MiB the ship took {peak} MiB, and replied: {f'{len(reply)} elements' if isinstance(reply, list) else reply}",
)
