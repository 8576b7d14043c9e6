# vtools-9: a damaged lone home stays shut if it had an unsent write to any key of that range

**Fixed where a value of 1 KiB or more is damaged. For a block of a table no fix is possible with what the store keeps.** It is an outage, and no answer is wrong.

**Found by** testing the tools, twice. The second time (wtools-2) no client had written: the keeper's roll call for an expired key had taken a dot while the ship was dark.

**How it showed.** A lone depot took a write while its ship was dark, and then dropped another key as damaged. The ship sent that key again, and the slot stayed shut.

**Cause.** A write raises the knowledge of its whole range. So the dropped place was known up to the unsent write, and no other cell can bring it back that far.

**Fix.** The row of a damaged value is sound, and says exactly which writes it needs. It [stays without its payload](../damage.md#a-lost-payload-is-a-version), so nothing is dropped and no range is shut.

**Tests.** `damage::a_lost_payload_shuts_nothing_though_a_write_to_another_key_was_never_sent` in `disk`, and `damaged_files::damage_to_values_that_another_cell_has_costs_no_unsent_write_and_leaves_no_home_shut`, fail without the fix.

**Cost.** None beyond that of vtools-6.

## A block of a table

The rows themselves are gone. Take two histories, in each of which the depot makes two writes while its ship is dark:

| history | first write | second write |
| --- | --- | --- |
| 1 | `SET a 1` | `SET a 2` |
| 2 | `SET b 1`, where `b` lies in the damaged block | `SET a 2` |

After the damage both have the same knowledge and the same sound rows, since an overwritten version leaves nothing. The ship sends the same frames. In the first nothing is lost. In the second a saved write is,
and a depot that opened by itself would answer with the older `b`. So it must stay shut in both, until an operator says `--accept-data-loss`.

Only a record of every place that each write touched could tell them apart. The journal of written items is none: it drops marks to keep its budget, and lies in the same tables.

`damage::a_damaged_block_that_has_come_back_is_whole_though_a_write_to_another_key_was_never_sent` in `disk` is expected to fail.
