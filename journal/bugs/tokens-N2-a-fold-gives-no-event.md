# tokens-N2: a change that arrives as a fold gives no event

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** At a ship on an old backup, a counter went from 1 to 6 in silence.

**Cause.** A fold was taken to change no value.

**Fix.** A fold is announced as an increment.

**Tests.** `folding::increments_that_arrive_as_a_fold_have_an_event` in `types`. It fails without the fix.

**Cost.** Each fold gives one needless event at the cells that had its increments.
