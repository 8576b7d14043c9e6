# tokens-F2: a consumer keeps deleted keys for good

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A consumer read 200 keys at a dark ship, and made one call at a depot. The ship deleted 199 and returned, and the consumer kept
200.

**Cause.** The depot cut the cursor down to nothing, and later took it for a new consumer, which needs no `rescan`.

**Fix.** The cursor keeps the spans where it was cut back to nothing. A `rescan` at every cut was rejected, since any replica that lags would cause
one.

**Tests.** `changes::a_mirror_drops_removed_keys_after_a_call_at_a_cell_that_had_none_of_them` in `cells`. It fails on 0.3.0.

**Cost.** A few bytes at the end of a cursor. Cursors of 0.3.0 still work.

The simulator's consumers later showed a like case. A `rescan` names whole positions, so it can take in the key that the page before ended with. Read again at
a cell that lagged, that key stayed old. The cursor now forgets it, and lists it again.
`changes::a_key_that_a_rescan_has_had_read_at_a_cell_that_lagged_is_listed_again` in `sessions` fails without that.
