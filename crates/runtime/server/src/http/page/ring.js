// The ring of slots, and the moves that are under way.

import { byId, count, data, element, fill, refusal, shape, table } from "./parts.js";

function arcOf(slot, band, colour) {
  const share = (position) => Number(BigInt(`0x${position}`)) / 2 ** 64;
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
}

export function showRing({ slots, status }) {
  const isHeldUp = status.map_can_change === false && status.balancer !== "off";
  fill("balancer", `Balancer: ${isHeldUp ? "waiting for a majority of the voters" : (status.balancer ?? "unknown")}`);
  byId("ring").classList.toggle("absent", Boolean(slots.error));
  if (slots.error) {
    for (const id of ["ring", "legend", "slots"]) fill(id);
    for (const id of ["ring-note", "moves"]) fill(id, element("span", "quiet", refusal(slots)));
    return;
  }
  const homes = [...new Set(slots.flatMap((slot) => slot.homes))].sort((a, b) =>
    a.localeCompare(b, [], { numeric: true }),
  );
  const colour = (name) => `oklch(68% 0.13 ${(250 + homes.indexOf(name) * 137.5) % 360})`;
  const band = Math.min(14, 50 / Math.max(1, ...slots.map((slot) => slot.homes.length)));
  const moving = slots.filter((slot) => slot.moving).length;
  const captions = [
    shape("text", { y: -2 }, count(slots.length, "slot")),
    shape("text", { y: 12 }, `${moving} moving`),
  ];
  fill("ring", ...slots.map((slot) => arcOf(slot, band, colour)), ...captions);
  fill("ring-note", "Each band is one copy of the data, coloured by its home.");

  const legend = homes.map((name) => {
    const swatch = element("span", "", "● ");
    swatch.style.color = colour(name);
    return element("li", "", swatch, name);
  });
  fill("legend", ...legend);
  const lack = (slot) => (slot.short_of_copies ? element("span", "bad", `${slot.copies} in reach`) : "");
  const listed = slots.map((slot) => [slot.id, data(slot.start), slot.homes.join(", "), lack(slot)]);
  fill("slots", table(["Slot", "From", "Homes", ""], listed, ""));
  const unsettled = slots.filter((slot) => slot.joining.length + slot.leaving.length > 0);
  const rows = unsettled.map((slot) => [slot.id, slot.joining.join(", ") || "filled", slot.leaving.join(", ")]);
  fill("moves", table(["Slot", "New home", "Old home"], rows, "No slot is moving."));
}
