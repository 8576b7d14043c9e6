// What harms the whole cluster, or cuts this cell off from it.

import { count, duration, element, fill, isDark, moment } from "./parts.js";

const SLOTS_NAMED_MAX = 16;

const notice = (heading, words) => element("p", "notice", element("b", "bad", heading), ` ${words}`);
const names = (cells) => cells.map((cell) => cell.name).join(", ");

function frozenMap({ status }, fleet) {
  if (status.map_can_change !== false || status.retired) return [];
  const voters = fleet.filter((cell) => cell.voter);
  const [dark, empty] = [voters.filter(isDark), voters.filter((cell) => cell.disk_replaced)];
  const causes = [
    dark.length > 0 && `Dark, of its ${voters.length} voters: ${names(dark)}.`,
    empty.length > 0 && `A new disk has no vote yet: ${names(empty)}.`,
    (dark.length + empty.length) * 2 < voters.length && "A voter that has restarted may be waiting to hear the others.",
  ];
  const effect = "No majority of its voters is in reach, so no copy is made anew, and no cell or user can be changed.";
  const advice = "Bring the voters back, or send MESH RESTOREVOTERS if they are gone for good.";
  return [notice("The map cannot change.", [effect, ...causes, advice].filter(Boolean).join(" "))];
}

function shortSlots({ status, slots }) {
  const number = status.slots_short_of_copies;
  if (!number || status.retired) return [];
  const short = slots.error ? [] : slots.filter((slot) => slot.short_of_copies);
  const describe = (copies) => {
    const ids = short.filter((slot) => slot.copies === copies).map((slot) => slot.id);
    const more = ids.length > SLOTS_NAMED_MAX ? `, and ${ids.length - SLOTS_NAMED_MAX} more` : "";
    const left = ["no copy", "1 copy"][copies] ?? `${copies} copies`;
    return `With ${left} in reach: ${ids.slice(0, SLOTS_NAMED_MAX).join(", ")}${more}.`;
  };
  const counts = [...new Set(short.map((slot) => slot.copies))].sort((one, other) => one - other);
  const heading = `${count(number, "slot")} ${number === 1 ? "is" : "are"} short of copies.`;
  return [notice(heading, counts.map(describe).join(" "))];
}

function replacedDisks({ status }, fleet) {
  const next = status.map_can_change ? "Its refill is about to begin." : "Its refill waits for a majority of the voters.";
  return fleet.filter((cell) => cell.disk_replaced).map((cell) => notice(`The disk of ${cell.name} was replaced.`, next));
}

// A field cell links to few depots and tries the others only in need. So only the latest of their times says anything.
function cutOff({ status, now_ms: nowMs }, fleet) {
  const depots = fleet.filter((cell) => cell.tier === "core" && cell.state !== "retired");
  if (status.tier === "core" || status.retired || depots.length === 0 || !depots.every(isDark)) return [];
  const heard = Math.max(...depots.map((cell) => cell.last_heard ?? 0));
  const since = heard ? `The last link ended ${duration((nowMs - heard) / 1000)} ago, on ${moment(heard)}.` : "";
  return [notice("This cell has no link to a depot.", since)];
}

// Returns whether there are any.
export function showHarms(answer) {
  const fleet = answer.fleet.error ? [] : answer.fleet;
  const notices = [frozenMap, shortSlots, replacedDisks, cutOff].flatMap((harm) => harm(answer, fleet));
  fill("harms", ...notices);
  return notices.length > 0;
}
