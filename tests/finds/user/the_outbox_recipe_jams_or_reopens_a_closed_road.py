"""The outbox of modelling.md, as printed, with its worker restarted whenever it dies.

`jam` (the default): one entry is refused for good, here since a depot has meanwhile cancelled the shipment that it edits. The worker
dies on it at each start, and no later entry ever runs. `road`: an update that the ship queued before a depot closed that road with
MESH FINAL opens it again, and no conflict is listed. With `control` the depot removes nothing.
"""

from cells import *

ROAD = "road" in sys.argv[1:]
fleet = Fleet(3, {"ship-7": ["{ship-7}"]})
depot, ship = (redis.Redis("127.0.0.1", fleet.ports[cell], password=fleet.password) for cell in ("depot-1", "ship-7"))
depot.xgroup_create("{ship-7}outbox", "core", "0", mkstream=True)
depot.execute_command("EDGE.ADD", "{west}roads", "Lamu", "Garissa", 6)
depot.execute_command("JSON.SET", "{west}shipment:12", "$", '{"status":"packed"}')
fleet.cut("ship-7")
first = (
    ["EDGE.ADD", "{west}roads", "Lamu", "Garissa", 7]
    if ROAD
    else ["JSON.SET", "{west}shipment:12", "$.status", '"late"']
)
for command in first, ["INCRBY", "{west}delivered", 5]:
    ship.xadd("{ship-7}outbox", dict(enumerate(command)))
if not CONTROL:
    depot.execute_command(
        "MESH", "FINAL", *(["EDGE.DEL", "{west}roads", "Lamu", "Garissa"] if ROAD else ["DEL", "{west}shipment:12"])
    )
fleet.heal("ship-7")
for start in range(5):
    try:
        for since in ("0", ">"):
            for stream, entries in depot.xreadgroup("core", "worker", {"{ship-7}outbox": since}, count=10, block=2000):
                for entry, words in entries:
                    depot.execute_command("MESH", "ONCE", stream + entry, *words.values())
                    depot.pipeline().xack(stream, "core", entry).xdel(stream, entry).execute()
    except redis.ResponseError as error:
        print("the worker dies:", error)
if ROAD:
    road = depot.execute_command("EDGE.GET", "{west}roads", "Lamu", "Garissa")
    verdict(
        CONTROL or not road,
        f"the road is {road}, and the conflicts are {fleet.mesh('depot-1', 'CONFLICTS', '{west}roads')}",
    )
verdict(
    depot.get("{west}delivered") == b"5",
    f"after 5 starts of the worker, delivered is {depot.get('{west}delivered')} and {depot.xlen('{ship-7}outbox')} entries wait",
)
