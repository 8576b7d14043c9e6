"""After a late mount and a kill, the operator deletes data.covered-*. Its links lie beneath the mount and stay, so the next start before a mount fails.
The control stops the ship cleanly, which leaves no such folder."""

import glob

from rig import *

net = Net(depots=1, ships=[["{a}"]])
data, volume = net.home("s1") + "/data", tempfile.mkdtemp(dir=net.dir)
net.cut("s1")
net.ok("s1", "SET", "{a}k", 1)
subprocess.run(["mount", "--bind", volume, data], check=True)
until(lambda: glob.glob(volume + "/*.handover"))
(net.stop if CONTROL else net.kill)("s1")
net.heal()
net.start("s1")
net.level()
until(lambda: not net.status("s1")["handovers_waiting"])
for folder in glob.glob(data + ".covered-*"):
    shutil.rmtree(folder)
net.stop("s1")
subprocess.run(["umount", data], check=True)
net.start("s1")
time.sleep(3)
verdict(net.p["s1"].poll() is None, net.log("s1").splitlines()[-1])
