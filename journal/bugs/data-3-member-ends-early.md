# A member ended early, and `EXPIRE` brought it back

**Found** in the list of known bugs.

**How it showed.** A member went while `TTL` said 984, and was back after the next `EXPIRE`.

**Cause.** A `DEL` removed the line of its claim, which then ended at its own time. A new life took over the roots of ended claims.

**Fix.** A life keeps a claim whose lives were deleted, if it began before that ended. What has ended goes into the lapse when a life is set. See
[the rule for deadlines](../the-rule-for-deadlines.md), which also has the cost.

**Tests.** `longer_lives::a_member_has_the_longer_life_though_its_own_was_deleted`, and `random_lives`.

**Still open.** The writes of one key can end at different times, and `TTL` shows the last. So a member can end at the deadline that it was given while
`TTL` says more: if the longer life was deleted and only a write under it is left, if that life's cell had seen a part of the other's data end, or for
counters that were made apart. The check of the promises met this in 3 of about 96,000 checks. Showing the first end instead was not tried.
`longer_lives::known_bug_a_member_ends_at_its_own_deadline_while_ttl_shows_a_later_one` shows it.
