// Plots how long this cell's requests take, and how many it refuses, since the page was opened.

import { duration, fill, plot } from "./parts.js";

const SAMPLES_MAX = 300;

const samples = [];

const sum = (numbers) => numbers.reduce((all, next) => all + next, 0);

function time(seconds) {
  return seconds < 1 ? `${Number((seconds * 1000).toPrecision(2))} ms` : `${Number(seconds.toPrecision(2))} s`;
}

// The end of the bucket that holds this share of the requests between two samples, or 0 if there were none.
function quantile(earlier, later, share) {
  const counts = later.buckets.map(([, count], index) => count - earlier.buckets[index][1]);
  const wanted = sum(counts) * share;
  if (wanted <= 0) return 0;
  const bucket = counts.findIndex((_, index) => sum(counts.slice(0, index + 1)) >= wanted);
  // The last has no end.
  return later.buckets[Math.min(bucket, counts.length - 2)][0];
}

export function showRequests({ status, latencies }) {
  const latest = { at: status.uptime_seconds, refusals: status.refusals, buckets: latencies };
  // The cell has restarted.
  if (latest.at < samples.at(-1)?.at) samples.length = 0;
  samples.push(latest);
  if (samples.length > SAMPLES_MAX) samples.shift();
  if (samples.length < 2) return;

  const [first, steps] = [samples[0], samples.slice(1).map((later, index) => [samples[index], later])];
  const since = `in the last ${duration(latest.at - first.at)}`;
  const slowest = steps.map(([earlier, later]) => [later.at, quantile(earlier, later, 0.99)]);
  const longest = Math.max(...slowest.map(([, seconds]) => seconds));
  plot("latency-plot", slowest, longest);
  const [median, high] = [0.5, 0.99].map((share) => time(quantile(first, latest, share)));
  const times = `Half took under ${median} ${since}, and 99% under ${high}. The plot has the latter, up to ${time(longest)}.`;
  fill("latency", longest > 0 ? times : `No reads or writes ${since}.`);

  const refused = (earlier, later) =>
    Object.entries(later.refusals)
      .map(([word, count]) => [word, count - earlier.refusals[word]])
      .filter(([, count]) => count > 0);
  const rate = (earlier, later) =>
    sum(refused(earlier, later).map(([, count]) => count)) / (later.at - earlier.at || 1);
  const rates = steps.map(([earlier, later]) => [later.at, rate(earlier, later)]);
  const most = Math.max(...rates.map(([, perSecond]) => perSecond));
  plot("refusal-plot", rates, most);
  const words = refused(first, latest).map(([word, count]) => `${count.toLocaleString()} ${word}`);
  const peak = `up to ${Math.ceil(most).toLocaleString()} a second`;
  fill("refusals", words.length > 0 ? `${words.join(", ")} ${since}, ${peak}.` : `None ${since}.`);
}
