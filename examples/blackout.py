"""A ship and a camp change the same five keys while they cannot reach each other, and then merge.

Run `make example`, or with the program built and redis-py installed, `python3 examples/blackout.py`.
"""

import redis
from local_cluster import LocalCluster

SHIPMENT, RICE, CREW, NEEDS, ROUTES = (f"{{coast}}:{name}" for name in ("shipment", "rice", "crew", "needs", "routes"))


def show(title: str, cell: redis.Redis) -> None:
    _weight, route = cell.execute_command("EDGE.PATH", 1, ROUTES, "Mombasa", "Garissa")
    print(title)
    print("  shipment:", cell.json().get(SHIPMENT))
    print("  rice:", cell.get(RICE))
    print("  crew:", sorted(cell.smembers(CREW)))
    print("  needs:", cell.zrange(NEEDS, 0, -1, desc=True))
    print("  route:", route)


def plan_at_the_depot(depot: redis.Redis) -> None:
    depot.json().set(SHIPMENT, "$", {"status": "loading", "crates": 40, "seen_at": ["Mombasa"]})
    depot.set(RICE, 500)
    depot.sadd(CREW, "Amina", "Juma", "Otieno")
    depot.zadd(NEEDS, {"water": 5, "tents": 7})
    depot.execute_command("EDGE.ADD", ROUTES, "Mombasa", "Garissa", 20)


def work_on_the_ship(ship: redis.Redis) -> None:
    ship.json().set(SHIPMENT, "$.status", "landed")
    ship.json().arrappend(SHIPMENT, "$.seen_at", "Lamu")
    ship.incrby(RICE, 100)
    ship.srem(CREW, "Juma", "Otieno")
    ship.zincrby(NEEDS, 2, "water")
    ship.execute_command("EDGE.ADD", ROUTES, "Mombasa", "Lamu", 9)


def work_at_the_camp(camp: redis.Redis) -> None:
    camp.json().numincrby(SHIPMENT, "$.crates", -2)
    camp.decrby(RICE, 120)
    camp.sadd(CREW, "Juma", "Zawadi")  # The ship's removal of Juma has not seen this, so he stays.
    camp.zincrby(NEEDS, 3, "water")
    camp.zadd(NEEDS, {"insulin": 9})
    camp.execute_command("EDGE.ADD", ROUTES, "Lamu", "Garissa", 6)


def main() -> None:
    with LocalCluster(core=["depot"], field={"ship": ["{coast}"], "camp": ["{coast}"]}) as cluster:
        depot, ship, camp = map(cluster.connect, ("depot", "ship", "camp"))
        plan_at_the_depot(depot)
        depot.wait(2, 0)  # Until both field cells have the plan on their disks.
        show("depot, before the blackout", depot)

        cluster.stop("depot")  # The ship and the camp were linked only through it.
        work_on_the_ship(ship)
        work_at_the_camp(camp)
        show("ship, in the dark", ship)
        show("camp, in the dark", camp)

        cluster.start("depot")
        ship.wait(2, 0)
        camp.wait(2, 0)
        for name in ("depot", "ship", "camp"):
            show(f"{name}, after the blackout", cluster.connect(name))


if __name__ == "__main__":
    main()
