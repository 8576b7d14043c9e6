# queues-1: a trim took late entries

**Fixed.** A trim that ran at a ship took the ship's own late entries, though a group had not been given them.

**How it showed.** Once, under load, `queues::a_large_stream_and_list_keep_their_places_across_a_restart_and_a_late_merge` trimmed 1,050 entries and not 1,000.

**Cause.** `Judge::spare` asked for no witness if the entry was the running cell's own, since there it had not come late. The test sends its trim to a depot that has
just restarted. While such a depot checks its disk, it forwards to whoever serves the range, and a ship is the last resort. So the trim ran at the ship. A ship that
adds with `MAXLEN` did the same with no fault at all, as soon as it had merged the depot's entries after a blackout.

The run that failed left no trace of where its trim ran. The new test holds a depot in that state, and gets the same wrong count each time without the fix.

**What was guessed wrong.**

- That the ship's ids were not the lowest. Both cells read one machine's clock, and the ship had answered before the depot was asked.
- That the stored index lacked the ship's lane or the group. Without the lane the trim takes 1,000. The group's row is written in one batch with its unit.

| option | verdict |
| --- | --- |
| Forward no trim to a field cell | It leaves the ship's own trims, and costs availability. |
| **Judge an entry by the stream alone, whichever cell runs the trim** | Chosen. |

The price is that more entries are spared while two sites add at once and a group is not read. Each run of them had its own reprieve, which every later trim
had to pass. A reprieve now grows for a 32nd of the horizon, so a lane has about 32.

**Tests.** `queues::a_trim_that_a_loading_depot_forwards_to_a_ship` on real cells, and `a_trim_at_the_ship_spares_its_own_late_entries` in `crates/core/types`.
