# A ship at its quota refuses held keys that it had forwarded

**Found by** a model tester.

**How it showed.** A restored ship forwarded while it caught up. From the quota on, those keys got `BEHIND`.

**Cause.** The mirror of [tops-4](found-tops-4-a-depot-waits-for-a-quota.md): what a linked home had shown counted as in reach.

**Fix.** The same rule.

**Test.** `quotas::a_ship_at_its_quota_serves_a_held_key_that_it_had_forwarded` in `crates/core/session`.
