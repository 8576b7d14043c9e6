"""A list has only parked ids, so it reads as absent. `GETDEL` gives nil there, and so must change nothing. The control sends `DEL`."""

from cells import *

m = Mesh(1, [["{queue}", "{jobs}"]])
depot, ship = m.c(), m.c("ship-1")
# The quota only lets the ids cross ahead of their jobs, as a cut in mid-backlog can.
assert (
    depot("MESH", "PRIORITY", "{queue}", 10)
    == depot("MESH", "LIMIT", "ship-1", "DAILY", "1MB", "MINPRIORITY", 10)
    == "OK"
)
time.sleep(3)
for i in range(30):
    ship("SET", f"{{jobs}}photo:{i}", os.urandom(100_000))
    time.sleep(0.1)
assert until(lambda: m.status("ship-1")["at_quota"], 30) is not None
time.sleep(5)
for i in range(5):
    ship.pipe([("MULTI",), ("HSET", f"{{jobs}}job:{i}", "task", "unload"), ("RPUSH", "{queue}ids", i), ("EXEC",)])
time.sleep(4)
m.link["ship-1"].cut()
time.sleep(12)
assert depot("LPOP", "{queue}ids") is None

reply = depot("DEL" if CONTROL else "GETDEL", "{queue}ids")
depot("MESH", "LIMIT", "ship-1", "OFF")
m.link["ship-1"].heal()
until(lambda: depot("LLEN", "{queue}ids") == 5, 40)
left = depot("LLEN", "{queue}ids")
verdict(left == 5, f"the reply was {reply}, and {left} of 5 ids came back with their ship")
