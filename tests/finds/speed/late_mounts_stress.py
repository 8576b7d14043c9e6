"""A dark ship takes writes while its volume is mounted late, and is then killed or stopped. All answered writes must reach the core.
Usage: late_mounts_stress.py STEP...  Steps: mount, umount, kill, stop, start, write, backup, heal, cut, level, delete, wait."""

import hashlib

from rig import *

net, saved = Net(depots=1, ships=[["{a}"]], flags=lambda n: ("--memory", "64MiB")), 0
data, volume = net.home("s1") + "/data", net.dir + "/volume"
os.mkdir(volume)
net.cut("s1")


def value(i: int) -> str:
    return hashlib.shake_128(b"%d" % i).hexdigest([20, 400, 2000][i % 3])


for step in sys.argv[1:]:
    if step == "mount":
        subprocess.run(["mount", "--bind", volume, data], check=True)
        net.mounts.append(data)
    elif step == "umount":
        subprocess.run(["umount", "-l", net.mounts.pop()], check=True)
    elif step in ("kill", "stop", "cut", "heal", "backup"):
        getattr(net, step)("s1")
    elif step == "level":
        net.heal()
        net.level()
        until(lambda: not net.status("s1")["handovers_waiting"])
        time.sleep(2)
        net.level()
        net.cut("s1")
    elif step == "delete":
        subprocess.run(f"rm -r {data}.covered-*", shell=True, check=True)
    elif step == "wait":
        time.sleep(6)
    elif step == "start":
        net.start("s1")
        until(lambda: net.status("s1"), 30, net.log("s1"))
    elif step == "write":
        for _ in range(40):
            net.load(
                "s1", [x for i in range(saved, saved + 200) for x in [("SET", f"{{a}}{i}", value(i)), ("INCR", "{a}n")]]
            )
            saved += 200
            time.sleep(0.08)
    print(step, sorted(os.listdir(net.home("s1"))), flush=True)
net.heal()
net.level()
until(lambda: not net.status("s1")["handovers_waiting"])
time.sleep(2)
net.level()
found = {
    n: (sum(got == value(i) for i in range(saved) for got in [c("GET", f"{{a}}{i}")]), int(c("GET", "{a}n") or 0))
    for n in net.cells
    for c in [net.c(n)]
}
print(*[line[:250] for line in net.log("s1").splitlines() if " ERROR " in line], sep="\n")
verdict(all(x == (saved, saved) for x in found.values()), f"{saved} answered, found {found}")
