# An import dropped rows and swapped columns

**Found by** a model tester, on real cells.

**How it showed.** Five small tables were misread with no warning, among them joined files with another order of columns, and ditto marks.

**Cause.** The CSV reader accepts any quoting, an empty cell too many was ignored, and only an exact repeat counted as a header.

**Fix.** Each row's quotes are checked as the file spells them, and the other forms are refused with their line. Ditto marks are valid CSV, so they are told by lines that each look like a whole row. Numbers that stay text are refused if an index needs them, and else named.

**Test.** `transfer::readings` in `cells`.
