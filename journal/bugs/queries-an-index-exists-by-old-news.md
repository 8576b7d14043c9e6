# A cell judges a change of an index by old news

**Fixed. Found by** `cluster_clients::dropping_an_index_with_its_keys_…`, once. The other cases were found by looking for the same mistake.

| command | just after another cell had | gave |
| --- | --- | --- |
| `FT.CREATE` | dropped that index | `Index already exists` |
| `FT.DROPINDEX` | made it | `Unknown index name` |
| `FT.DROPINDEX … DD` | dropped it and made it anew for other keys | `OK`, and **deleted the earlier index's keys** |
| `MESH SPLIT` with no position | made that slot | `there is no slot` |

**Cause.** The voters checked a change against their settings, but never saw a refusal. Nor did they see which definition a drop had gone by.

**Fix.** No change of the settings is refused before its cell has heard from the voters (`commands/voters.rs`). That covers users and limits too. A drop and a halving ask first.
A field cell asks through a core cell. The question makes no new version of the map.

**What stays.** A cell that reaches no majority refuses by what it has. Queries, `FT.INFO` and `FLUSHALL` go by their cell's settings, which are promised within 10 s.
A drop that runs at the same moment as another cell's drop and new definition can still drop the new index and delete the old one's keys.

**Cost.** One round of the voters for such a command, or up to 15 s if they are linked and do not answer.

**Tests.** `access::old_news::` in `sessions`. The test that found it no longer waits for the drop to spread.
