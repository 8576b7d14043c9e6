# A cell that had never started could not be retired

**Problem.** A cell that is added later puts itself on the map at its first link. Until then `RETIRE` knew no such name, though its certificate was good for ever.
A laptop that was lost on its way joined later, and got 100 of 100 new records.

| where to record the name | verdict |
| --- | --- |
| The signed settings, as `REVOKE` does | They join across lost histories, but each place that asks whether a cell is retired would need to ask twice. |
| A new change and a new kind of entry | A cluster in the middle of an upgrade, which can last months, could not shut a laptop out. |
| **A retired field cell with no holds, made by `Announce` and `RetireByForce` in one step** | Chosen. Links, couriers, signatures, the fleet and the recall of lost decisions all know it already, also in 0.7.0. |

**`ADMIT` was the hard half.** The entry has the wrong tier and no holds, and as a field cell in service it would hold up rounds after a restore. A diff cannot remove an entry.
So the entry is marked by a `sync_limit` of 0, which no file can have, and the map hides it once it is admitted. The next announcement replaces it. Voters of 0.7.0 would not hide it, so that waits for the finish.

Tests: `unjoined` in `map`, over all pairs of restored and lost histories, and `fleet::a_cell_that_has_never_started_…` in `cells`.
