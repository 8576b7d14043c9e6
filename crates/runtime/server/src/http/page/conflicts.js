// Searches the keys for conflicts, a screenful for each click.

import { ask, byId, count, data, element, moment, refusal, table } from "./parts.js";

const KEYS_PER_CLICK = 50;
const SEARCH_MS_MAX = 5000;

let search;

function rowsOf({ key, losers }) {
  if (losers.error) return [[data(key), "", element("span", "quiet", refusal(losers)), ""]];
  const written = ({ cell, time }) => [cell, time && moment(time)].filter(Boolean).join(", ");
  return losers.map((loser) => [data(key), data(loser.path ?? ""), data(String(loser.value)), written(loser)]);
}

export async function searchConflicts() {
  const button = Object.assign(byId("search"), { disabled: true });
  // Words without a star may stand anywhere in a key, and mean just what they say.
  const wanted = byId("conflict-filter").value;
  const pattern = wanted.includes("*") ? wanted : `*${wanted.replace(/[?[\\]/g, "\\$&")}*`;
  if (!search || search.isDone || search.pattern !== pattern) search = { cursor: "0", held: false, keys: [] };
  let summary;
  try {
    const [enough, stopAt] = [search.keys.length + KEYS_PER_CLICK, Date.now() + SEARCH_MS_MAX];
    do {
      const query = new URLSearchParams({ cursor: search.cursor, held: search.held, pattern });
      const page = await ask(`conflicts.json?${query}`);
      search = { ...page, pattern, keys: [...search.keys, ...page.keys], isDone: page.cursor === "0" };
    } while (!search.isDone && search.keys.length < enough && Date.now() < stopAt);
    const found = search.keys.length > 0 ? `${count(search.keys.length, "key")} with conflicts` : "None found";
    const scope = search.held
      ? " Some homes are out of reach, so the search goes by the keys that this cell holds."
      : "";
    summary = element("span", "", `${found}${search.isDone ? "" : " so far"}.${scope}`);
  } catch (error) {
    const isRefusal = error.name === "Error";
    summary = element("span", "bad", isRefusal ? refusal({ error: error.message }) : "The cell does not answer.");
  }
  byId("conflict-summary").replaceChildren(summary);
  byId("conflicts").replaceChildren(
    table(["Key", "Path", "Value that lost", "Written"], search.keys.flatMap(rowsOf), ""),
  );
  Object.assign(button, { disabled: false, textContent: search.isDone ? "Search again" : "Search on" });
}
