# tokens-T2: a retry is told that a lost write has run

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A receipt crossed a slow link, its value did not, and the leader's disk died. The next leader said that the write had run, which
the manual's sample takes for success.

**Cause.** A receipt was taken for its write, though it travels ahead.

**Fix.** A receipt gives that answer only once the key's knowledge covers its dot. Before that the answer is a plain `UNCERTAIN`. The write runs again
once its writer is listed as having lost a disk, and no linked cell has it. The list alone is not enough: a restored ship is on it while its own
earlier writes are still on their way back.

A saved reply is judged the same way at a replica that serves the key, since a salvage can drop a write and keep its reply. The first version also
doubted a home that was leaving the range, and an existing test showed that this ran a token twice.

**Tests.** In `sessions`: `once::a_receipt_stands_for_its_write_only_once_that_has_come_and_a_lost_write_runs_again` and
`once::a_saved_reply_is_not_given_for_a_write_that_its_disk_has_dropped`. Both fail without the fix.

**Cost.** One more read of a note for each key of a token's write. Such a retry stays `UNCERTAIN` until the dead leader is back, has a new disk or is
retired.
