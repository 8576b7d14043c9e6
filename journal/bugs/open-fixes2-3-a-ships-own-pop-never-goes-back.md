# A ship's own pop never goes back after its hold is released

**The regression is undone. The gap of 0.8.0 is open. Found by** a model, as tester.

**Showed as** 26 of 1,000 jobs missing after a slow worker at a holding ship closed its side, once the hold had been released. Release 0.8.0 sends such a client its replies.

**Cause.** [The undoing of a cell's own pops](open-pops-not-undone-a-cells-own-pops.md) kept the replies back and made pledges of them. A return has no user, so the core refused it with `NOPERM` for ever.

**Fix.** A field cell's own pop has no claim, as in 0.8.0. None of these was built:

| option | why not |
| --- | --- |
| The core accepts the return | A stolen ship could push to keys that it no longer holds. |
| The return goes as the pop's user | That user may have no right to push, and the ship would have to store a password. |
| The release waits for the ship's pledges | A leaving cell takes no writes to the range, and the core takes none from it. It would also have to wait for unsent replies, which have no pledge yet. |

**Cost, and what is left.** As in 0.8.0, such a pop loses its elements if its connection breaks or its cell stops before the reply has left.

**Test.** `one_winner::unsent::a_ships_own_pop_reaches_…` in `sessions`. It replaces the ship's half of the test of own pops.

**Marked test.** Eight of the first 60 seeds of the play of jobs lose jobs this way, and `seeds/jobs.rs` lists them. With such pops left out of the count, for one run, all 60 passed. The checker itself still counts them.
