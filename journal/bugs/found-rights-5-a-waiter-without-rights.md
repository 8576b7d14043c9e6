# found/rights-5: a waiter that has lost its key starves the others

**Found by** a model tester, on 0.6.0.

**How it showed.** Two users waited in `BLPOP` at a ship that does not hold the key. The first lost the key, and the second got none of five jobs in 30 s.

**Cause.** Only the first in line has a bell, and a home tells a field cell of no change that the bell's user may not read.

**Fix.** A key's bell rings once its own cell knows that its user has lost the key. The waiter gets `NOPERM`, and the next sets a bell.

**Test.** `a_waiter_that_has_lost_its_key_leaves_the_line` in `sessions`.
