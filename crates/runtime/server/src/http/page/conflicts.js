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
  if (!search || search.isDone) search = { cursor: "0", held: false, keys: [], isDone: false };
  let summary;
  try {
    const [enough, stopAt] = [search.keys.length + KEYS_PER_CLICK, Date.now() + SEARCH_MS_MAX];
    do {
      const page = await ask(`conflicts.json?cursor=${search.cursor}&held=${search.held}`);
      search = { ...page, keys: [...search.keys, ...page.keys], isDone: page.cursor === "0" };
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
