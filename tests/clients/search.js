// Searches at the cell at CELLMESH_URL with node-redis and redis-om. test_libraries.py runs it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient } from "redis";
import { Repository, Schema } from "redis-om";

const url = process.env.CELLMESH_URL;
assert.ok(url, "set CELLMESH_URL to a scratch cell");

const shipments = [
  { port: "Lamu", kg: 9, note: "clean water", marks: ["cold", "urgent"], at: { longitude: 40.9, latitude: -2.3 } },
  { port: "Lamu", kg: 4, note: "water, clean", marks: ["cold"], at: { longitude: 39.7, latitude: -4 } },
  { port: "Port Sudan", kg: 2, note: "rice", marks: [], at: { longitude: 37.2, latitude: 19.6 } },
];

test("node-redis searches and aggregates", async (context) => {
  const client = await createClient({ url, RESP: 2 }).connect();
  context.after(() => client.close());

  await client.ft.create(
    "node",
    { "$.port": { type: "TAG", AS: "port" }, "$.kg": { type: "NUMERIC", AS: "kg", SORTABLE: true } },
    { ON: "JSON", PREFIX: "node:" },
  );
  await Promise.all(shipments.map((shipment, number) => client.json.set(`node:${number}`, "$", shipment)));
  const found = await client.ft.search("node", "@port:{$port}", { SORTBY: "kg", PARAMS: { port: "lamu" } });
  assert.deepEqual([found.total, ...found.documents.map(({ value }) => value.kg)], [2, 4, 9]);
  const sums = await client.ft.aggregate("node", "*", {
    STEPS: [
      { type: "GROUPBY", properties: "@port", REDUCE: { type: "SUM", property: "@kg", AS: "kg" } },
      { type: "SORTBY", BY: "@kg" },
    ],
  });
  assert.equal(sums.results.map(({ port, kg }) => `${port} ${kg}`).join(), "Port Sudan 2,Lamu 13");
  assert.equal(Number((await client.ft.info("node")).num_docs), 3);
  assert.equal(await client.ft.dropIndex("node"), "OK");
});

for (const dataStructure of /** @type {const} */ (["JSON", "HASH"])) {
  test(`redis-om searches ${dataStructure}`, async (context) => {
    /** @type {any} Its types are those of an older node-redis. */
    const client = await createClient({ url }).connect();
    context.after(() => client.close());

    const schema = new Schema(
      `om${dataStructure}`,
      {
        port: { type: "string" },
        kg: { type: "number", sortable: true },
        note: { type: "text" },
        marks: { type: "string[]" },
        at: { type: "point" },
      },
      { dataStructure },
    );
    const all = new Repository(schema, client);
    await all.createIndex();
    await Promise.all(shipments.map((shipment) => all.save(shipment)));
    /** @param {import("redis-om").Search} search */
    const weights = async (search) => (await search.sortAscending("kg").return.all()).map(({ kg }) => kg);
    /** @param {string} field */
    const where = (field) => all.search().where(field);

    assert.deepEqual(await weights(where("port").eq("Port Sudan").or("kg").gt(4)), [2, 9]);
    assert.deepEqual(await weights(where("note").matches("water")), [4, 9]);
    assert.deepEqual(await weights(where("note").matchesExactly("clean water")), [9]);
    assert.deepEqual(await weights(where("marks").contains("cold").and("marks").not.contains("urgent")), [4]);
    assert.deepEqual(await weights(where("at").inRadius((it) => it.origin(39.6, -4).radius(50).kilometers)), [4]);
    assert.equal(await where("kg").between(2, 4).return.count(), 2);
    assert.equal((await all.search().return.max("kg"))?.kg, 9);
  });
}
