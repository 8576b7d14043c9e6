# `move --wait` returned before a dark old home had handed over

**Found by** a model, as tester, on real cells.

**How it showed.** From the code: the command's help promises the handover.

**Cause.** It went by `moving`, which leaves out a dark home.

**Fix.** It also waits until the old home is no longer under `leaving`.

**Test.** `leaving::a_move_that_waits_ends_only_once_a_dark_old_home_has_handed_over`.

**Cost.** A move away from a dead depot is awaited until that is retired.
