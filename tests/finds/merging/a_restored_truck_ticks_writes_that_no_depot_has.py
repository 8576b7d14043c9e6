"""Two trucks are dark together, and the radio between them is slow. One is restored from a backup, and forwards its clients' writes to the other while it catches up.
MESH SENT must not give 1 for those, since no depot has them. With `copy` it is stopped, and its folder is copied with nothing lost. In `control` it only restarts."""

from rig import *

net = Net(2, [["{a}"], ["{a}"]], copies=2, neighbors=[("s1", "s2")])
net.ok("d1", "SET", "{a}old", 1)
net.level()
backup = net.backup("s1")
net.cut(net.ships, net.depots)
time.sleep(5)
home = net.home("s1")
if CONTROL:
    net.kill("s1")
elif "copy" in sys.argv:
    net.stop("s1")
    shutil.copytree(home, home + ".copy")
    shutil.rmtree(home)
    os.rename(home + ".copy", home)
else:
    net.wipe("s1", backup)
s2 = net.c("s2")
for i in range(0, 2000, 100):
    s2.pipe([("SET", f"{{a}}photo:{i + j}", os.urandom(2000)) for j in range(100)])
net.thin("s1", 800, ["s2"])
net.start("s1")
until(lambda: net.ask("s1", "SET", "{a}first", 1) == "OK")
s1, began, early, saved = net.c("s1"), now(), [], []
while now() < began + 25:
    key = f"{{a}}delivery:{len(saved)}"
    time.sleep(0.2)
    if s1("SET", key, "done") == "OK":
        saved.append(key)
        s1("MESH", "SENT", key) == [1] and early.append((key, now() - began))
still, listed, page = s1("MESH", "SENT", *saved).count(1), [], {}
while page.get("cursor") != "0":
    page = json.loads(s1("MESH", "UNSENT", page.get("cursor", 0), "MATCH", "{a}delivery:*"))
    listed += page["keys"]
print(
    f"MESH UNSENT lists {len(listed)} of them, and complete is {page['complete']}. WAIT 1 CORE gives {s1('WAIT', 1, 500, 'OWN', 'CORE')}."
)
assert all(net.ask(d, "EXISTS", *saved) == 0 for d in net.depots)
verdict(
    not early,
    f"{len(early)} of {len(saved)} writes that no depot has got a tick"
    + (f", the last after {early[-1][1]:.0f} s, and {still} still have it" if early else ""),
)
