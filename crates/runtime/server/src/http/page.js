// Draws the status page. Keys and values come from clients, so all text goes in as text nodes, never as markup.

const REFRESH_MS = 2000;
const CONFLICT_ROWS_MAX = 50;
const SHOWN_CHARACTERS_MAX = 200;

const byId = (id) => document.getElementById(id);

function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return element("p", "quiet", whenEmpty);
  const row = (tag) => (cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell ?? "")));
  return element("table", "", row("th")(headings), ...rows.map(row("td")));
}

function data(text) {
  return element("code", "", text.length > SHOWN_CHARACTERS_MAX ? `${text.slice(0, SHOWN_CHARACTERS_MAX)}…` : text);
}

function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(count, 1)) / 10));
  return `${(count / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

function duration(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

async function ask(path) {
  // A page opened with a password in its address may not fetch relative to that address.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(30000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showState(className, text) {
  Object.assign(byId("state"), { className: `badge ${className}`, textContent: text });
}

function showSummary(status, earlier) {
  document.title = `${status.name} · cellmesh`;
  byId("name").textContent = status.name;
  byId("subtitle").textContent = `${status.tier} cell · map ${status.map_version} · up ${duration(status.uptime_seconds)}`;
  if (!status.writable) showState("bad", status.disk);
  else if (status.caught_up) showState("good", "caught up");
  else if (status.attached) showState("busy", "merging");
  else showState("bad", "not linked for all it holds");

  const perSecond = (field) => Math.max(0, status[field] - earlier[field]) / (status.uptime_seconds - earlier.uptime_seconds || 1);
  const figures = {
    "Commands a second": Math.round(perSecond("commands")).toLocaleString(),
    "Link traffic": `${bytes(perSecond("link_bytes_sent") + perSecond("link_bytes_received"))}/s`,
    Backlog: bytes(status.backlog_bytes),
    "Stale reads": status.stale_reads.toLocaleString(),
    Stored: bytes(status.stored_bytes),
    "Disk free": bytes(status.disk_free_bytes),
  };
  const cards = Object.entries(figures).map(([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value)));
  byId("figures").replaceChildren(...cards);
  byId("balancer").textContent = `Balancer: ${status.balancer ?? "unknown"}`;
}

function showRing(slots, cells) {
  const cores = cells.filter((cell) => cell.tier === "core" && cell.standing !== "retired").map((cell) => cell.name);
  const colour = (name) => `oklch(68% 0.13 ${(250 + cores.indexOf(name) * 137.5) % 360})`;
  const share = (position) => Number(BigInt(`0x${position}`)) / 2 ** 64;
  const band = Math.min(14, 50 / Math.max(1, ...slots.map((slot) => slot.homes.length)));
  const arcs = slots.map((slot) => {
    const whole = share(slot.end) - share(slot.start);
    const length = Math.max(whole - Math.min(0.003, whole / 4), 0.002);
    const arc = (radius, width, more) =>
      shape("circle", { r: radius, pathLength: 1, "stroke-width": width, "stroke-dasharray": `${length} 1`, ...more });
    return shape(
      "g",
      { transform: `rotate(${share(slot.start) * 360 - 90})` },
      shape("title", {}, `Slot ${slot.id}, ${slot.start} to ${slot.end}: ${slot.homes.join(", ")}`),
      ...slot.homes.map((home, copy) => arc(100 - band * (copy + 0.5), band - 1.5, { stroke: colour(home) })),
      ...(slot.moving ? [arc(105, 5, { class: "moving" })] : []),
    );
  });
  const moving = slots.filter((slot) => slot.moving);
  const captions = [shape("text", { y: -2 }, `${slots.length} slots`), shape("text", { y: 12 }, `${moving.length} moving`)];
  byId("ring").replaceChildren(...arcs, ...captions);

  const legend = cores.map((name) => {
    const swatch = element("span", "", "● ");
    swatch.style.color = colour(name);
    return element("li", "", swatch, name);
  });
  byId("legend").replaceChildren(...legend);
  byId("moves").replaceChildren(table(["Slot", "Going to"], moving.map((slot) => [slot.id, slot.homes.join(", ")]), "No slot is moving."));
}

// Returns the rank by which a cell is listed, the most worrying first, and the words for its link.
function linkState(cell, link, status) {
  if (cell.name === status.name) return [3, "quiet", "this cell"];
  if (cell.standing === "retired") return [5, "quiet", "retired"];
  if (!link) return [4, "quiet", "no direct link"];
  if (link.up) return link.backlog_seconds > 0 ? [1, "busy", "merging"] : [2, "good", "linked"];
  const format = { weekday: "short", hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  const since = new Date(Date.now() - link.since_seconds * 1000).toLocaleString([], format);
  return [0, "bad", `dark for ${duration(link.since_seconds)}, since ${since}`];
}

function showCells(status, cells) {
  const links = new Map(status.links.map((link) => [link.cell, link]));
  const ranked = (cells ?? status.links.map((link) => ({ name: link.cell }))).map((cell) => {
    const link = links.get(cell.name);
    const [rank, className, words] = linkState(cell, link, status);
    const state = Object.assign(element("span", className, words), { title: link?.failure ?? "" });
    const role = [cell.tier, cell.zone, cell.standing === "draining" && "draining"].filter(Boolean).join(", ");
    const left = link?.backlog_seconds ? duration(link.backlog_seconds) : "";
    const figures = link?.up ? [`${link.round_trip_ms} ms`, bytes(link.outgoing_bytes), bytes(link.incoming_bytes), left] : Array(4).fill("");
    return { rank, row: [cell.name, role, state, ...figures] };
  });
  const rows = ranked.sort((a, b) => a.rank - b.rank).map(({ row }) => row);
  const headings = ["Cell", "Role", "Link", "Round trip", "To send", "To receive", "Time left"];
  byId("cells").replaceChildren(table(headings, rows, "This cell knows no other yet."));
}

function showHotKeys(hotKeys) {
  const rows = (hotKeys ?? []).map((hot) => [data(hot.key), hot.uses_per_second.toLocaleString()]);
  byId("hot-keys").replaceChildren(table(["Key", "Uses a second"], rows, hotKeys ? "No key stands out." : "Not shown to this user."));
}

let conflictCursor = "0";

// Walks on until it has a screenful, so that one click on a large cluster does a bounded amount of work.
async function searchConflicts() {
  const button = Object.assign(byId("search"), { disabled: true });
  try {
    const rows = [];
    const stopAt = Date.now() + 5000;
    do {
      const page = await ask(`conflicts.json?cursor=${conflictCursor}`);
      conflictCursor = page.cursor;
      for (const { key, losers } of page.keys) {
        const lost = (losers?.length ? losers : [{}]).map(({ path = "", value = "", cell }) => [data(key), data(path), data(String(value)), cell]);
        rows.push(...lost);
      }
    } while (conflictCursor !== "0" && rows.length < CONFLICT_ROWS_MAX && Date.now() < stopAt);
    const whenEmpty = conflictCursor === "0" ? "None found." : "None so far.";
    byId("conflicts").replaceChildren(table(["Key", "Path", "Value that lost", "Written at"], rows, whenEmpty));
  } catch (error) {
    byId("conflicts").replaceChildren(element("p", "bad", error.message));
  }
  Object.assign(button, { disabled: false, textContent: conflictCursor === "0" ? "Search again" : "Search on" });
}

async function refresh(earlier) {
  try {
    const { status, slots, cells, hot_keys: hotKeys } = await ask("status.json");
    showSummary(status, earlier ?? status);
    showRing(slots ?? [], cells ?? []);
    showCells(status, cells);
    showHotKeys(hotKeys);
    document.body.className = "";
    earlier = status;
  } catch (error) {
    showState("bad", `no answer from the cell: ${error.message}`);
    document.body.className = "stale";
  }
  setTimeout(refresh, REFRESH_MS, earlier);
}

byId("search").addEventListener("click", searchConflicts);
if (location.hash === "#conflicts") searchConflicts();
refresh();
