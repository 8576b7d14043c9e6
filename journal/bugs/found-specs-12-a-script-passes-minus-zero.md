# found/specs-12: a script passes a zero as `-0`

**Found by** a model tester, on 0.6.0.

**How it showed.** `INCRBY k -0` failed after the script's earlier writes.

**Cause.** `mlua` gives every whole number as an integer, but for this one.

**Fix.** It is passed and packed as 0.

**Test.** `a_negative_zero_is_passed_and_packed_as_zero` in `script`.
