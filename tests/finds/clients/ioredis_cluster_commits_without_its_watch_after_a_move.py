"""ioredis in cluster mode, on its defaults, sends WATCH and GET. The key's slot moves, and another client changes the key.
MULTI; SET; EXEC must then give nil. With `control` nothing moves. It needs node, with ioredis on NODE_PATH."""

from rig import *

PROGRAM = """
const { Cluster } = require("ioredis"), [port, password] = process.argv.slice(1);
const client = new Cluster([{ host: "127.0.0.1", port }], { redisOptions: { password } }), lines = require("readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const say = (it) => { console.log(JSON.stringify(it)); return lines.next(); };
(async () => {
  await client.watch("{a}balance");
  const balance = Number(await client.get("{a}balance"));
  await say(balance);
  await say(await client.multi().set("{a}balance", balance - 10).exec().catch(String));
  process.exit();
})();
"""
net = Net(4)
leader = net.leader("{a}")
other = next(d for d in net.depots if d not in net.homes("{a}"))
net.ok(other, "SET", "{a}balance", 100)
net.level()
time.sleep(1)
node = subprocess.Popen(
    ["node", "-e", PROGRAM, str(net.port[other]), PASSWORD],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    bufsize=1,
)
net.p["node"] = node
assert json.loads(node.stdout.readline()) == 100
if not CONTROL:
    assert net.ok(other, "MESH", "MOVE", net.locate("{a}")["slot"], leader, other) == "OK"
    net.settled()
assert net.ok(other, "INCRBY", "{a}balance", 50) == 150
time.sleep(1)
node.stdin.write("\n")
reply = json.loads(node.stdout.readline())
time.sleep(1)
balance = net.ok(other, "GET", "{a}balance")
verdict(
    balance == "150",
    f"EXEC gave {reply} after another client had raised the watched 100 to 150, and the balance is {balance}",
)
