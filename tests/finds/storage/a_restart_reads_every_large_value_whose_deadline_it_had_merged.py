"""Two depots with `--memory 256MiB` have 3,000 strings of 300 kB. A client of d1 gives each a deadline. Once all is merged,
d2 is killed and started again. It must stay within its memory (P51). The control stops it cleanly."""

from rig import *

COUNT, SIZE, LIMIT = (int(os.environ.get(*x)) for x in (("COUNT", 3000), ("SIZE", 300_000), ("MIB", 256)))
net = Net(depots=2, copies=2, flags=lambda n: ("--memory", f"{LIMIT}MiB"))
keys = [f"file:{i}" for i in range(COUNT)]
net.load("d1", (("SET", k, os.urandom(SIZE)) for k in keys), max(1, 2_000_000 // SIZE))
net.level(t=200)
time.sleep(12)
net.peaks()
net.load("d1", [("EXPIRE", k, 9999) for k in keys])
until(lambda: net.ask("d2", "TTL", keys[-1]) > 0)
net.level()
print("peaks while merging", net.peaks())
(net.stop if CONTROL else net.kill)("d2")
net.start("d2")
net.level(t=200)
peak = net.peaks()["d2"]
verdict(peak <= LIMIT, f"with --memory {LIMIT}MiB the start took {peak} MiB")
