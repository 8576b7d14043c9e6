# vtools-7: an export that was cut short empties a live value

**Found by** testing the tools.

**How it showed.** An export in CSV was cut at each byte of its last row, as by a full drive, and imported. 10 of 50 cuts set the key to "" or took its deadline, with exit 0.

**Cause.** Short rows are allowed, since spreadsheets drop empty cells at a row's end, and a missing cell reads as empty.

**Fix.** A file in the form of an export is refused if its last row is short and has no line's end. Either alone is how some spreadsheets save a whole file.
That missed a cut just after the last comma, which takes `encoding`, so a file that ends in a quote and a comma is refused too.
A trial then showed that a line break in the last but one byte passed for a line's end, which is right only in UTF-16.

**Test.** `transfer::an_export_that_is_cut_within_a_row_changes_no_key`.

**Cost.** A hand-written file of that shape needs a line's end, as the message says.
