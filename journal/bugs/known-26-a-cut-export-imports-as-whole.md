# An export that was cut at a row's end imported as whole

**Found by** a model, in the project's own docs.

**How it showed.** The import reported success with rows missing.

**Cause.** Nothing in a file said where it ends.

**Fix.** The first and the last row are marked, in a column of their own. A closing row would have upset programs that take each line for data, and spreadsheets that sort. A file that is cut before its first row still imports as 0 rows, like an empty export.

**Test.** `an_export_that_is_cut_in_its_header_or_at_the_end_of_a_row_is_refused` in `cells`.
