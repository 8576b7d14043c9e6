# xdisks-1: damage costs all of a small key that the log has grown

**Found by** testing disks, in the fix for [vtools-6](vtools-6-damage-costs-a-whole-key.md).

**How it showed.** A dark ship added 2,000 fields to a hash of two, and was killed. One bit of an old, sent field flipped. All 2,000 were lost, while 900 were kept.

**Cause.** A salvage marks a small key's whole position. After the replay, the start collected the units there to find the damaged ones. It gave up at 1,024, and dropped the key.

**Fix.** The search keeps only the damaged units, so it needs no limit.

**Test.** `damaged_files::damage_to_a_small_key_costs_none_of_the_members_that_the_log_has_added`.

**Cost.** The start after a salvage reads all rows of a marked key.

A key that had to go whole still had no remnant if it had over 1,024 units. That ended with remnants: a damaged value now
[stays as a version without its payload](../damage.md#a-lost-payload-is-a-version), in a key of any size.
`damaged_files::a_dark_ship_serves_all_but_the_damaged_value_and_loses_no_write_to_a_key_of_any_name_or_size` shows it.
