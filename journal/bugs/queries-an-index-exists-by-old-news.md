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

**A drop that is overtaken.** Another cell could drop the index and make it anew between the question and the change. The new index then went, and the old one's keys, by the rights for the old one.
Now a drop names the definition that it has gone by, and is refused if the voters have another. A field cell names it only once the upgrade is finished, since a depot of 0.6.0 would refuse the request.

**Cost.** One round of the voters for such a command, or up to 15 s if they are linked and do not answer.

**Tests.** `access::old_news::` in `sessions`, with `a_drop_that_a_new_index_of_that_name_has_overtaken_changes_nothing`. The test that found it no longer waits for the drop to spread.
