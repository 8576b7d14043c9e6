# merges-11: `STRICT` is stale when a link between homes goes silent or closes

Found by the list of known bugs.

**How it showed.** A read lacked a write for up to 6.5 s beside a silent link, and for 9.4 s when a congested one closed. Another home had the write, and a working link to the reader.

**Cause.** The old link's doubts ended at once, and the next link raised none until it synced the range.

**Fix.** A range is *placed* at a cell while a working core cell speaks for it there. Where it is not placed at either end of a link, the peer must speak before `STRICT` reads go on
(`goals/expected.rs`). Cells tell each other what they hold and have not placed. If the link does not take the range up within 4 s, they have agreed that it has no part in it.

The simulator found two holes in the first version. An idle link that broke kept its ranges placed until it ended, so one now fails when it misses a ping. And the 4 s could pass
before the failing link had ended and let go of its ranges, so they now count from its end.

A third: other replicas did not wait while a ship's writes were between two links. That is now passed on as a doubt.

A fourth stayed open for a while. A home that dies may be last heard a little later at a ship than at the other homes. They forgot the ship's backlog after 4 s, and the ship missed its home only after that.
Keeping the goal for longer would hold reads past the promised 4 s whenever a ship goes dark. Now a link that has promised a word fails when that is 2.5 s late, well before any goal is forgotten. A failing link
also *unsettles* its ranges at every replica on this side of it, by a mark that travels with the doubts. Each of those then needs the word of any other linked replica. The simulator had excused reads while
either end of a link had a dead link that it had not noticed, and no longer does.

**Tests.** In `words`: `a_linked_home_must_speak_first_when_the_link_that_synced_its_range_ends_or_falls_silent` and `a_linked_home_must_speak_first_when_the_idle_link_that_synced_its_range_misses_a_ping`.
`a_backlog_stays_in_reach_while_its_ship_has_yet_to_find_that_its_home_is_gone` shows the fourth.

**Cost.** A new message. `STRICT` reads wait for up to 8 s while a range changes links, also when the other linked cell turns out not to hold it. A cell with no working link does not wait.
When a link between homes falls silent, they can wait at every replica until 2.5 s after it has ended.
