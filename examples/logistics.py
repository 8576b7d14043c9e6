"""Queries by field, on a dark ship and at the depot right after the merge."""

from typing import Any

import redis
from local_cluster import LocalCluster, wait_until
from redis.commands.search import reducers
from redis.commands.search.aggregation import AggregateRequest
from redis.commands.search.query import Query

SHIPMENTS = (
    "FT.CREATE shipments ON JSON PREFIX 1 shipment: SCHEMA $.port AS port TAG $.status AS status TAG "
    "$.commodity AS commodity TAG $.kg AS kg NUMERIC $.due AS due NUMERIC SORTABLE"
)
TRUCKS = "FT.CREATE trucks ON HASH PREFIX 1 truck: SCHEMA at GEO"


def report(title: str, cell: redis.Redis) -> None:
    delayed = cell.ft("shipments").search(Query("@port:{Lamu} @status:{delayed}").sort_by("due").no_content())
    totals = cell.ft("shipments").aggregate(AggregateRequest().group_by(["@commodity"], reducers.sum("@kg")))
    near = cell.ft("trucks").search(Query("@at:[40.90 -2.27 50 km]").no_content())
    print(title)
    print("  delayed for Lamu, soonest first:", [shipment.id for shipment in delayed.docs])
    print("  kilograms:", {row[1]: int(row[3]) for row in totals.rows})
    print("  trucks within 50 km of Lamu:", [truck.id for truck in near.docs])


def main() -> None:
    with LocalCluster(core=["depot"], field={"ship": ["{coast}"], "camp": ["{coast}"]}) as cluster:
        depot, ship, camp = map(cluster.connect, ("depot", "ship", "camp"))
        for definition in (SHIPMENTS, TRUCKS):
            depot.execute_command(*definition.split())
        for number, commodity in enumerate(["rice", "tents", "rice"]):
            shipment: dict[str, Any] = {
                "port": "Lamu",
                "status": "planned",
                "commodity": commodity,
                "kg": 100,
                "due": 9 - number,
            }
            depot.json().set(f"shipment:{{coast}}:{number}", "$", shipment)
        depot.hset("truck:{coast}:1", "at", "39.67,-4.05")
        depot.wait(2, 0)
        wait_until("the indexes", lambda: ship.ft("trucks").info())
        report("depot, before the blackout", depot)

        cluster.stop("depot")
        ship.json().set("shipment:{coast}:0", "$.status", "delayed")
        ship.json().numincrby("shipment:{coast}:0", "$.kg", 50)
        camp.json().set("shipment:{coast}:2", "$.status", "delayed")
        camp.json().numincrby("shipment:{coast}:0", "$.kg", -20)
        camp.hset("truck:{coast}:1", "at", "40.70,-2.39")
        ship.execute_command("MESH", "QUERIES", "HELD")  # The rest of the cluster is out of reach.
        report("ship, in the dark", ship)

        cluster.start("depot")
        ship.wait(2, 0)
        camp.wait(2, 0)
        report("depot, after the blackout", cluster.connect("depot"))


if __name__ == "__main__":
    main()
