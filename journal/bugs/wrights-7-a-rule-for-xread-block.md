# `+xread|block` did not allow `XREAD BLOCK`

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** A user with only that rule got `NOPERM`.

**Cause.** A read that waits puts an option of its own before the client's arguments, and each look was checked by that.

**Fix.** Rules pass over that option.

**Test.** `access::rules::a_rule_for_a_first_argument_holds_for_a_read_that_waits` in `sessions`.
