// Does what tallies.py does, with ioredis in cluster mode.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

const [host, port, mode] = ["127.0.0.1", Number(process.argv[2]), process.argv[3]];
const HASH_COUNT = 50;

const client = new Cluster([{ host, port }]);
client.on("error", () => {});

/** @param {string[]} command */
async function once(...command) {
  const [token, deadline] = [randomUUID(), Date.now() + 60_000];
  for (;;) {
    try {
      return await client.call("MESH", ["ONCE", token, ...command]);
    } catch (error) {
      if (String(error).includes("write has run")) return null;
      const isFinal = /: (ERR|WRONGTYPE|NOPERM|NOAUTH|CROSSSLOT|MISCONF|OOM|SHORT|EXECABORT) /.test(String(error));
      if (isFinal || Date.now() > deadline) throw error;
    }
    await sleep(500);
  }
}

/** @type {(batch: import("ioredis").ChainableCommander, key: string, order: string) => Promise<void>} */
async function run(batch, key, order) {
  for (const [error] of (await batch.hincrby(key, order, 1).hlen(key).exec()) ?? []) {
    if (error) throw error;
  }
}

/** @type {Record<string, (key: string, order: string) => Promise<unknown>>} */
const shapes = {
  single: (key, order) => client.hincrby(key, order, 1),
  pipeline: (key, order) => run(client.pipeline(), key, order),
  transaction: (key, order) => run(client.multi(), key, order),
  once: (key, order) => once("HINCRBY", key, order, "1"),
};

/** @param {string} shape */
async function placeOrders(shape) {
  for (let number = 0; !process.stdin.readableEnded; number++) {
    const [key, order] = [`tally-${number % HASH_COUNT}`, `ioredis/${mode}/${shape}/${number}`];
    const outcome = await shapes[mode === "once" ? mode : shape](key, order)
      .then(async () => ((await client.hexists(key, order)) ? "ok" : "stale"))
      .catch((error) => {
        console.error(order, String(error));
        return "failed";
      });
    await new Promise((resolve) => process.stdout.write(`${outcome} ${order}\n`, resolve));
    await sleep(2);
  }
}

process.stdin.resume();
await Promise.all(["single", "pipeline", "transaction"].map(placeOrders));
process.exit();
