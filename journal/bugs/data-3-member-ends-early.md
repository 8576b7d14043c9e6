# A member ended early, and `EXPIRE` brought it back

**Found** in the list of known bugs.

**How it showed.** A member went while `TTL` said 984, and was back after the next `EXPIRE`.

**Cause.** A `DEL` removed the line of its claim, which then ended at its own time. A new life took over the roots of ended claims.

**Fix.** A life keeps a claim whose lives were deleted, if it began before that ended. What has ended goes into the lapse when a life is set. See
[the rule for deadlines](../the-rule-for-deadlines.md), which also has the cost.

**Tests.** `longer_lives::a_member_has_the_longer_life_though_its_own_was_deleted`, and `random_lives`.

**The rest of it.** The writes of one key could still end at different times, and `TTL` showed the last. The check of the promises met that in 3 of about 96,000
checks. Now a write that would end while a life runs ends with it. Only writes whose lives were deleted can end later, and `TTL` shows the first end.
`longer_lives::nothing_ends_before_the_time_that_ttl_shows` has both cases, and `random_lives` checks it at every tick.
