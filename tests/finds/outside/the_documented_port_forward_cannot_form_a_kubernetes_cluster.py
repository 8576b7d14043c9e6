"""Three pods with the addresses of deploy/kubernetes/cluster.toml and no first-start, each in a network namespace with a pod's hosts file.

`kubectl port-forward` dials localhost within the pod's namespace, and docs/installing.md sends its two commands that way.
The pods must become ready. `control` sends them to the pod's own address instead. Needs root.
"""

import urllib.request

from cells import *

own_network()
sh("mount -t tmpfs none /run; ip link add pods type bridge; ip address add 10.244.0.1/24 dev pods; ip link set pods up")
pods = {f"depot-{i}": f"10.244.0.{10 + i}" for i in range(3)}
full = lambda n: f"{n}.depots.relief.svc.cluster.local"
cell = lambda n: (
    f'[[cell]]\nname="{n}"\ntier="core"\npeer="{full(n)}:7400"\nclient="{full(n)}:7379"\nhttp="0.0.0.0:7380"\n'
)
m = Mesh(0, start=False, edit=lambda text: text + "".join(map(cell, pods)))
open(m.dir + "/hosts", "w").write(
    "127.0.0.1 localhost\n::1 localhost\n" + "".join(f"{address} {full(n)} {n}\n" for n, address in pods.items())
)
sh(f"mount --bind {m.dir}/hosts /etc/hosts")
atexit.register(sh, "umount /etc/hosts")
for n, address in pods.items():
    sh(f"ip netns add {n}; ip link add {n} master pods up type veth peer eth0 netns {n}")
    sh(f"ip -n {n} address add {address}/24 dev eth0; ip -n {n} link set eth0 up; ip -n {n} link set lo up")
    os.unlink(m.home(n) + "/first-start")
    m.start(n, before=["nsenter", f"--net=/run/netns/{n}"])
assert until(lambda: all(R(7379, 5, address)("PING") for address in pods.values()), 30) is not None
time.sleep(5)
SEND = "import sys; from cells import R; c = R(7379, 20, sys.argv[1]); print(c('MESH', 'RESTOREVOTERS'), c('MESH', 'UPGRADE', 'FINISH'))"
sent = subprocess.run(
    ["nsenter", "--net=/run/netns/depot-0", sys.executable, "-Bc", SEND, pods["depot-0"] if CONTROL else "localhost"],
    cwd=os.path.dirname(os.path.abspath(__file__)),
    capture_output=True,
    text=True,
)
print("the two commands give:", (sent.stdout + sent.stderr).strip().splitlines()[-1])
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def ready_count():
    return sum(
        until(lambda: direct.open(f"http://{it}:7380/ready", timeout=1).status == 200, 0.1) is not None
        for it in pods.values()
    )


until(lambda: ready_count() == 3, 30)
count = ready_count()
verdict(count == 3, f"{count} of 3 pods are ready")
