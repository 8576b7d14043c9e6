// Drives the cell at CELLMESH_URL with node-redis, in both protocols. test_clients.py runs it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient, createClientPool } from "redis";

const url = process.env.CELLMESH_URL;
assert.ok(url, "set CELLMESH_URL to a scratch cell");

for (const RESP of /** @type {const} */ ([2, 3])) {
  /** @param {string} name */
  const key = (name) => `{node${RESP}}:${name}`;

  test(`RESP${RESP}: the five models`, async (context) => {
    const client = await createClient({ url, RESP, name: "node" }).connect();
    context.after(() => client.close());

    await client.json.set(key("shipment"), "$", { crates: 2, stops: ["Mombasa"] });
    assert.deepEqual(await client.json.numIncrBy(key("shipment"), "$.crates", 3), [5]);
    assert.deepEqual(await client.json.type(key("shipment"), { path: "$.stops" }), ["array"]);
    assert.deepEqual(await client.json.arrAppend(key("shipment"), "$.stops", "Lamu"), [2]);
    assert.deepEqual(await client.json.get(key("shipment")), { crates: 5, stops: ["Mombasa", "Lamu"] });
    assert.equal(await client.hSet(key("truck"), { driver: "Amina", fuel: 40 }), 2);
    assert.deepEqual({ ...(await client.hGetAll(key("truck"))) }, { driver: "Amina", fuel: "40" });
    assert.equal(await client.incrBy(key("rice"), 7), 7);
    assert.equal(await client.sAdd(key("crew"), ["Amina", "Juma"]), 2);
    assert.deepEqual(await client.sMembers(key("crew")), ["Amina", "Juma"]);
    await client.zAdd(key("needs"), { score: 1.5, value: "water" });
    assert.deepEqual(await client.zRangeWithScores(key("needs"), 0, -1), [{ score: 1.5, value: "water" }]);
    assert.equal(await client.sendCommand(["EDGE.ADD", key("routes"), "a", "b", "2"]), 1);
    await assert.rejects(client.incr(key("crew")), /WRONGTYPE/);

    const found = [];
    for await (const keys of client.scanIterator({ MATCH: key("r*") })) {
      found.push(...keys);
    }
    assert.deepEqual(found.sort(), [key("rice"), key("routes")]);
  });

  test(`RESP${RESP}: pipelines, transactions and a pool`, async (context) => {
    const pool = createClientPool({ url, RESP }, { minimum: 4, maximum: 4 });
    await pool.connect();
    context.after(() => pool.close());

    await Promise.all(Array.from({ length: 200 }, () => pool.incr(key("count"))));
    assert.deepEqual(await pool.multi().incr(key("count")).get(key("count")).execAsPipeline(), [201, "201"]);
    assert.deepEqual(await pool.multi().decr(key("count")).set(key("note"), "x").exec(), [200, "OK"]);
  });
}
