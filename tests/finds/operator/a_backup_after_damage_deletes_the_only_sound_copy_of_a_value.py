"""A lone depot (argument `ship`: a dark ship) has a sound backup. Then one large value rots. The next backup fails, and says to restart and
back up again. That one must neither delete the sound backup, nor (argument `all`: no `--keep`) be restored silently in its place.
A ship finds the damage at its start, so none of its backups fails. The control makes no backup after the damage."""

from rot import *

m = Net(1, [["{a}"]] * ("ship" in sys.argv))
cell: str = [*m.depots, *m.ships][-1]
shelf, value = m.dir + "/backups", os.urandom(200_000)


def nightly() -> None:
    result = m.cli("backup", "--dir", m.home(cell), "--to", shelf, *([] if "all" in sys.argv else ["--keep", 1]))
    print(result.returncode, result.stdout, result.stderr)


if m.ships:
    m.cut(cell)
assert m.ok(cell, "SET", "{a}doc", value) == "OK"
settle(m, cell)
m.ok(cell, "PING")
time.sleep(5)
nightly()
rot(m, cell, value)
time.sleep(5)
if not CONTROL:
    nightly()
    until(lambda: m.status(cell)["lost_key_count"] == 1)
    m.restart(cell)
    time.sleep(10)
    nightly()
m.wipe(cell, False)
restore = m.cli("restore", "--dir", m.home(cell), "--from", shelf)
print(restore.returncode, restore.stdout, restore.stderr)
is_kept: bool = os.path.exists(shelf + "/backup.json")
if restore.returncode:
    verdict(is_kept, "the restore asks which backup is meant")
m.start(cell)
m.ok(cell, "PING")
time.sleep(12)
verdict(
    is_kept and has(m, cell, "{a}doc", value),
    f"the sound backup is kept: {is_kept}; after the restore: {m.c(cell)('STRLEN', '{a}doc')}",
)
