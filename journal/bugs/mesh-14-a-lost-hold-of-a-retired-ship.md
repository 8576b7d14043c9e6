# mesh-14: a lost `HOLD` of a retired ship strands its writes

**How it showed.** It came from the list of known bugs of 0.3.0. Restored voters recalled the ship's `RETIRE` but not its `HOLD`. Once admitted, it could neither serve that tag nor hand it over.

**Cause.** Recall stopped early for a retired cell, and the map refuses a `HOLD` for one.

**Fix.** Holds are recalled before the retirement. A cell that is retired already is admitted, given them and retired again, all in one version.

**Test.** `recall::a_lost_hold_is_made_again_whichever_history_has_retired_its_cell` in `crates/core/map`, which fails without the fix.

**Cost.** None.
