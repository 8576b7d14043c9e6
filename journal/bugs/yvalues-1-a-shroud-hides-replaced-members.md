# yvalues-1: a shroud hides members that a write has replaced

**Found by** testing values. It needs no fault, and 0.5.0 has it too.

**How it showed.** A set of 3,001 members had an hour to live. `RENAME` replaced it by a larger one with the same members. A ship on a slow link lacked one of them for 2 s, and for its whole blackout if the link dropped then.
`MULTI; DEL; SADD; EXEC` and `SUNIONSTORE` did the same.

**Cause.** The old value's [shroud](ucore-1-expired-members-return-in-mid-merge.md) comes in the first piece and hides its writes at once. The writes that replace them come with their own pieces.

**Fix.** [A key shows only whole](../whole-keys.md), so no shroud is written.

**Test.** `whole_keys::members_that_are_replaced_stay_in_sight_while_their_successors_arrive` in `sync`.
