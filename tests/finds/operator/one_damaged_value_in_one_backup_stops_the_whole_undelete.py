"""depot-1 is backed up, with exit 0, while it waits for a rotten value. depot-2's backup has it. After `FLUSHALL`, `undelete` from both
must bring all keys back, since it merges the backups. The control names them in the other order."""

from rot import *

m = Net(2, head="copies=2")
value = os.urandom(200_000)
c = m.c("depot-1")
c("SET", "doc", value)
c.pipe([("SET", f"k{i}", i) for i in range(2000)])
settle(m, "depot-1")
m.level()
sound = m.backup("depot-2")
m.cut("depot-1")
rot(m, "depot-1", value)
until(lambda: (m.c("depot-1")("GET", "doc"), m.status("depot-1")["lost_key_count"])[1] == 1)
time.sleep(5)
backups: list[str] = [m.backup("depot-1"), sound]
m.heal()
m.level()
assert m.ok("depot-1", "FLUSHALL") == "OK"
for attempt in range(2):
    result = m.cli(
        "undelete", "--backup", *backups[:: -1 if CONTROL else 1], "--match", "*", "--port", m.port["depot-1"]
    )
count: int = m.ok("depot-1", "DBSIZE")
verdict(count == 2001, f"{count} of 2001 keys are back after two runs: {(result.stdout + result.stderr).strip()}")
