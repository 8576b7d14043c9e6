// What the page's sections are built from. Keys and values come from clients, so all text goes in as text nodes.

const SHOWN_CHARACTERS_MAX = 200;
const REQUEST_MS_MAX = 30000;

export const byId = (id) => document.getElementById(id);

// Redraws a part of the page, unless someone has selected text in it. It is then marked as old.
export function fill(id, ...children) {
  const [part, selection] = [byId(id), getSelection()];
  const isSelected = !selection.isCollapsed && selection.containsNode(part, true);
  if (!part.classList.toggle("paused", isSelected)) part.replaceChildren(...children);
}

// Draws values of up to `peak` as a line with its area. Each is an instant and a value.
export function plot(id, points, peak) {
  const [[start], [end]] = [points[0], points.at(-1)];
  const place = ([at, value]) => `${((at - start) / (end - start || 1)) * 100},${100 - (value / (peak || 1)) * 98}`;
  const line = points.map(place).join(" ");
  byId(id).replaceChildren(shape("polygon", { points: `0,100 ${line} 100,100` }), shape("polyline", { points: line }));
}

export function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

export function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return element("p", "quiet", whenEmpty);
  const row = (tag) => (cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell ?? "")));
  return element("table", "", row("th")(headings), ...rows.map(row("td")));
}

export function data(text) {
  return element("code", "", text.length > SHOWN_CHARACTERS_MAX ? `${text.slice(0, SHOWN_CHARACTERS_MAX)}…` : text);
}

export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(count, 1)) / 10));
  return `${(count / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(seconds) {
  const units = { d: 86400, h: 3600, min: 60 };
  const [unit, size] = Object.entries(units).find(([, size]) => seconds >= 2 * size) ?? ["s", 1];
  return `${Math.round(Math.max(0, seconds) / size)} ${unit}`;
}

export function moment(unixMs) {
  const format = { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  return new Date(unixMs).toLocaleString([], format);
}

export function count(number, noun) {
  return `${number.toLocaleString()} ${noun}${number === 1 ? "" : "s"}`;
}

// The words for a part of the status that the cell refused.
export function refusal({ error }) {
  return error.startsWith("NOPERM") ? "Not shown to this user." : `Not known: ${error.replace(/^\S+ /, "")}.`;
}

export async function ask(path) {
  // A page opened with a password in its address may not fetch relative to that address.
  const address = new URL(path, location.origin + location.pathname);
  const response = await fetch(address, { signal: AbortSignal.timeout(REQUEST_MS_MAX) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

export const isDark = (cell) => cell.state === "dark" || cell.state === "outdated";
