# A finished ship split a core that had gone back

**Found by** a model tester, on real cells of two releases.

**How it showed.** The core went back by backups after the finish, and one ship did not. In the next rolling upgrade the first new depot refused the other depots.

**Cause.** It took the finish from the ship's settings.

**Fix.** A depot that has not finished, and knows of a depot on an earlier release, refuses a finished ship's links and courier files. Linking without the finish would pass new forms to the old depots.

**Left.** By the code, a ship that is linked to the depot already can still hear of the finish from a neighbour, and pass it on. The core is then split until all depots are upgraded.

**Test.** `a_finished_ship_does_not_split_a_core_that_has_gone_back_and_is_upgraded_again` in `cells`.
