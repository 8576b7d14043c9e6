"""Two depots with `--memory 256MiB` have a list of 300 jobs of 100 kB. A ship's client pops them all in one command, and the ship's line
drops the answer. The client gets `UNCERTAIN`, so the jobs must go back (P153). The control pops 50."""

from rig import *

COUNT, SIZE, LIMIT = (int(os.environ.get(*x)) for x in (("COUNT", 300), ("SIZE", 100_000), ("MIB", 256)))
net = Net(depots=2, copies=2, ships=[[]], flags=lambda n: ("--memory", f"{LIMIT}MiB") if n != "s1" else ())
net.load("d1", (("RPUSH", "jobs", b"%06d" % i + os.urandom(SIZE)) for i in range(COUNT)), max(1, 1_000_000 // SIZE))
time.sleep(2)
net.level()
c = net.c("s1")
assert c("LPOP", "jobs")[:6] == "000000"
time.sleep(1)
net.cut("s1", way="in")
reply = c("LPOP", "jobs", 50 if CONTROL else COUNT)
assert isinstance(reply, Err)
print("reply:", reply)
time.sleep(1)
left = lambda: [net.ok(n, "LLEN", "jobs") for n in net.depots]
print("while the line is down:", left())
net.heal()
try:
    until(lambda: left() == [COUNT - 1] * 2, 75)
except TimeoutError:
    pass
verdict(
    left() == [COUNT - 1] * 2, f"of {COUNT - 1} saved jobs the client got none, and the depots' lists have {left()}"
)
