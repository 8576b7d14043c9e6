# open-checks-1: a count overflows as a connection is cut off

**Mended.** Found by turning on the checks of overflow in the tests' profile.

**Cause.** A connection that is ended for its buffers throws its replies away, so the count of its replies' bytes fell, and `note_replies` took the difference. A release wrapped round, which did no harm to a closing connection.

**Fix.** The difference stops at 0.

**Test.** `limits::a_client_that_never_reads_is_cut_off_within_the_budget` in `sessions`.
