# data-10: importing a backup deletes live keys

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A set with a sliding deadline was backed up, renewed, and the backup imported after the old deadline. The live set was deleted.

**Cause.** Each row was followed by `PEXPIREAT`, even one in the past, and by nothing if it had no deadline.

**Fix.** Rows whose deadline has passed by the cell's clock are left out and counted. A collection that exists gets `PEXPIREAT … GT`, and a row with no deadline `PERSIST`.

**Test.** `transfer::an_old_export_shortens_the_life_of_no_live_key`.

**Cost.** Up to two more round trips for each batch of 2,000 rows, and one more command for each key.
