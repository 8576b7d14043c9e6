# data-11: an export pairs a value with another value's deadline

**Found by** the list of known bugs of 0.3.0.

**How it showed.** Keys went from `SET k held EX 600` to `SET k confirmed` during an export, and rows had `confirmed` with a deadline.

**Cause.** The deadlines of a page of keys were read before their values.

**Fix.** `KEY.READ` gives type, deadline and contents in one read. `MULTI` would have done, but it stops a tag from being split.

**Test.** `transfer::an_export_gives_each_value_its_own_deadline`.

**Cost.** One new command, so `export` needs a cell of this release.
