# A later `FLUSH ON` beat the `OFF` of a lost history

**Found by** a model, comparing the docs with the journal.

**How it showed.** The docs promise that `OFF` wins if both histories have set the switch, and the later one did.

**Cause.** The switch had become one entry among the settings, of which the greater revision wins.

**Fix.** Each `OFF` also leaves a ban under a name of its own, and an `ON` lifts only those that it has seen. Bans are written once the upgrade is finished, since 0.6 would not lift them.

**Test.** `flushing::an_off_of_a_lost_history_wins_over_a_later_on_that_had_not_seen_it` in `sessions`.
