# tclients-15: a cluster client's token is told `SHORT`, and its stock was taken

**Found by** testing clients.

**How it showed.** A leader saved a take of 7, and was killed before it replied. The retry got `SHORT`, the total ended at 93, and nothing listed that.

**Cause.** The stock lay in the dead leader's purse, so the next was short. A refusal leaves no receipt, so the two runs never met.

**Fix.** While a home of the key is out of reach, a cluster client's token that would change nothing and be `SHORT` gets `UNCERTAIN`, and that is not saved as its reply.

**Test.** `once::a_shared_token_is_not_told_short_while_a_leader_that_may_have_taken_is_away` in `sessions` fails without the fix.

**Cost.** Such a take learns that it is short only once that home is back or retired.
