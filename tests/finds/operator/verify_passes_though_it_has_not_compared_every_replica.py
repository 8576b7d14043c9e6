"""`verify` must fail if a cell has yet to be filled or was not reached. Three clusters that it passes:
`empty`: a slot's homes all have empty disks and refuse its keys. `unlisted`: a ship in service differs, and is not in the file.
`released`: a ship that is leaving a range has writes that no home has. The control leaves one sound home, the ship in the file, and its hold."""

from cells import *


def passes(m: Net, file: str) -> bool:
    result = m.cli("verify", file, "--patience", "1s")
    print(result.returncode, result.stdout.strip().splitlines()[-1])
    return result.returncode == 0


m = Net(3, [["{a}"]], head="copies=2")
m.c("depot-1").pipe([("SET", f"k{i}", i) for i in range(300)])
m.sync(key="{a}sync")
time.sleep(2)
assert passes(m, m.toml)
wrong: list[str] = []
m.cut("ship-1")
m.ok("ship-1", "SET", "{a}x", 1)
text = open(m.toml).read()
open(m.dir + "/less.toml", "w").write(text if CONTROL else text[: text.index('[[cell]]\nname="ship-1"')])
if passes(m, m.dir + "/less.toml"):
    wrong.append("unlisted")
if not CONTROL:
    m.ok("depot-1", "MESH", "RELEASE", "ship-1", "{a}")
if passes(m, m.toml):
    wrong.append("released")
m.heal()
m.ok("depot-1", "MESH", "RELEASE", "ship-1", "{a}")
until(lambda: "ship-1" not in m.locate("{a}x")["replicas"])
m.level()
lost = ["depot-2"] if CONTROL else ["depot-2", "depot-3"]
for n in lost:
    m.wipe(n, False)
for n in lost:
    m.start(n)
time.sleep(20)
refused = sum(isinstance(m.c("depot-1")("GET", f"k{i}"), Err) for i in range(12))
print(refused, "of 12 keys are refused")
if passes(m, m.toml) and refused:
    wrong.append("empty")
verdict(not wrong, f"verify passed wrongly for: {wrong}")
