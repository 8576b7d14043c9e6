"""An ioredis process waits in BLPOP, and sends 1 MB of SETs on the same connection. It is killed. 10 s later an element is pushed.
There is no other fault. The element must stay in the list, as it does in Valkey. With `control` the SETs are 30 kB."""

from rig import *

WORKER = """const client = new (require("ioredis"))({port: +process.argv[1], password: process.argv[2]});
client.on("ready", () => { client.blpop(process.argv[3], 0); setTimeout(() => { for (let i = 0; i < +process.argv[4]; i++) client.set("note" + i, "x".repeat(1000)) }, 300); setTimeout(() => console.log("sent"), 1300) })"""
net = Net(3)
lists = [f"jobs{i}" for i in range(6)]
for key, cell in zip(lists, net.depots * 2):
    worker = subprocess.Popen(
        ["node", "-e", WORKER, str(net.port[cell]), PASSWORD, key, "30" if CONTROL else "1000"], stdout=subprocess.PIPE
    )
    try:
        assert worker.stdout.readline() == b"sent\n"
    finally:
        worker.kill()
        worker.wait()
time.sleep(10)
c = net.c("d1")
for key in lists:
    assert c("RPUSH", key, "job") == 1
time.sleep(15)
lost = sum(c("LPOP", key) is None for key in lists)
verdict(not lost, f"{lost} of 6 elements went to a worker that had been dead for over 10 s, and have not come back")
