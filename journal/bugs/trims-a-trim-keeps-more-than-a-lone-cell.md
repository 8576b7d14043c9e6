# A trim kept six entries that a lone cell removes

**Fixed, from protocol 8 on. Found by** the trial `runbooks` of `tests/promises`, with seed 1, once in 32,705 checks.

**How it showed.** `XTRIM … MAXLEN 7` gave 3, where a lone cell with the same requests gave 9. Nothing was lost, and there was no fault.

**Cause.** An entry names the highest id that its cell had seen. If `XDEL` had removed that one, at a border between two cells' entries, all earlier entries counted as late. The header told only of the highest deleted entry.

| option | verdict |
| --- | --- |
| Each entry has the marks that its cell had | An entry would grow with the number of writers. |
| `XDEL` gives the reprieves that its entry would have caused, and notes its cell's marks | A reprieve's time would start before any trim. And marks would also vouch for entries whose witness a concurrent `DEL` took, unless each `XDEL` read all new entries. |
| A record for each deleted entry | It is exact, but one entry that stays would pin all later records. |
| **One *bridge* for each gap between entries of different lanes** | Chosen. It is the deleted entry's stamp, and names the highest live entry that this had seen. |

The first three were weighed on paper. A bridge only ever clears an entry of being late, so a missing one errs towards sparing. `XSETID` makes one too, since the next entry names an id that no entry has.

**Cost.** An `XDEL` of the first entry makes two more looks at the index. One at a border, or of the last entry, writes a small record, which goes when no entry is left below it.

**Left.** Cells that delete three or more neighbouring entries at a border at once can each drop a bridge that the other needs. Earlier entries then stay until they are acknowledged, as before.

**Tests,** in `types`: `a_stream_that_cells_write_in_turn_is_trimmed_as_at_a_lone_cell` and the next two. `random_queues` checks that no late entry is taken.
