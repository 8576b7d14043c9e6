"""ship-2 has lost its line, and reaches only ship-1, which has a `MESH LIMIT` and so carries nothing for it. There `bob` leaves a crew that
the core deletes by mistake. `undelete` must refuse (P178), and `export` must name ship-2 (P120). The control also cuts the two ships apart."""

from cells import *

m = Net(1, [["{a}"], ["{a}", "{b}"]], [(1, 2)])
at = ("--port", m.port["depot-1"])
m.ok("depot-1", "MESH", "LIMIT", "ship-1", "RATE", "10mbit")
m.ok("depot-1", "SADD", "{b}crew", "ann", "bob")
m.sync(key="{a}sync")
until(lambda: m.c("ship-2")("SCARD", "{b}crew") == 2)
backup = m.backup("depot-1")
m.cut("ship-2", *([] if CONTROL else ["depot-1"]))
time.sleep(6)
assert (
    m.ok("ship-2", "SREM", "{b}crew", "bob") == 1
    and m.ok("ship-2", "SET", "{b}new", 1) == "OK"
    and m.ok("depot-1", "DEL", "{b}crew") == 1
)
export = m.cli("export", m.dir + "/all.jsonl", *at)
print("export:", export.returncode, export.stdout, export.stderr)
is_told: bool = export.returncode != 0 or "ship-2" in export.stderr or "{b}new" in open(m.dir + "/all.jsonl").read()
undelete = m.cli("undelete", "--backup", backup, "--match", "{b}*", *at)
print("undelete:", undelete.returncode, undelete.stdout, undelete.stderr)
m.heal()
m.sync(key="{b}sync")
crew: list[str] = m.ok("ship-2", "SMEMBERS", "{b}crew")
verdict(
    is_told and "bob" not in crew, f"the export has or names ship-2's write: {is_told}; the crew at the end: {crew}"
)
