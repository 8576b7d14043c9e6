# tops-1: a take in a token's transaction is told `SHORT`, and its stock was taken

**Found by** testing operations. It is a gap in the fix of [tclients-15](tclients-15-a-take-says-short-and-took.md).

**How it showed.** A leader saved `MULTI; STOCK.TAKE k 7; INCR orders; MESH ONCE t EXEC`, and was killed before it replied. The retry got `[SHORT, 1]`, and the total ended at 93 of 100.

**Cause.** `UNCERTAIN` stood in for `SHORT` only if the run had changed nothing, and the `INCR` had.

**Fix.** While a home of the keys is out of reach, each such `SHORT` becomes `UNCERTAIN`. If the run has changed a key, that is saved as a part of its reply.

**Test.** `once::a_shared_tokens_transaction_is_not_told_short_while_a_leader_that_may_have_taken_is_away` in `sessions` fails without the fix.

**Cost.** If no earlier leader had run the token, its repeats never learn that the take was short.
