"""A clerk on a ship records deliveries through a blackout, and sees a tick beside each that has reached a depot.

Then the depot cancels one while the ship is dark, and it stays cancelled though the clerk has edited it.

Run `make example`, or with the program built and redis-py installed, `python3 examples/deliveries.py`.
"""

import json

import redis
from local_cluster import LocalCluster, wait_until


def key_of(number: int) -> str:
    return f"{{coast}}delivery:{number}"


def unsent(cell: redis.Redis) -> list[str]:
    """The deliveries with changes that no depot is known to have. It lists removed ones too."""
    cursor, keys = "0", list[str]()
    while True:
        page = json.loads(cell.execute_command("MESH", "UNSENT", cursor, "MATCH", "{coast}delivery:*"))
        cursor, keys = page["cursor"], keys + page["keys"]
        if cursor == "0":
            return sorted(keys)


def show(title: str, cell: redis.Redis, due_ticks: list[int]) -> None:
    """The clerk's screen. It asks no other cell, so it works in the dark."""
    keys = [key_of(number) for number in (1, 2, 3)]
    ticks = cell.execute_command("MESH", "SENT", *keys)
    print(title)
    for key, tick in zip(keys, ticks, strict=True):
        print(" ", "✓" if tick else "…", key, cell.json().get(key) or "(none)")
    print("  still to send:", len(unsent(cell)))
    assert ticks == due_ticks, f"the ticks should be {due_ticks}"


def cancel(cluster: LocalCluster, ship: redis.Redis) -> None:
    """After a plain `DEL`, the clerk's edit would bring the delivery back with just that field."""
    cluster.stop("depot")
    ship.json().set(key_of(3), "$.status", "delayed")
    cluster.stop("ship")
    cluster.start("depot")
    depot = cluster.connect("depot")
    wait_until("the depot to start", lambda: depot.exists(key_of(3)))
    depot.execute_command("MESH", "FINAL", "DEL", key_of(3))

    cluster.start("ship")
    wait_until("the cancellation", lambda: not ship.exists(key_of(3)) and not unsent(ship))
    show("after the depot has cancelled the third", ship, [1, 1, 1])
    [lost] = json.loads(depot.execute_command("MESH", "CONFLICTS", key_of(3)))
    print(f"  too late: {lost['cell']} set {lost['path']} to {lost['value']}")
    assert not depot.exists(key_of(3)), "it should stay cancelled"


def main() -> None:
    with LocalCluster(core=["depot"], field={"ship": ["{coast}"]}) as cluster:
        ship = cluster.connect("ship")
        ship.json().set(key_of(1), "$", {"to": "Lamu", "crates": 12})
        ship.json().set(key_of(2), "$", {"to": "Kiunga", "crates": 5})
        ship.execute_command("WAIT", 1, 0, "CORE")  # Until a depot has both on its disk.
        wait_until("the ticks", lambda: not unsent(ship))
        show("in harbour", ship, [1, 1, 1])

        cluster.stop("depot")
        ship.delete(key_of(2))  # A removal has to be sent too.
        ship.json().set(key_of(3), "$", {"to": "Faza", "crates": 30})
        show("at sea, in the dark", ship, [1, 0, 0])

        cluster.kill("ship")
        cluster.start("ship")
        wait_until("the ship to start", lambda: unsent(ship))
        show("after the ship's power has failed", ship, [1, 0, 0])

        cluster.start("depot")
        wait_until("the ticks", lambda: not unsent(ship))
        show("back in reach", ship, [1, 1, 1])

        cancel(cluster, ship)


if __name__ == "__main__":
    main()
