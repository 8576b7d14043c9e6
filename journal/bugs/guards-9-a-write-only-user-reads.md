# guards-9: a write-only user reads values

**Found by** the list of known bugs of 0.3.0.

**How it showed.** `%W~` users got stored values from `GETDEL`, `INCRBY 0`, `SPOP` and others, and were refused `MSET`.

**Cause.** A write needed the right to read only if it had several keys.

**Fix.** Each command says what it does with each key (`types/src/rights.rs`). A write that is not listed as blind needs both rights.

**Test.** `access::a_user_who_may_only_write_is_shown_nothing_that_is_stored`.

**Cost.** A write-only user loses `INCR` and the like, as in Redis.
