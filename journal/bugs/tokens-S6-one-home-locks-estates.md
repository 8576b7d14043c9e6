# tokens-S6: one home that is down locks what former homes left

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** After a move and a restart of the heir, a down home that never had any stock made all 100 `SHORT`.

**Cause.** The heir's proof was only in memory.

**Fix.** It is saved, and dropped on a restore. The first proof after a move still needs every home.

**Tests.** `stock::an_heir_that_restarts_takes_from_an_estate_while_another_home_is_down` in `mesh`. It fails without the fix.

**Cost.** One more note.
