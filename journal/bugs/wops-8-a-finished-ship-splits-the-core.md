# A finished ship split a core that had gone back

**Found by** a model tester, on real cells of two releases.

**How it showed.** The core went back by backups after the finish, and one ship did not. In the next rolling upgrade the first new depot refused the other depots.

**Cause.** It took the finish from the ship's settings.

**Fix.** A depot that has not finished, and knows of a depot on an earlier release, refuses a finished ship's links and courier files. Linking without the finish would pass new forms to the old depots.

A ship that is linked already may hear of the finish from a neighbour. The depot ends that link when the ship shows it the finish.

**Tests.** `a_linked_ship_does_not_bring_the_finish_to_a_core_that_has_gone_back` in `mesh`, and `a_finished_ship_does_not_split_a_core_that_has_gone_back_and_is_upgraded_again` in `cells`.
