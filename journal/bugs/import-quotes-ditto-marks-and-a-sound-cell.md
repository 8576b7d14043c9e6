# An import refused a sound cell, and misread some ditto marks

**Found by** a model tester, on real cells.

**How it showed.** The cell `"\nkeep dry, upright\n"` was refused, which no release did. Under four columns `2,",",7` shifted the 7 to the left, and `2," long,b\n3,",c,y` hid a row.

**Cause.** The [check](tstreams-8-ditto-marks-still-hide-rows.md) took any later line with a separator for a row. It looked only at opening quotes, and only at cells of several lines.

**Fix.** The line with the closing quote must be able to be a row. A closing quote that could be a cell of a full row counts too, [if a space follows the opening one](wrights-2-sound-csv-is-refused.md). A short row is refused if a ditto mark may have joined its cells.

**Limit.** A quote that opens text and closes after text, as in `"a,b"`, is always read as CSV says.

**Tests.** `quotes::tests` in `transfer`.
