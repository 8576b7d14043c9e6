# data-13: an import misreads a number, or writes half of a bad file

**Found by** the list of known bugs of 0.3.0.

**How it showed.** With a decimal comma the JSON number 1.125 became 1125. A document `1e999` passed the check, and the cell refused it after earlier rows.

**Cause.** The mark was applied to numbers of JSON too, and the check had rules of its own.

**Fix.** The mark applies only to text. The check runs each row's command on an empty key in memory, so it has the cell's rules.

**Test.** `transfer::a_number_of_json_has_one_reading_and_a_line_that_a_cell_would_refuse_stops_all`.

**Cost.** The check does a write's work in memory for each row.
