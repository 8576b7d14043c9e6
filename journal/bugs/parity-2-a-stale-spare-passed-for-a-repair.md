# parity-2: a stale spare passed for a repair

**Fixed. Found by** a model tester, before 0.7.0.

**Showed as** a bad page that stayed bad after the cell had restarted to mend it, so the next backup failed too.

**Cause.** Spares of tables that a compaction had deleted were made into tables again. That counted as mending, so neither the parity nor a salvage was tried.

**Fix.** A missing table is made again only if the manifest lists it.

**Test.** `large_keys::the_spare_of_a_deleted_table_does_not_pass_for_a_repair` in `disk`.
