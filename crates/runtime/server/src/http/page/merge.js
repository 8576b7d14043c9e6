// Plots the backlog of the merge that is under way, or of the last one.

import { byId, bytes, count, duration, element, fill, isDark, moment, plot } from "./parts.js";

export function showMerge({ fleet, merge, now_ms: nowMs }) {
  const points = fleet.error ? [] : merge.points;
  byId("merge").hidden = points.length === 0;
  if (points.length === 0) return;

  const [[startMs], [lastMs, left]] = [points[0], points.at(-1)];
  const endMs = left > 0 ? Math.max(nowMs, lastMs) : lastMs;
  const peak = Math.max(...points.map(([, backlog]) => backlog));
  plot("plot", [...points, [endMs, left]], peak);
  fill("merge-peak", bytes(peak));
  const ends = [moment(startMs), left > 0 ? "now" : moment(endMs)];
  fill("merge-times", ...ends.map((end) => element("span", "", end)));

  const merging = fleet.filter((cell) => !isDark(cell) && cell.backlog_bytes > 0);
  const slowest = Math.max(0, ...merging.map((cell) => cell.seconds_left));
  const cutOff = fleet.filter((cell) => isDark(cell) && cell.backlog_bytes > 0 && merge.peaks[cell.name]);
  const took = duration((endMs - startMs) / 1000);
  const ending =
    cutOff.length > 0 ? `was cut off after ${took}, with ${count(cutOff.length, "cell")} unfinished` : `took ${took}`;
  fill(
    "merge-summary",
    left > 0
      ? `${bytes(left)} to go at ${count(merging.length, "cell")}, after ${took}. The slowest needs about ${duration(slowest)} more.`
      : `No linked cell has a backlog. The last one ${ending}.`,
  );
}
