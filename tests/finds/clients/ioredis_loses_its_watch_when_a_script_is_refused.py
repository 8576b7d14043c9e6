"""ioredis, on its defaults, sends WATCH and GET, a script on another key, and then MULTI; SET; EXEC. Its depot is cut off for 3 s during the
script, and another client changes the watched key after that. EXEC must give nil. With `control` SET NX stands in for the script.
It needs node, with ioredis on NODE_PATH."""

from rig import *

PROGRAM = """
const Redis = require("ioredis"), [port, password, control] = process.argv.slice(1);
const client = new Redis({ port, password }), lines = require("readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const say = (it) => { console.log(JSON.stringify(it)); return lines.next(); };
(async () => {
  await client.watch("{a}balance");
  const balance = Number(await client.get("{a}balance"));
  await say(balance);
  const other = control == "True" ? client.set("{a}rate", 1, "NX") : client.eval("return redis.call('INCR', KEYS[1])", 1, "{a}rate");
  await say(await other.catch(String));
  await say(await client.multi().set("{a}balance", balance - 10).exec().catch(String));
  process.exit();
})();
"""
net = Net(3)
cell = net.leader("{a}")
other = next(d for d in net.depots if d != cell)
net.ok(other, "SET", "{a}balance", 100)
net.level()
time.sleep(1)
node = subprocess.Popen(
    ["node", "-e", PROGRAM, str(net.port[cell]), PASSWORD, str(CONTROL)],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    bufsize=1,
)
net.p["node"] = node


def step():
    node.stdin.write("\n")
    return json.loads(node.stdout.readline())


assert json.loads(node.stdout.readline()) == 100
net.cut(cell)
time.sleep(1.1)
threading.Timer(2.9, net.heal).start()
print("the other command:", step())
time.sleep(1)
net.level(*net.depots)
time.sleep(5)
assert net.ok(other, "INCRBY", "{a}balance", 50) == 150
until(lambda: net.ask(cell, "GET", "{a}balance") == "150")
reply = step()
time.sleep(1)
balance = net.ok(other, "GET", "{a}balance")
verdict(
    balance == "150",
    f"EXEC gave {reply} after another client had raised the watched 100 to 150, and the balance is {balance}",
)
