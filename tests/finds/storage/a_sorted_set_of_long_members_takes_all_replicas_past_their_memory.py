"""Two depots with `--memory 256MiB` take 34,000 members of 4 kB into one sorted set, 100 at a time, as a schedule of jobs does.
Neither may pass its memory (P51). The control spreads the members over 100 keys."""

from rig import *

COUNT, SIZE, LIMIT = (int(os.environ.get(*x)) for x in (("COUNT", 34_000), ("SIZE", 4000), ("MIB", 256)))
net, worst = Net(depots=2, copies=2, flags=lambda n: ("--memory", f"{LIMIT}MiB")), {}
for at in range(0, COUNT, 2000):
    net.load(
        "d1",
        (
            ("ZADD", f"schedule{i % 100 if CONTROL else ''}", i, os.urandom(SIZE // 2).hex())
            for i in range(at, at + 2000)
        ),
    )
    time.sleep(1)
    peaks = net.peaks()
    print(at + 2000, peaks)
    worst = {n: max(p, worst.get(n, 0)) for n, p in peaks.items()}
verdict(max(worst.values()) <= LIMIT, f"with --memory {LIMIT}MiB the cells took {worst} MiB")
