# Getting deleted keys back

**Problem.** The manual said to export from a backup and import the file. After a script had deleted 120 of 1,200 keys, that rolled back 900 of the 1,080 others, counters included.
From a depot that was no home of the tag, the export gave 0 rows and exited 0.

| way to write a key back | why not |
| --- | --- |
| An import that skips keys which exist | A client can write between the check and the import. And the import's write is the latest by the clock, so it beats what a dark ship wrote days before. |
| The backup's own versions, with their dots | Every cell's knowledge covers those dots, so the merge takes them for removed. |
| A counter by increments | It would add to a dark ship's `SET`. An assignment already keeps the increments that it has not seen. |
| A new write of what a read gives, with the time 0 (`KEY.RESTORE`) | Used up to 0.6. Texts, entries and groups get new identities, so a dark cell's edits and reads miss them, and no dark deadline covers the write. |
| **New writes of the stored forms, on the condition that the key is absent** | Chosen, as `KEY.REVIVE`. |

Only the dots cannot come back, and three things went by them:

| what | how it goes on |
| --- | --- |
| A deadline names the dots that it takes. | The expiry unit lists *heirs*: which new dot stands for which old ones. A life or lapse that names the old takes the heir, and one that replaced the old life overrules the new. |
| A write removes the versions that it saw. | Assignments come back 1 ms before their old time, so they lose to what replaced them and still beat what lost to them. One that has lost ends with the winner. A document's parts are marked, and one that is older than a replacement further up does not show. |
| A reader has seen a delivery by its dot. | A delivery lists its earlier dots. Without that, the ship's progress passed for an acknowledgement of all that was pending. |

Flattening a document loses the names of its arrays. Bringing its edits back unmarked lays them over a text that the ship has replaced them by.

Commands read the heirs while a key has a deadline, so a key gets about 32, and a large one about 4 for each page. Neighbouring dots share one, and a number is one assignment. A deadline takes an heir only if it names
all that it stands for, so the error is on the side of keeping data.

**Large keys.** One command for a key of any size would be refused for memory. A key under another name and a `RENAME` would be too, and would join its tag. So a collection goes in pages.
Its contents cannot tell a run that was cut off from a client that removed the rest, so the heirs' record has the cursor of the next page. That starts with a digest of the saved key, so that no run mixes two backups' pages.

**Several backups** are merged by the rule for frames, unless one has seen all that the others had. One that lacks the key [takes part too](bugs/tstreams-5-undelete-revives-a-key-deleted-before-all-backups.md), unless another of its cell shows it.

**Absent is not deleted.** A dark ship's backup had 10 + 3, and the core had deleted the 10. It wrote 13 back, and the ship then brought its 3 again: 16. Now the cluster must
have seen the dots of the backup's key (`KEY.WRITES`, `KEY.SEEN`). Comparing the knowledge of whole ranges would be cheaper, but one write that died with a depot would then shut its range for good.

**What a backup covers** is what its cell had noted as filled and not handed over. The map alone would count a home that was still refilling.

**Not possible without tombstones:** telling a dark cell's removal, or any rightful one, from the removal that is being undone. A ship that ran `SREM k m` and one that ran nothing both end, once they have heard of
the depot's `DEL k`, with the same items and no record of `m`.

**Tests.** `transfer::undelete` in `cells`, and `revival` in `types`.
