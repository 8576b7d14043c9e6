# guard-3: `RETIRE` takes a linked ship that is handing over a released range

**Found by** testing the guards.

**How it showed.** The ship was released in the dark, and returned on a thin link. The core was left with 77 of 400 keys.

**Cause.** A home learnt of a peer's writes from what that peer wanted, or had newly saved. A leaver wants nothing, and its gains in the dark were told to nobody.

**Fix.** A home also takes them from the leaver's request to confirm its handover.

**Test.** `leaving::a_ship_that_was_released_in_the_dark_is_not_retired_while_it_hands_over`.

**Cost.** None.
