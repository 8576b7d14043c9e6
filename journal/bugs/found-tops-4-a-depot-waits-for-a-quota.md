# A depot refuses its clients until the quota of a ship ends

**Found by** a model tester.

**How it showed.** A depot lost the homes of a tag for 6 s, and forwarded to a ship at its quota. Those keys then got `BEHIND` there.

**Cause.** Only the ship knew what was paused. The depot waited for the homes to get what the ship had shown, since that was linked.

**Fix.** Both ends know (`View::is_paused_with`). A route neither asks, uses nor awaits such a replica, and owes its writes again once the quota ends.

**Test.** `quotas::a_depot_that_loses_its_homes_is_not_stranded_by_a_paused_range` in `crates/core/session`.
