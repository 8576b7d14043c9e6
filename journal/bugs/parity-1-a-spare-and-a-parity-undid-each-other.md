# parity-1: a spare and a parity undid each other for ever

**Fixed. Found by** a model tester, before 0.7.0.

**Showed as** an upgraded ship with two flipped bits in one table, which restarted hundreds of times and never sent its writes.

**Cause.** The table got its parity after the damage. The spare mended its end, the parity wrote the bad page back, and each counted as a repair, so no salvage began.

**Fix.** A parity never writes what a sound spare holds.

**Test.** `spares::tests::a_parity_that_was_made_after_the_damage_does_not_undo_the_spare`.
