# merges-10: a default read is stale behind a line's buffer

Found by the list of known bugs.

**How it showed.** A forwarded value filled a buffer of 5 MB on a line. A write made just after it was missing from reads for 90 s, while bytes arrived all the time.

**Cause.** An idle link had promised no next announcement, so none was ever late.

**Fix.** Each end puts its clock among the bytes that it sends anyway, at most four times a second (`net/src/delay.rs`). The clock stands still while the cell may have something
to announce. The receiver holds it against its own, and treats late bytes like a late announcement. So an idle link vouches for itself with each ping.

A field cell that is late for ever would then shut its ranges at every replica. It is disconnected after 80 s, and kept out for 60 s.

**Tests.** In `words`: `the_first_write_on_an_idle_link_is_not_missed_behind_a_full_buffer` and `a_field_cell_that_goes_on_withholding_its_word_is_disconnected`. The clock has unit tests in `delay`.

**Cost.** A new piece of 8 bytes on the wire. Reads wait, or get `BEHIND`, while a line's buffer is that full.
