// With a prefix, it adds jobs until its input closes. Otherwise it runs them. It prints the name of each.

import { randomBytes, randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { Queue, Worker } from "bullmq";

const [port, prefix] = [Number(process.argv[2]), process.argv[3]];
const options = { prefix: "{east}", connection: { host: "127.0.0.1", port } };

if (prefix) {
  const queue = new Queue("dispatch", options);
  const isDark = prefix.endsWith("dark");
  /** @type {import("bullmq").Job | undefined} */
  let last;
  process.stdin.resume();
  for (let number = 0; isDark ? number < 20 : !process.stdin.readableEnded; number++) {
    // Slow workers must not be left with more than they can end in time.
    if (isDark || !last || (await last.isCompleted())) {
      const papers = randomBytes(isDark ? 2000 : 0).toString("hex");
      last = await queue.add(`${prefix}-${number}`, { papers }, { jobId: randomUUID() });
      console.log(last.name);
    }
    await setTimeout(isDark ? 0 : 100);
  }
  await queue.close();
} else {
  new Worker("dispatch", async (job) => console.log(job.name), options);
}
