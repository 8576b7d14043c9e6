# Ditto marks can still hide a row of a CSV file

**Open.** A model tester found it on real cells. No fix has been tried.

**How it shows.** Four rows import as three, with success, if two lone quotes are in different columns, or one of their rows is short.

**Cause,** by reading: `may_hide_rows` compares with the joined row's length, and not with the header's.

**Test.** `transfer::ditto_marks_in_different_columns_hide_no_row` in `cells`, expected to fail.
