# bcore-6: a strict `FT.DROPINDEX DD` left a backlog's keys, and said `OK`

**Found** by a model tester.

**How it showed.** 300 of a returned ship's 400 documents stayed.

**Cause.** The listing of the keys to delete was never strict.

**Fix.** It follows the connection's mode, so the reply is `UNCERTAIN`, and says that keys may be left.

**Test.** `read_modes::a_strict_drop_of_an_index_…` in `cells`.
