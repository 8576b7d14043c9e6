"""A ship stays linked, but its links may carry only the queue's tag. A depot's worker must get no id whose job is still on the ship.

By default the ship is at its daily quota. With `neighbour`, it reaches the core through a ship that holds only the queue, and has a `sync_limit`.
"""

from cells import *

if "neighbour" in sys.argv:
    relay = f'name="ship-1"\npeer="127.0.0.1:{free_port()}"\nneighbors=["ship-2"]\n' + (
        "" if CONTROL else 'sync_limit="400kbit"\n'
    )
    edit = lambda text: text.replace('name="ship-1"\n', relay).replace(
        'name="ship-2"\n', 'name="ship-2"\nneighbors=["ship-1"]\n'
    )
    m = Mesh(1, [["{queue}"], ["{queue}", "{jobs}"]], edit=edit)
    depot, ship = m.c(), m.c("ship-2")
    m.link["ship-2"].cut()
    time.sleep(15)
    lift = m.link["ship-2"].heal
else:
    m = Mesh(1, [["{queue}", "{jobs}"]])
    depot, ship = m.c(), m.c("ship-1")
    assert (
        depot("MESH", "PRIORITY", "{queue}", 10)
        == depot("MESH", "LIMIT", "ship-1", "DAILY", "1GB" if CONTROL else "1MB", "MINPRIORITY", 10)
        == "OK"
    )
    time.sleep(3)
    for i in range(30):
        ship("SET", f"{{jobs}}photo:{i}", os.urandom(100_000))
        time.sleep(0.1)
    assert CONTROL or until(lambda: m.status("ship-1")["at_quota"], 30) is not None
    time.sleep(5)
    lift = lambda: depot("MESH", "LIMIT", "ship-1", "OFF")

for i in range(20):
    assert ship.pipe(
        [("MULTI",), ("HSET", f"{{jobs}}job:{i}", "task", "unload"), ("RPUSH", "{queue}ids", i), ("EXEC",)]
    )[-1] == [1, i + 1]
jobs = {}


def work():
    id = depot("LPOP", "{queue}ids")
    if id is not None and not isinstance(id, Err):
        task = Err()
        for _ in range(10):
            if isinstance(task, Err):
                task = depot("HGET", f"{{jobs}}job:{id}", "task")
        jobs[id] = task
    return len(jobs) == 20


until(work, 30)
lift()
until(work, 60)
done = list(jobs.values()).count("unload")
verdict(done == 20, f"{len(jobs)} of 20 ids were popped, and {done} had their jobs")
