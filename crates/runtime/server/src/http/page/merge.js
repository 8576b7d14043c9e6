// Plots the backlog of the merge that is under way, or of the last one.

import { byId, bytes, count, duration, element, moment, shape } from "./parts.js";

export function showMerge({ fleet, merge, now_ms: nowMs }) {
  const points = fleet.error ? [] : merge.points;
  byId("merge").hidden = points.length === 0;
  if (points.length === 0) return;

  const [[startMs], [lastMs, left]] = [points[0], points.at(-1)];
  const endMs = left > 0 ? Math.max(nowMs, lastMs) : lastMs;
  const peak = Math.max(...points.map(([, backlog]) => backlog));
  const place = ([ms, backlog]) => `${((ms - startMs) / (endMs - startMs || 1)) * 100},${100 - (backlog / peak) * 98}`;
  const line = [...points, [endMs, left]].map(place).join(" ");
  byId("plot").replaceChildren(
    shape("polygon", { points: `0,100 ${line} 100,100` }),
    shape("polyline", { points: line }),
  );
  byId("merge-peak").textContent = bytes(peak);
  const ends = [moment(startMs), left > 0 ? "now" : moment(endMs)];
  byId("merge-times").replaceChildren(...ends.map((end) => element("span", "", end)));

  const merging = fleet.filter((cell) => cell.state !== "dark" && cell.backlog_bytes > 0);
  const slowest = Math.max(0, ...merging.map((cell) => cell.seconds_left));
  const cutOff = fleet.filter((cell) => cell.state === "dark" && cell.backlog_bytes > 0 && merge.peaks[cell.name]);
  const took = duration((endMs - startMs) / 1000);
  const ending =
    cutOff.length > 0 ? `was cut off after ${took}, with ${count(cutOff.length, "cell")} unfinished` : `took ${took}`;
  byId("merge-summary").textContent =
    left > 0
      ? `${bytes(left)} to go at ${count(merging.length, "cell")}, after ${took}. The slowest needs about ${duration(slowest)} more.`
      : `No linked cell has a backlog. The last one ${ending}.`;
}
