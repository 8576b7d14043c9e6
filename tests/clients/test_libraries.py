"""Libraries that search or queue, unchanged, on six depots."""

import importlib
import os
import subprocess
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

import redis
from local_cluster import LocalCluster
from redis.commands.search import aggregation, field, reducers
from redis.commands.search.index_definition import IndexDefinition
from redis.commands.search.query import Query

SHIPMENTS = [
    {"port": "Lamu", "status": "delayed", "kg": 9, "note": "clean water"},
    {"port": "Lamu", "status": "delayed", "kg": 4, "note": "tents"},
    {"port": "Lamu", "status": "in transit", "kg": 1, "note": "Water pumps"},
    {"port": "Port Sudan", "status": "delayed", "kg": 2, "note": "rice"},
]


class Libraries(unittest.TestCase):
    cluster: LocalCluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(LocalCluster(list("abcdef"), {}, memory="128MiB"))

    def connect(self, protocol: int) -> Any:
        return self.enterContext(redis.Redis.from_url(self.cluster.url("a"), protocol=protocol, decode_responses=True))

    def test_redis_py_searches_and_aggregates(self) -> None:
        client = self.connect(2)
        index: Any = client.ft("py")
        fields = [field.TagField("port"), field.NumericField("kg", sortable=True), field.TextField("note")]
        index.create_index(fields, definition=IndexDefinition(prefix=["py:"]))
        for number, shipment in enumerate(SHIPMENTS):
            client.hset(f"py:{number}", mapping={name: str(value) for name, value in shipment.items()})
        query = Query("@port:{$port} water").sort_by("kg").return_field("kg")
        found = index.search(query, {"port": "lamu"})
        self.assertEqual((found.total, [(it.id, it.kg) for it in found.docs]), (2, [("py:2", "1"), ("py:0", "9")]))
        sums = aggregation.AggregateRequest("*").group_by("@port", reducers.sum("@kg").alias("kg")).sort_by("@kg")
        self.assertEqual(index.aggregate(sums).rows, [["port", "Port Sudan", "kg", "2"], ["port", "Lamu", "kg", "14"]])
        self.assertEqual(index.info()["num_docs"], 4)

        index = self.connect(3).ft("py")
        self.assertEqual([it["id"] for it in index.search(query, {"port": "lamu"})["results"]], ["py:2", "py:0"])
        self.assertEqual([it["extra_attributes"]["kg"] for it in index.aggregate(sums)["results"]], ["2", "14"])
        index.dropindex()
        self.assertRaises(redis.ResponseError, index.info)

    def test_redis_om_finds_hashes_and_documents(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, REDIS_OM_URL=self.cluster.url("a")))
        om: Any = importlib.import_module("redis_om")
        for base in (om.HashModel, om.JsonModel):

            class Shipment(base, index=True):  # type: ignore[call-arg,misc,valid-type]
                port: str = om.Field(index=True)
                status: str = om.Field(index=True)
                kg: int = om.Field(index=True, sortable=True)
                note: str = om.Field(index=True, full_text_search=True)

                class Meta:
                    global_key_prefix = base.__name__

            om.Migrator().run()
            it: Any = Shipment
            saved = [it(**shipment).save() for shipment in SHIPMENTS]
            for condition, weights in [
                ((it.port == "Lamu") & (it.status == "delayed"), [4, 9]),
                ((it.status == "in transit") | (it.kg > 4), [1, 9]),
                (~(it.port == "Lamu"), [2]),
                (it.note % "water", [1, 9]),
                (it.port.startswith("Po"), [2]),
                (it.status << ["in transit", "lost"], [1]),
            ]:
                self.assertEqual([found.kg for found in it.find(condition).sort_by("kg").all()], weights)
                self.assertEqual(it.find(condition).count(), len(weights))
            saved[0].update(status="landed")
            it.find(it.kg < 3).delete()
            self.assertEqual([found.kg for found in it.find(it.status == "delayed").all()], [4])

    def test_node_redis_and_redis_om_search(self) -> None:
        environment = os.environ | {"CELLMESH_URL": self.cluster.url("b")}
        subprocess.run(["node", Path(__file__).parent / "search.js"], env=environment, check=True)

    def test_rq_runs_jobs_under_a_tagged_prefix(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, RQ_KEY_PREFIX="{rq}"))
        rq: Any = importlib.import_module("rq")
        here, there = (self.enterContext(redis.Redis.from_url(self.cluster.url(cell))) for cell in "af")
        jobs = [rq.Queue(connection=here).enqueue("operator.add", number, 3) for number in range(5)]
        self.cluster.wait_until_level()
        rq.SimpleWorker(["default"], connection=there).work(burst=True, logging_level="ERROR")
        self.cluster.wait_until_level()
        self.assertEqual([job.return_value(refresh=True) for job in jobs], [3, 4, 5, 6, 7])
