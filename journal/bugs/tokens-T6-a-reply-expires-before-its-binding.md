# tokens-T6: a ship that was switched off for 8 days runs its retry again

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A forwarded `INCR` got `UNCERTAIN`. The ship was off for 8 days, and its retry counted again.

**Cause.** The home dropped the reply by its own running time, and then said that it had never run the write.

**Fix.** A home that deletes a reply notes the highest [ticket](tokens-T1-a-reset-runs-a-token-twice.md) that it has deleted of that run of the asking
cell. It vouches for no ticket up to there, so the retry gets `UNCERTAIN`. Comparing running times was rejected, since a new disk starts them again.

**Tests.** `once::a_home_that_has_let_a_reply_expire_does_not_say_that_it_never_ran_the_write` in `sessions`. It fails without the fix.

**Cost.** One note of about 30 B stays at a home for each run of a cell that forwarded tokens to it. Bindings of 0.3.0 have no ticket, and are
covered by [T12](tokens-T12-tokens-from-before-0.4.0.md).
