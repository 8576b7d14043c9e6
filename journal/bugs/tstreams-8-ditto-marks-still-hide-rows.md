# Ditto marks could still hide a row of a CSV file

**Found by** a model tester, on real cells.

**How it showed.** Four rows imported as three, with success, if two lone quotes were in different columns, or one of their rows was short. An export that was cut within its header imported as 0 rows.

**Cause.** `may_hide_rows` compared each line with the joined row's length, and not with the header's. Only rows were checked for a cut.

**Fix.** A cell of several lines is refused if its opening quote could be a cell by itself and a later line could be a row. So is one whose lines all fit the header. A file in an export's form must not end within its header.

**Not possible.** A file of JSON Lines that is [cut to nothing](wops-5-an-export-cut-before-its-first-row.md) has the bytes of an export that found no key. The import says `imported 0 rows`.

**Tests.** `quotes::tests` in `transfer` tries every table of three rows with such marks. `transfer::readings` in `cells` has the tester's tables and the cut header.
