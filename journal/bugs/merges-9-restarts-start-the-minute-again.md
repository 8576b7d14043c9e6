# merges-9: a rolling restart starts the 60 s again

Found by the list of known bugs.

**How it showed.** Behind a backlog that was over a minute old, most default reads found no key after two cells had restarted together or in turn.

**Cause.** Ages and tenures were in memory, and a link had 54 s of grace unless one end remembered otherwise. A restarted cell also dated all its writes as new.

**Fix.** Grace must be proved. A cell that has just started takes all its writes for due, and itself to have been joined all along. It has grace only if it had noted on its disk
that it was dark (`goals/darkness.rs`), or is still without a link after 10 s. The tenures that cells kept for each peer are gone. The wall clock is not used, since it may be wrong.

**Tests.** In the links' `words`: `no_sequence_of_restarts_starts_the_minute_again` and `a_bystander_that_restarts_and_comes_back_to_another_home_gets_no_new_minute`. Beside them,
`a_cell_that_was_dark_has_its_minute_though_it_restarts_as_it_returns` and `a_cell_that_reaches_nobody_answers_at_once_also_just_after_a_restart` hold the other side. The simulator's
check of reads now runs through restarts, cuts, and full and failed disks.

Two tests in `bounds` linked a cell in the instant of its start and expected it to have its minute. They now leave it dark for 11 s first, and assert the same.

**Cost.** A cell that was switched off while linked, and is linked within 10 s of its start, has no minute: its default reads of changed keys wait for a fetch at once. A new note, `dark`, and a changed greeting.
