# merges-9: a rolling restart starts the 60 s again

Found by the list of known bugs.

**How it showed.** Behind a backlog that was over a minute old, most default reads found no key after two cells had restarted together or in turn.

**Cause.** Ages and tenures were in memory, and a link had 54 s of grace unless one end remembered otherwise. A restarted cell also dated all its writes as new.

**Fix.** Grace must be proved. A cell that has just started takes itself to have been joined all along. It has grace only if its disk is new, if it had noted there that it was dark
(`goals/darkness.rs`), or if it is still without a link after 10 s. It tells its peers which writes it had at its start. A peer that has heard their ages keeps those, and any other takes them
for due (`goals/blanks.rs`). The tenures that cells kept for each peer are gone. The wall clock is not used, since it may be wrong.

The first version made a restarted cell's writes due everywhere, and gave a new disk no grace. The fault suite then saw default reads refused at bystanders, after a ship was restarted
and paused, and in a new cluster's first seconds behind a slow link.

**Tests.** In the links' `words`: `no_sequence_of_restarts_starts_the_minute_again` and `a_bystander_that_restarts_and_comes_back_to_another_home_gets_no_new_minute`. Beside them,
`a_cell_that_was_dark_has_its_minute_though_it_restarts_as_it_returns` and `a_cell_that_reaches_nobody_answers_at_once_also_just_after_a_restart` hold the other side. The simulator's
check of reads now runs through restarts, cuts, and full and failed disks.

`a_restart_does_not_end_the_minute_at_cells_that_remember_when_it_began` and `a_ship_that_restarts_before_its_late_word_has_come_gets_no_new_minute` cover the second version.

**Cost.** A cell that was switched off while linked, and is linked within 10 s of its start, has no minute: its default reads of changed keys wait for a fetch at once. A new note, `dark`, and a changed greeting and announcement.
Dark neighbours that restart together wait for each other: see [reads-2](reads-2-a-dark-convoy-refuses-reads.md).

The fix also caused [restarts-1](restarts-1-no-minute-after-a-short-blackout.md) and [restarts-2](restarts-2-one-slow-word-stops-all-reads.md).
