"""A clerk deletes a tally, a crew and a shipment by mistake, while a dark ship adds to each. `undelete` refuses, and says to run it
again once the ship has merged. Then the keys exist with only the ship's part, and are left. The manual's next step, to delete them
and run it again, discards the ship's confirmed writes. With `control` it is run with --force in the dark, which keeps both.
"""

from cells import *

fleet = Fleet(3, {"ship-7": ["{east}"]})
depot, ship = (lambda *words: fleet.ask("depot-1", *words)), (lambda *words: fleet.ask("ship-7", *words))
KEYS = "{east}tally", "{east}crew", "{east}shipment:12"
undelete = lambda *more: print(
    fleet.tool("undelete", "--backup", f"{fleet.dir}/backup", "--match", "{east}*", *more)[1]
)
state = lambda: (depot("GET", KEYS[0]), sorted(depot("SMEMBERS", KEYS[1])), json.loads(depot("JSON.GET", KEYS[2])))
RIGHT = ("105", ["ana", "ben", "cleo"], {"status": "delivered", "kg": 100})
(
    depot("INCRBY", KEYS[0], 100),
    depot("SADD", KEYS[1], "ana", "ben"),
    depot("JSON.SET", KEYS[2], "$", '{"status":"packed","kg":100}'),
)
depot("WAIT", 3, 10000)
fleet.tool("backup", "--dir", fleet.folder("depot-1"), "--to", f"{fleet.dir}/backup")
fleet.cut("ship-7")
ship("INCRBY", KEYS[0], 5), ship("SADD", KEYS[1], "cleo"), ship("JSON.SET", KEYS[2], "$.status", '"delivered"')
depot("DEL", *KEYS)
time.sleep(5)
undelete(*["--force"] if CONTROL else [])
fleet.heal("ship-7")
undelete()
first = state()
if first != RIGHT:
    print("after the second run:", first)
    depot("DEL", *KEYS)
    undelete()
verdict(state() == RIGHT, f"the end is {state()}, and all confirmed writes give {RIGHT}")
