// Keeps the status page up to date, and draws what it says of this cell.

import { searchConflicts } from "./conflicts.js";
import { showFleet } from "./fleet.js";
import { showMerge } from "./merge.js";
import { ask, byId, bytes, data, duration, element, fill, refusal, table } from "./parts.js";
import { showRequests } from "./requests.js";
import { showRing } from "./ring.js";
import { showUnsent } from "./unsent.js";

const REFRESH_MS = 2000;
// A hung cell leaves the request open, and so does a slow link. The page says so, and goes on waiting.
const LATE_MS = 3000;

function showState(className, text) {
  Object.assign(byId("state"), { className: `badge ${className}`, textContent: text });
}

function showSilence(reason) {
  showState("bad", `no answer from the cell: ${reason}`);
  document.body.className = "stale";
}

function showSummary(status, earlier) {
  document.title = `${status.name} · cellmesh`;
  fill("name", status.name);
  const role = status.voter ? "core cell and voter" : `${status.tier} cell`;
  fill("subtitle", `${role} · map ${status.map_version} · up ${duration(status.uptime_seconds)}`);
  if (status.retired) showState("bad", "retired: its writes reach no other cell");
  else if (!status.writable) showState("bad", status.disk);
  else if (status.caught_up) showState("good", "caught up");
  else if (status.attached) showState("busy", "merging");
  else showState("bad", "not linked for all it holds");

  const seconds = status.uptime_seconds - earlier.uptime_seconds || 1;
  const perSecond = (field) => Math.max(0, (status[field] - earlier[field]) / seconds);
  const figures = {
    "Commands a second": Math.round(perSecond("commands")).toLocaleString(),
    "Link traffic": `${bytes(perSecond("link_bytes_sent") + perSecond("link_bytes_received"))}/s`,
    "Backlog here": bytes(status.backlog_bytes),
    "Stale reads": status.stale_reads.toLocaleString(),
    Stored: bytes(status.stored_bytes),
    "Disk free": bytes(status.disk_free_bytes),
  };
  const card = ([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value));
  fill("figures", ...Object.entries(figures).map(card));
}

function showHotKeys(hotKeys) {
  const rows = hotKeys.error ? [] : hotKeys.map((hot) => [data(hot.key), hot.uses_per_second.toLocaleString()]);
  const whenEmpty = hotKeys.error ? refusal(hotKeys) : "No key stands out.";
  fill("hot-keys", table(["Key", "Uses a second"], rows, whenEmpty));
}

async function refresh(earlier) {
  const late = setTimeout(showSilence, LATE_MS, "still waiting");
  let status = earlier;
  try {
    const answer = await ask("status.json");
    status = answer.status;
    showSummary(status, earlier ?? status);
    showFleet(answer);
    showMerge(answer);
    showRequests(answer);
    showRing(answer);
    showUnsent(answer);
    showHotKeys(answer.hot_keys);
    document.body.className = "";
    if (document.querySelector(".paused")) byId("state").append("; not updated where text is selected");
  } catch (error) {
    showSilence(error.message);
  }
  clearTimeout(late);
  setTimeout(refresh, REFRESH_MS, status);
}

byId("search").addEventListener("click", searchConflicts);
byId("conflict-filter").addEventListener("keydown", ({ key }) => key === "Enter" && byId("search").click());
if (location.hash === "#conflicts") searchConflicts();
refresh();
