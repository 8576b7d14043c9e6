// Adds 20 jobs named after a site, or runs all that wait and prints their names.

import { randomUUID } from "node:crypto";
import { Queue, Worker } from "bullmq";

const [port, site, ids] = [Number(process.argv[2]), process.argv[3], process.argv[4]];
const options = { prefix: "{east}", connection: { host: "127.0.0.1", port } };

if (site) {
  const queue = new Queue("dispatch", options);
  for (let number = 0; number < 20; number++) {
    await queue.add(`${site}${number}`, {}, ids === "unique" ? { jobId: randomUUID() } : {});
  }
  await queue.close();
} else {
  const worker = new Worker("dispatch", async (job) => console.log(job.name), options);
  await new Promise((resolve) => worker.once("drained", () => resolve(null)));
  await worker.close();
}
