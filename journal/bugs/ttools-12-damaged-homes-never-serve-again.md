# ttools-12: a range whose homes are all damaged never serves again

**Found by** testing the operator's tools.

**How it showed.** A lone depot with one bad bit stayed shut beside a ship that had everything. So did two homes that were damaged in different values. Such a depot also kept a processor half busy.

**Cause.** Only an active home that serves could vouch for a damaged range. And stock took the damage for news at every poll, so it asked its witnesses again without end.

**Fix.** A salvage notes what the cell had known where it dropped rows. Once the cell knows as much again, the range counts as whole, and passes the check of any start. Stock notes damage once.

If a write is on no disk, or a part of the log was lost so that nothing says what is missing, it still takes a sound home or `--accept-data-loss`.

**Test.** `damaged_files::homes_that_are_all_damaged_serve_again_once_they_have_it_all_back` fails without the fix.

**Cost.** None.
