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

**Large keys.** One command for a key of any size would be refused for memory. A key under another name and a `RENAME` would be too, and would join its tag. So a collection goes in pages, and a key that has exactly
the backup's first pages counts as unfinished. A client that removes exactly the members from a page's border on gets them back at the next run.

**What a backup covers** is what its cell had noted as filled and not handed over. The map alone would count a home that was still refilling.

**Not possible without tombstones:** telling a dark cell's removal, or any rightful one, from the removal that is being undone.

**Tests.** `transfer::undelete` in `cells`, and `restoring` in `types`.
