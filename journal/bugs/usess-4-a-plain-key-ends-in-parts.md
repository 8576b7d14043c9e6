# usess-4: an export says that a plain key ends in parts

**Fixed. Found by** testing the fixes to sessions. The fix of utools-1 caused it.

**How it showed.** After `HINCRBY k a 1` and `SET k v EX 9000`, each `export --since` warned of the key and had it again. Its rows were right.

**Cause.** A removed counter keeps its type's tag, and that counted as a second type that might show after the deadline.

**Fix.** Only a type that has something to show counts.

**Test.** `last_ends::a_key_that_replaced_counters_of_another_type_has_no_ends_of_its_own` in `types` fails without the fix.

**Cost.** None.
