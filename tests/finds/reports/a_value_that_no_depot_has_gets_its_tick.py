"""One bit of an unsent value goes bad on a ship's disk. `MESH SENT` must not give 1 while no depot has that value.

With `neighbour` the bad disk is a relay's, and the ship that wrote the value still has it whole.
"""

import glob

from cells import *

has_neighbour, key, form = "neighbour" in sys.argv, "{east}form:7", os.urandom(8000)
relay = f'name="ship-1"\npeer="127.0.0.1:{free_port()}"\nneighbors=["ship-2"]\n'
edit = lambda text: text.replace('name="ship-1"\n', relay).replace(
    'name="ship-2"\n', 'name="ship-2"\nneighbors=["ship-1"]\n'
)
m = Mesh(1, [["{east}"]] * 2, edit=edit) if has_neighbour else Mesh(1, [["{east}"]])
writer = "ship-2" if has_neighbour else "ship-1"
for link in m.link.values():
    link.cut()
for i in range(20):
    assert m.ask(writer, "SET", f"{{east}}form:{i}", form if i == 7 else os.urandom(8000)) == "OK"
has_form = lambda cell: m.ask(cell, "GET", key) == form.decode("latin-1")
assert until(lambda: has_form("ship-1"), 30) is not None
time.sleep(13)
for ship in m.link:
    m.stop(ship)

found = [
    (path, open(path, "rb").read().find(form[4000:4040])) for path in glob.glob(m.home("ship-1") + "/data/store/*.blob")
]
((path, at),) = [it for it in found if it[1] > 0]
if not CONTROL:
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(bytes([form[4000] ^ 1]))
m.start("ship-1")
m.link["ship-1"].heal()
assert until(lambda: m.ask("depot-1", "STRLEN", "{east}form:19") == 8000) is not None
time.sleep(15)
if has_neighbour:
    m.link["ship-1"].cut()
    m.start("ship-2")
    assert until(lambda: has_form("ship-2"), 30) is not None
    time.sleep(15)

tick, unsent = m.ask(writer, "MESH", "SENT", key), json.loads(m.ask(writer, "MESH", "UNSENT", 0))
at_depot = "the value" if has_form("depot-1") else repr(m.ask("depot-1", "GET", key))[:60]
verdict(
    tick != [1] or at_depot == "the value",
    f"MESH SENT gives {tick}, MESH UNSENT lists {unsent['keys']} with complete {unsent['complete']}, and the depot gives {at_depot}",
)
