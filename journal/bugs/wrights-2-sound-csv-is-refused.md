# An import refused an address that ends with a comma

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** A full row with `"Quay 4,\nLamu,"` in its second column was refused.

**Cause.** The [check](import-quotes-ditto-marks-and-a-sound-cell.md) took the closing quote for a ditto mark, whatever the opening one looked like.

**Fix.** The opening quote must stand apart from its text too. One that touches its text is read as CSV says, as in 0.6.0.

**Test.** `quotes::tests::a_cells_last_line_may_end_with_the_separator` in `transfer`.
