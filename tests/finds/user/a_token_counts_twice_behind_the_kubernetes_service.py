"""installing.md sends clients to one Service for all depots. It keeps a client at one depot only while that is up. A depot dies just
after it has run an order, before the reply is delivered. `once()` of resending.md, unchanged, is connected to the next depot, which
has the first run and still runs the order again. A small sticky balancer stands in for the Service. With `control` the address
always leads to the same depot, which restarts.
"""

import select
import uuid

from cells import *


def once(client, *command):
    token, deadline = uuid.uuid4().hex, time.monotonic() + 60
    while True:
        try:
            return client.execute_command("MESH", "ONCE", token, *command)
        except redis.RedisError as error:
            is_lost = isinstance(error, redis.ConnectionError | redis.TimeoutError)
            may_pass = is_lost or str(error).startswith(("UNCERTAIN", "BEHIND", "NOTREADY", "NOREPLICA", "OVERLOAD"))
            if not may_pass or time.monotonic() > deadline:
                raise
        time.sleep(0.5)


fleet, failed = Fleet(3), threading.Event()
fleet.ask("depot-1", "SET", "{stock}rice", 100), fleet.ask("depot-1", "WAIT", 2, 5000)
listener = socket.create_server(("127.0.0.1", 0))


def serve():
    while True:
        near, _ = listener.accept()
        with (
            near,
            socket.create_connection(
                ("127.0.0.1", fleet.ports["depot-2" if failed.is_set() and not CONTROL else "depot-1"])
            ) as far,
        ):
            while readable := select.select([near, far], [], [])[0]:
                if not (data := readable[0].recv(65536)):
                    break
                (far if readable[0] is near else near).sendall(data)
                if b"ONCE" in data and not failed.is_set():
                    until(lambda: fleet.ask("depot-2", "GET", "{stock}rice") == "60")
                    fleet.stop("depot-1", kill=True), failed.set()
                    if CONTROL:
                        fleet.start("depot-1"), fleet.settle()
                    break


threading.Thread(target=serve, daemon=True).start()
reply = once(redis.Redis(*listener.getsockname(), password=fleet.password), "DECRBY", "{stock}rice", 40)
if not CONTROL:
    fleet.start("depot-1")
fleet.settle(), time.sleep(3)
values = {fleet.ask(depot, "GET", "{stock}rice") for depot in fleet.depots}
verdict(
    values == {"60"},
    f"one DECRBY 40 from 100 replied {reply} and left {values}; conflicts: {fleet.mesh('depot-2', 'CONFLICTS', '{stock}rice')}",
)
