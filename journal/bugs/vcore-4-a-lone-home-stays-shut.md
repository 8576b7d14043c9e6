# vcore-4: a range's only home stays shut though all that it lost has come back

**Found by** testing the core.

**How it showed.** A lone depot dropped one damaged key, and a ship sent it again. The slot stayed shut if `MESH ACCEPTLOSS` had come first, or if the depot had once had a damaged log.

**Cause.** The note that says what a salvage dropped was also the operator's notice. Accepting the loss deleted it, and earlier damage stayed in it.

**Fix.** A second note has what the spans that are still damaged wait for. Earlier releases ignore it.

**Test.** `damage::a_dropped_key_that_has_come_back_is_whole_after_an_accepted_loss_or_earlier_damage` in `disk` fails without the fix.

**Cost.** One more note at a cell that has been damaged.
