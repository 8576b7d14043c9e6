# drain-1: a drain behind a thin link takes over 150 s

**Found by** the check of the promises: `--seed 51308`, faults `removal,latency`. The depot had 7.5 MB to hand over at 2 Mbit/s.

**How it showed.** The record has every slot gone after 28 s but the one with the backlog, whose new home was still joining at 150 s. `--faults removal,latency --copies 3` repeated it, with 121 s.

**Cause.** The backlog was never stuck. It crossed the depot's line three or four times at once, at about 45 kB/s each: to one or two other homes, and to both ships that held the tag. An old home serves until the new one is
filled, so its ships stayed with it, and the new home waited for that same backlog.

**Fix.** A field cell ranks a home last that its slot no longer lists, and leaves it at once if it has a backlog and another home is linked (`mesh/src/attach.rs`). It would have had to leave at the end of the move anyway.
With the check changed to drain the depot that the ships sync with, on an overloaded machine, the drain took 123 s without the fix, and 106 s and about 70 s with it.

**What it still takes.** In the slower of those two runs the backlog crossed twice, since the other homes [go round a slow link](../../docs/sync.md#which-links-sync). Not going round for a home that the slot is leaving gave 60 s
in one run, beside the one of 70 s. That was not kept: the gain is unclear, and a paused first home would then hold up that depot's writes for 4 s during any move.

**Test.** `routes::a_field_cell_with_a_backlog_leaves_a_home_that_is_being_drained` in `mesh`. It fails without the fix.

**Cost.** A field cell dials another home at the start of a move, and not at its end. If the new home is the one that it prefers, it may change homes twice.
