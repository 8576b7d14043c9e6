# found/rights-10: an error of `ACL SETUSER` shows a password

**Found by** a model tester, on 0.6.0.

**How it showed.** `ACL SETUSER app "on >hunter2"` got an error that quoted the whole argument.

**Cause.** A word was hidden only if it began with `>` or `<`.

**Fix.** The quote ends at the first of those signs.

**Test.** `an_error_shows_no_password_that_shares_an_argument_with_a_rule` in `sessions`.
