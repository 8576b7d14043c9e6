# X25: restored voters forget a `RETIRE` after 1,024 changes

**Found by** the list of promises.

**How it showed.** With 1,100 changes by operators after a lost `RETIRE`, in either history, the restored map kept the cell in service for good.

**Cause.** A map remembers 1,024 tokens. Two maps that shared none were taken for an old and a new map of one history. And the fork was taken to be at the lost map's oldest token, so an earlier retirement
counted as one that the present map had undone.

**Fix.** A map is also of a lost history if its last token is later than the present map's first, or if it has retired a cell that has had a disk in the present map since before then. If the lost map has forgotten
the fork, each of its retirements is made again. No format changed.

**Test.** `recall::a_lost_retirement_is_made_again_however_much_was_decided_since` in `crates/core/map`.

**Cost.** If the lost history had over 1,024 changes, a cell that was retired before the backup and admitted after the restore is retired once more.

**Limit.** A retirement is still missed if the restored voters have made 1,024 changes before any cell with the lost map links, and have taken a new disk of the retired cell meanwhile.
