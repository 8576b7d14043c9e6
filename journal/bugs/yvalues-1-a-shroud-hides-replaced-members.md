# yvalues-1: a shroud hides members that a write has replaced

**This is open, and no fix was attempted.** **Found by** a tester of values. It needs no fault, and 0.5.0 has it too.

**How it showed.** A set of 3,001 members had an hour to live. `RENAME` replaced it by a larger one with the same members. A ship on a slow link lacked one of them for 2 s, and for its whole blackout if the link dropped then.
`MULTI; DEL; SADD; EXEC` and `SUNIONSTORE` did the same.

**Cause.** The old value's [shroud](ucore-1-expired-members-return-in-mid-merge.md) comes in the first piece and hides its writes at once. The writes that replace them come with their own pieces.

**A fix left to try.** The shroud could hide its writes only from their old deadline on. Every command at a cell in mid-merge would then have to reckon with an end that has no record.

**Test.** `arriving::known_bug_those_of_a_large_key_with_a_deadline_do_not` in the types is expected to fail.
