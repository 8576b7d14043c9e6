"""A ship with `--memory 64MiB` holds nothing, and another holds 60 tags, so each tag is a range. One client of the first reads one key
of each tag, 66,000 times. The ship must stay within its memory (P51). The control sends as many reads to one tag."""

from rig import *

TAGS, READS, LIMIT = [f"{{t{i}}}" for i in range(int(os.environ.get("TAGS", 60)))], 66_000, 64
net = Net(depots=2, copies=2, ships=[[], TAGS], flags=lambda n: ("--memory", f"{LIMIT}MiB") if n == "s1" else ())
for k in TAGS:
    net.ok("d1", "SET", k, "v")
net.level()
time.sleep(2)
c = net.c("s1")
print("at first", net.memory("s1"))
for k in TAGS:
    batch = encode(("GET", TAGS[0] if CONTROL else k)) * 1000
    for _ in range(READS // 1000):
        c.s.sendall(batch)
        assert c.f.read(7000) == b"$1\r\nv\r\n" * 1000
c.close()
print("after the reads", net.memory("s1"))
time.sleep(REST := int(os.environ.get("REST", 30)))
m = net.memory("s1")
verdict(
    m["RssAnon"] <= LIMIT,
    f"{REST} s after the reads the ship has {m['RssAnon']} MiB beside its code, with --memory {LIMIT}MiB",
)
