// Does what orders.py does, with ioredis or node-redis. The library's name is a fourth argument.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Redis } from "ioredis";
import { createClient } from "redis";

const [host, port, tag, mode, library] = ["127.0.0.1", Number(process.argv[2]), ...process.argv.slice(3)];
const [orders, manifest] = [`${tag}orders`, `${tag}manifest`];

/** @type {(send: (words: string[]) => Promise<unknown>, ...command: string[]) => Promise<unknown>} */
async function once(send, ...command) {
  const [token, deadline] = [randomUUID(), Date.now() + 60_000];
  for (;;) {
    try {
      return await send(["ONCE", token, ...command]);
    } catch (error) {
      const isFinal = /: (ERR|WRONGTYPE|NOPERM|NOAUTH|CROSSSLOT|MISCONF|OOM|SHORT|EXECABORT) /.test(String(error));
      if (isFinal || Date.now() > deadline) throw error;
    }
    await sleep(500);
  }
}

/** @typedef {Record<string, (order: string) => Promise<unknown>>} Shapes */

/** @type {(send: Parameters<typeof once>[0]) => Shapes} */
const withTokens = (send) => ({
  once: (order) => once(send, "HINCRBY", orders, order, "1"),
  malformed: () => once(send, "HINCRBY", orders, "1"),
});

/** @returns {Shapes} */
function withIoredis() {
  const plain = () => new Redis(port, host);
  const withoutResends = () => new Redis(port, host, { maxRetriesPerRequest: 0 });
  const client = mode === "no-resend" ? withoutResends() : plain();
  client.on("error", () => {});
  /** @type {(batch: import("ioredis").ChainableCommander, order: string) => Promise<void>} */
  const run = async (batch, order) => {
    for (const [error] of (await batch.hincrby(orders, order, 1).strlen(manifest).exec()) ?? []) {
      if (error) throw error;
    }
  };
  return {
    single: (order) => client.hincrby(orders, order, 1),
    pipeline: (order) => run(client.pipeline(), order),
    transaction: (order) => run(client.multi(), order),
    ...withTokens((words) => client.call("MESH", words)),
  };
}

/** @returns {Promise<Shapes>} */
async function withNodeRedis() {
  const client = createClient({ url: `redis://${host}:${port}` });
  await client.on("error", () => {}).connect();
  return {
    single: (order) => client.hIncrBy(orders, order, 1),
    pipeline: (order) => client.multi().hIncrBy(orders, order, 1).strLen(manifest).execAsPipeline(),
    transaction: (order) => client.multi().hIncrBy(orders, order, 1).strLen(manifest).exec(),
    ...withTokens((words) => client.sendCommand(["MESH", ...words])),
  };
}

const shapes = library === "ioredis" ? withIoredis() : await withNodeRedis();
process.stdin.resume();

/** @param {string} shape */
async function placeOrders(shape) {
  for (let number = 0; !process.stdin.readableEnded; number++) {
    const order = `${library}/${mode}/${shape}/${number}`;
    const outcome = await shapes[mode === "once" ? mode : shape](order).then(
      (reply) => {
        assert.ok(mode !== "once" || reply === 1);
        return "ok";
      },
      () => "failed",
    );
    await new Promise((resolve) => process.stdout.write(`${outcome} ${order}\n`, resolve));
    await sleep(10);
  }
}

// An error that will not pass ends the tries. The field's name is missing here.
if (mode === "once") await assert.rejects(shapes.malformed(""), /ERR wrong number/);
await Promise.all(["single", "pipeline", "transaction"].map(placeOrders));
process.exit();
