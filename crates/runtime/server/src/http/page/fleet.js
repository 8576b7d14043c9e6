// The cells: first those that need attention, and then all of them.

import { showHarms } from "./harms.js";
import { byId, bytes, count, duration, element, fill, isDark, moment, refusal, table } from "./parts.js";

// Of each kind, so that sixty dark ships do not push a drain or the merge's plot off the screen.
const ROWS_BEFORE_FOLD = 4;
const HOLDS_SHOWN_MAX = 3;
const TONES = { dark: "bad", outdated: "bad", slow: "bad", draining: "busy", merging: "busy", linked: "good", retired: "quiet" };

const unfolded = new Set();
let latest;

function describe(cell, { status, now_ms: nowMs }) {
  const drain = { "under way": "still handing over", done: "drained: it can be stopped and retired" }[cell.drain];
  const facts = [];
  if (isDark(cell)) {
    const since = `for ${duration((nowMs - cell.last_heard) / 1000)}, since ${moment(cell.last_heard)}`;
    if (cell.name === status.name) facts.push("this cell");
    else if (status.tier === "field" && cell.tier === "core") facts.push("no answer");
    else facts.push(cell.last_heard === null ? "never heard" : since);
    if (cell.unsent_writes)
      facts.push(cell.backlog_bytes > 1 ? `${bytes(cell.backlog_bytes)} unsent` : "has unsent writes");
  } else if (cell.stalled_seconds > 0) {
    facts.push(`stalled: none of its unsent writes has arrived for ${duration(cell.stalled_seconds)}`);
  } else if (cell.backlog_bytes > 0) {
    facts.push(`${bytes(cell.backlog_bytes)} to go, about ${duration(cell.seconds_left)}`);
  }
  if (cell.writable === false) facts.push(`its disk ${isDark(cell) ? "took" : "takes"} no writes`);
  if (cell.disk_replaced) facts.push("on a new disk, not yet refilled");
  const limit = { daily: "at its daily quota", knowledge: "at its quota of knowledge" }[cell.at_limit];
  return [...facts, drain, limit].filter(Boolean).join(" · ");
}

function holdings({ tier, holds }) {
  if (tier === "core") return "";
  const more = holds.length - HOLDS_SHOWN_MAX;
  return [...holds.slice(0, HOLDS_SHOWN_MAX), ...(more > 0 ? [`and ${more} more`] : [])].join(" ");
}

const isAiling = (cell) => cell.state !== "retired" && (cell.writable === false || cell.stalled_seconds > 0);
const stateOf = (cell) => element("span", isAiling(cell) ? "bad" : TONES[cell.state], cell.state);

// Depots come first, then cells that cannot write or send, the most that could be lost, and the longest silence.
function byUrgency(one, other) {
  const keys = (cell) => [
    cell.tier === "core" ? 0 : 1,
    isAiling(cell) ? 0 : 1,
    -cell.backlog_bytes,
    cell.last_heard ?? Number.MAX_VALUE,
  ];
  const [left, right] = [keys(one), keys(other)];
  return left.map((key, index) => key - right[index]).find((difference) => difference) ?? 0;
}

function attentionGroup(state, cells, answer) {
  const shown = unfolded.has(state) || cells.length <= ROWS_BEFORE_FOLD + 1 ? cells : cells.slice(0, ROWS_BEFORE_FOLD);
  const rows = shown.map((cell) => {
    const peak = !isDark(cell) && cell.backlog_bytes > 0 && answer.merge.peaks[cell.name];
    const bar = peak ? [Object.assign(element("progress", ""), { value: 1 - cell.backlog_bytes / peak })] : [];
    const facts = element("span", "quiet", describe(cell, answer));
    return element("li", "", element("b", "", cell.name), stateOf(cell), facts, ...bar);
  });
  if (shown.length < cells.length || unfolded.has(state)) {
    const button = element("button", "", unfolded.has(state) ? "Show fewer" : `Show all ${cells.length} ${state}`);
    button.addEventListener("click", () => {
      if (!unfolded.delete(state)) unfolded.add(state);
      showFleet(latest);
    });
    rows.push(element("li", "", button));
  }
  return element("ul", "", ...rows);
}

function nameRanges(ranges) {
  const more = ranges.length > 2 ? `, and ${count(ranges.length - 2, "more range")}` : "";
  return `${ranges
    .slice(0, 2)
    .map(({ start, end }) => `${start} to ${end}`)
    .join(", ")}${more}`;
}

function lostDiskNotice({ cell, fate, time, last_heard: heard, ranges }, fleet) {
  if (fate === "retired" && fleet.some(({ name, state }) => name === cell && state !== "retired")) {
    const advice = `If it has the same disk, this notice ends once its writes have arrived. MESH ACCEPTLOSS ${cell} ends it too.`;
    return element("p", "quiet", `${cell} was retired on ${moment(time)}, and has been admitted again. ${advice}`);
  }
  const since = heard === null ? "" : ` It was last heard on ${moment(heard)}.`;
  const torn = ranges.length === 0 ? "" : ` Its last transactions may be half applied in ${nameRanges(ranges)}.`;
  const advice = `Any writes that it had not sent are gone.${torn}${since} MESH ACCEPTLOSS ${cell} gives them up.`;
  return element(
    "p",
    "notice",
    element("b", "busy", `The disk of ${cell} was ${fate} on ${moment(time)}.`),
    ` ${advice}`,
  );
}

function showLosses({ lost_writes: losses, lost_disks: disks }, fleet) {
  const byDisk = new Map();
  for (const loss of losses) {
    const words = `${loss.cell} lost saved writes with its disk on ${moment(loss.time)}.`;
    byDisk.set(words, [...(byDisk.get(words) ?? []), loss]);
  }
  const notices = [...byDisk].map(([words, ranges]) => {
    const where = `Transactions may be half applied in ${nameRanges(ranges)}.`;
    return element("p", "notice", element("b", "bad", words), ` ${where}`);
  });
  fill("losses", ...notices, ...disks.map((disk) => lostDiskNotice(disk, fleet)));
}

const roleOf = (cell) => [cell.tier, cell.voter && "voter", cell.zone].filter(Boolean).join(", ");

function showAllCells(answer) {
  const wanted = byId("filter").value.toLowerCase();
  const matches = (cell) =>
    [cell.name, cell.state, roleOf(cell), ...cell.holds].join(" ").toLowerCase().includes(wanted);
  const byName = (one, other) => one.name.localeCompare(other.name, [], { numeric: true });
  const rows = answer.fleet
    .filter(matches)
    .sort(byName)
    .map((cell) => {
      const free = cell.disk_free_bytes === null ? "" : bytes(cell.disk_free_bytes);
      return [cell.name, stateOf(cell), roleOf(cell), free, holdings(cell), describe(cell, answer)];
    });
  fill("cells", table(["Cell", "State", "Role", "Disk free", "Holds", ""], rows, "No cell matches."));
}

export function showFleet(answer) {
  latest = answer;
  const { status, fleet } = answer;
  const hasHarms = showHarms(answer);
  showLosses(status, fleet.error ? [] : fleet);
  if (status.retired || fleet.error) {
    const words = status.retired ? "This cell is retired, so it hears nothing of the others." : refusal(fleet);
    for (const id of ["attention", "cells"]) fill(id, element("p", "quiet", words));
    fill("counts");
    return;
  }
  const inState = (state) => fleet.filter((cell) => cell.state === state);
  const states = Object.keys(TONES).filter((state) => inState(state).length > 0);
  const counts = states.map((state) => element("span", `badge ${TONES[state]}`, `${inState(state).length} ${state}`));
  const scope =
    status.tier === "core" ? [] : [element("span", "quiet", "A field cell knows only the cells that it dials.")];
  fill("counts", ...counts, ...scope);
  const isUrgent = (cell) => cell.at_limit || isAiling(cell) || !["linked", "retired"].includes(cell.state);
  const urgentIn = (state) => inState(state).filter(isUrgent);
  const urgent = states.filter((state) => urgentIn(state).length > 0);
  const groups = urgent.map((state) => attentionGroup(state, urgentIn(state).sort(byUrgency), answer));
  const hasLosses = status.lost_writes.length + status.lost_disks.length > 0;
  const calm = hasLosses || hasHarms ? [] : [element("p", "good", "Nothing. Every cell is linked.")];
  fill("attention", ...(groups.length > 0 ? groups : calm));
  showAllCells(answer);
}

byId("filter").addEventListener("input", () => latest && showFleet(latest));
