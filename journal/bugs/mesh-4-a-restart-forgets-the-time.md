# A restart forgot the corrected time

**Found** in the list of known bugs.

**How it showed.** A ship with a slow clock restarted in the dark, and its keys had expired on arrival. Two depots restarted, one a day fast, and it
deleted a live key. A sole home served half a round trip before it had heard the time, and started a live counter from nothing.

**Cause.** Only a correction was saved, and only when it changed, so a slow clock soon passed for right. The last agreed time was in memory alone. The
check at start waited for a core cell's hello, and not for its time.

**Fix.** Each cell saves the agreed time once a minute, with the machine's boot id and age. Within one boot it runs on exactly, and after that it is a
floor. A link to a core cell counts as new until its time has come. A roll call reports a time that has surely come: the floor, or with a lone core cell
a field cell's own clock.

After a reboot, a clock that was slow and is now past the floor may have been set right, or may be as slow as before. The first fix took a lag of under a day to
last. A trial showed that a ship whose clock was set right then ran an hour fast, and its `EXPIRE` replaced a live key. Now only a lag of under a minute
is taken to last, so the error is at most a minute or the time that the machine was down.

**What cannot be known.** A cell whose machine restarts alone in the dark with a new wrong clock has only the floor. A lone core cell is believed about
keys that no field cell holds.

**Tests.** The mesh's `clocks::a_restart_in_the_dark_keeps_the_time`, `two_core_cells_that_both_restart_keep_the_time`,
`a_sole_home_serves_only_with_the_time_of_the_core_cells_in_reach` and `expiry::a_clock_that_no_other_core_cell_confirms_deletes_nothing`. The cells of
`two_core_cells_that_never_agreed_correct_only_a_clock_that_cannot_be_right` now start on empty disks, since their old ones remember having agreed.

**Cost.** One small note a minute, also when idle. A start serves half a round trip later. With a lone core cell, a field cell's slow clock delays deletion.
