"""A depot and two ships issue blankets through a blackout, while a dashboard follows. All work is done as `clerk`.

Run `make example`, or with the program built and redis-py installed, `python3 examples/relief.py`.
"""

import json
from typing import Any

import redis
from local_cluster import LocalCluster, wait_until

CLERK = """
[[user]]
name = "clerk"
password = "change-me-too"
rules = "~{stock}* ~{east}* +@read +@write +@transaction +@connection"
"""
BLANKETS, ORDERS = "{stock}blankets", "{stock}orders"
SHIPS = ("ship-7", "ship-8")


def mesh(cell: redis.Redis, *arguments: object) -> Any:
    return json.loads(cell.execute_command("MESH", *arguments))


def issue(cell: redis.Redis, order: str, count: int) -> str:
    """The order's name is its token, so sending it again takes nothing more."""
    try:
        left = cell.execute_command("MESH", "ONCE", order, "STOCK.TAKE", BLANKETS, count)
    except redis.ResponseError as error:
        if not str(error).startswith("SHORT"):
            raise
        return f"{order}: refused, the share is short"
    cell.hset(ORDERS, order, count)  # Each order has a field of its own, so no ship overwrites another's.
    return f"{order}: issued {count}, and {left} are left here"


class Dashboard:
    """Reads only the keys that have changed."""

    def __init__(self) -> None:
        self.cursor, self.total, self.orders = "0", 0, dict[Any, Any]()

    def refresh(self, cell: redis.Redis) -> None:
        has_more = True
        while has_more:
            page = mesh(cell, "CHANGES", self.cursor, "MATCH", "{stock}*")
            total, orders = self.total, self.orders
            if BLANKETS in page["keys"] or page["rescan"]:
                total = cell.execute_command("STOCK.GET", BLANKETS)[0]
            if ORDERS in page["keys"] or page["rescan"]:
                orders = dict(sorted(cell.hgetall(ORDERS).items()))
            self.cursor, self.total, self.orders, has_more = page["cursor"], total, orders, page["more"]
        print(f"dashboard: {self.total} blankets; orders {self.orders}")


def ship_states(depot: redis.Redis) -> list[str]:
    return [cell["state"] for cell in mesh(depot, "FLEET") if cell["tier"] == "field"]


def main() -> None:
    holds = {ship: ["{stock}"] for ship in SHIPS}
    with LocalCluster(core=["depot"], field=holds, password="change-me", users=CLERK) as cluster:
        depot, *ships = (cluster.sign_in(cell, "clerk", "change-me-too") for cell in ("depot", *SHIPS))
        depot.execute_command("STOCK.ADD", BLANKETS, 100)
        for name in SHIPS:
            depot.execute_command("STOCK.GIVE", BLANKETS, name, 40)
        depot.wait(2, 4000)  # Until both ships have their shares on their disks.
        dashboard = Dashboard()
        dashboard.refresh(depot)

        cluster.stop("depot")  # The ships were linked only through it.
        print(issue(ships[0], "order-1", 30))
        print(issue(ships[0], "order-1", 30))
        print(issue(ships[1], "order-2", 35))
        print(issue(ships[1], "order-3", 35))

        cluster.start("depot")
        cluster.wait_until_caught_up()
        wait_until("the depot to list both ships as linked", lambda: ship_states(depot) == ["linked", "linked"])
        print("fleet:", ship_states(depot))
        print(issue(ships[1], "order-4", 20))  # Linked again, it gets what it lacks from the depot.
        ships[1].wait(1, 4000)
        dashboard.refresh(depot)


if __name__ == "__main__":
    main()
