// At a field cell: the keys with changes that no depot is known to have.

import { byId, count, data, element, fill, refusal, table } from "./parts.js";

const SHOWN_MAX = 100;

export function showUnsent({ status, unsent }) {
  byId("unsent").hidden = status.tier !== "field";
  if (unsent.error) {
    fill("unsent-summary", element("span", "quiet", refusal(unsent)));
    return fill("unsent-keys");
  }
  const [keys, isAll] = [unsent.keys.toSorted(), unsent.cursor === "0" && unsent.complete];
  const total = keys.length + unsent.binary_keys.length;
  let summary = element("span", "busy", `${isAll ? "" : "At least "}${count(total, "key")} to send.`);
  if (total === 0) summary = element("span", isAll ? "good" : "busy", isAll ? "All is sent." : "Some keys may be still to send.");
  const forgotten = unsent.complete ? "" : " More were removed than this cell keeps the names of.";
  const hidden = total > SHOWN_MAX ? ` The first ${SHOWN_MAX} are shown.` : "";
  fill("unsent-summary", summary, forgotten, hidden);
  fill("unsent-keys", table(["Key"], keys.slice(0, SHOWN_MAX).map((key) => [data(key)]), ""));
}
