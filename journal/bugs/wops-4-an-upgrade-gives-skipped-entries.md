# After an upgrade, a group was given the entries before its id

**Found by** a model tester, on real cells.

**How it showed.** On 0.6.0 a group was made at 5-0, and 1-0 to 7-0 were added. After the upgrade it was given all seven.

**Cause.** 0.6.0 skipped such entries when reading, and 0.7.0 only when adding.

**Fix.** A setting of protocol 7 says that the adders skip. Under any other the readers do too.

**Cost.** A setting from before the finish also skips a dark cell's entries in that stretch of ids, as in 0.6.0. An entry does not say whether its adder knew of the setting.

**Test.** `a_group_that_0_6_has_set_ahead_is_not_given_the_entries_before_its_id` in `types`.
