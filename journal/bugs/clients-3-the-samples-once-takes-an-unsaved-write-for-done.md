# clients-3: the manual's `once` for cluster clients takes an unsaved write for done

Found by testing stock clients.

**How it showed.** The leader's disk stalled, the sample returned as after a success, and a kill then lost the write.

**Cause.** The sample looks for "write has run", and the error for a slow disk had those words too.

**Fix.** That error is worded otherwise, which also mends the copies in users' programs. The JavaScript sample now takes `SHORT` and `EXECABORT` for final.

**Test.** `deadlines::a_cell_whose_disk_hangs_says_so_and_keeps_no_client_waiting`.

**Cost.** None.
