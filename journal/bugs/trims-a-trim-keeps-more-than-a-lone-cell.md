# A trim kept six entries that a lone cell removes

**Open, and not traced. Found by** the trial `runbooks` of `tests/promises`, with seed 1, once in 32,705 checks.

**How it showed.** `XTRIM … MAXLEN 7` gave 3, where a lone cell with the same requests gave 9. Nothing was lost.

**Likely cause.** A ship and two depots had written the stream in turn, some entries had been deleted, and its group had 12 pending.
An entry counts as late if those that could tell have been deleted, and a trim spares a late entry that is pending. No entry of this stream was late.

**Test.** None was written.
