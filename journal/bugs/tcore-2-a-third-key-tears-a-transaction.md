# tcore-2: a read shows half of a `MULTI` if it also names a key of another cell

Found by testing the core.

**How it showed.** `MGET` and `SUNION` were torn in 1 of 50 to 300 reads, at the cell that ran the transaction.

**Cause.** One key of another cell had the command cut by range, or copied key by key.

**Fix.** A read takes all the keys that its cell serves in one job, and copies the others range by range. If a range leaves just then, the command [runs range by range](tsess-2-crossslot-during-a-move.md).

**Test.** `held::a_read_takes_its_held_keys_at_one_moment_though_it_also_names_a_key_of_another_cell` and `a_read_of_several_ranges_is_split_anew_if_one_leaves_just_then` in the `sessions` tests.

**Cost.** The request for copies names several keys, and the limit on a reply holds for them together.
