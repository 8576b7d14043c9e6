# Getting deleted keys back

**Problem.** The manual said to export from a backup and import the file. After a script had deleted 120 of 1,200 keys, that rolled back 900 of the 1,080 others, counters included.
From a depot that was no home of the tag, the export gave 0 rows and exited 0.

| way to write a key back | why not |
| --- | --- |
| An import that skips keys which exist | A client can write between the check and the import. And the import's write is the latest by the clock, so it beats what a dark ship wrote days before. |
| The backup's own versions, with their dots | Every cell's knowledge covers those dots, so the merge takes them for removed. |
| A counter by increments | It would add to a dark ship's `SET`. An assignment already keeps the increments that it has not seen. |
| **A new write with the time 0, on the condition that the key is absent** | Chosen, as `KEY.RESTORE`. It needs no new format and no new rule of merging. |

The original's time would also do, but a read does not give it. With 0, the value of a dark cell is the same whether or not the key was restored.

**Large keys.** One command for a key of any size would be refused for memory. A key under another name and a `RENAME` would be too, and would join its tag. So a collection goes in pages.
At first a key with exactly the backup's first pages counted as unfinished, and was filled. The outside check trimmed a live collection to 10,000 members, and got the rest back. Dots
cannot tell the two apart, since a deleted number leaves other actors' old runs behind. So such a key is listed and left.

**Absent is not deleted.** A dark ship's backup had 10 + 3, and the core had deleted the 10. It wrote 13 back, and the ship then brought its 3 again: 16. Now the cluster must
have seen the dots of the backup's key (`KEY.WRITES`, `KEY.SEEN`). Comparing the knowledge of whole ranges would be cheaper, but one write that died with a depot would then shut its range for good.

**What a backup covers** is what its cell had noted as filled and not handed over. The map alone would count a home that was still refilling.

**Not possible without tombstones:** telling a dark cell's removal, or any rightful one, from the removal that is being undone.

**Tests.** `transfer::undelete` in `cells`, and `restoring` in `types`.
