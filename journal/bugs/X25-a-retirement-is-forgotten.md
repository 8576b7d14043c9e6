# X25: restored voters forget a `RETIRE` after 1,024 changes

**Found by** the list of promises.

**How it showed.** With 1,100 changes by operators after a lost `RETIRE`, in either history, the restored map kept the cell in service for good.

**Cause.** A map remembers 1,024 tokens. Two maps that shared none were taken for an old and a new map of one history. And the fork was taken to be at the lost map's oldest token, so an earlier retirement
counted as one that the present map had undone.

**Fix.** A map is also of a lost history if its last token is later than the present map's first, or if it has retired a cell that has had a disk in the present map since before then. If the lost map has forgotten
the fork, each of its retirements is made again. No format changed.

**Test.** `recall::a_lost_retirement_is_made_again_however_much_was_decided_since` in `crates/core/map`.

**Cost.** If the lost history had over 1,024 changes, a cell that was retired before the backup and admitted after the restore is retired once more.

## After a new disk

**How it showed.** A retirement was still missed if the restored voters had made 1,024 changes before any cell with the lost map linked, and had taken a new disk of the retired cell meanwhile.

**Cause.** The present map then looks just like one that had the retirement, admitted the cell again and forgot both tokens.

**Fix.** A retirement's token is never forgotten (`map/src/tokens.rs`). A map that has one which the present map lacks is of a lost history. The proposer marks such a token by its top 24 bits.

A count of retirements in each cell's entry would have told the same. But it changes the stored map, and the effect of entries in stored Raft logs, so an upgrade would have had to found the voters again.

**Test.** `recall::a_lost_retirement_is_made_again_though_the_thief_has_brought_a_new_disk_long_ago`.

**Cost.** About 15 bytes of the map for each retirement.

## Retirements by 0.5 or earlier

Those have an ordinary token. After a new disk and 1,024 changes, two histories had the same maps: the voters were restored from before the retirement, or they had it and admitted the cell.

**Fix.** The finish of the upgrade to 0.8 leaves one lasting token in a map that has a retired cell. One is enough for all of them, since a history that lacks it is compared whole.

**Test.** `recall::a_lost_retirement_by_0_5_is_made_again_though_the_thief_has_brought_a_new_disk_long_ago`.

**Cost.** Voters that are restored and finish that upgrade before they meet the lost map do not recall its priorities.

**What is left needs a thief.** If the voters were restored before that finish, and had taken a new disk from the retired cell's certificate, the two histories are still alike. `MESH FLEET` shows that cell in service.
