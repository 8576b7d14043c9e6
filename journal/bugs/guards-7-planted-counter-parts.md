# guards-7: planted counter parts abort a core cell

**Found by** the list of known bugs of 0.3.0.

**How it showed.** 65,536 forged run parts under a home's actor, and an `INCR`, aborted the home.

**Cause.** An `expect` that a slot is free.

**Fix.** With no slot free, the last one's run goes on.

**Test.** `bad_input::a_number_whose_every_slot_a_peer_has_filled_still_counts`.

**Cost.** None.
