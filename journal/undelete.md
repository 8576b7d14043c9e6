# Getting deleted keys back

**Problem.** The manual said to export from a backup and import the file. After a script had deleted 120 of 1,200 keys, that rolled back 900 of the 1,080 others, counters included.
From a depot that was no home of the tag, the export gave 0 rows and exited 0.

| way to write a key back | why not |
| --- | --- |
| An import that skips keys which exist | A client can write between the check and the import. And the import's write is the latest by the clock, so it beats what a dark ship wrote days before. |
| The backup's own versions, with their dots | Every cell's knowledge covers those dots, so the merge takes them for removed. |
| A counter as one increment | It would add to a dark ship's `SET`, and count twice if two cells brought it back. |
| A counter as one assignment | A dark `SET` would beat the increments that it had not seen, and a dark deadline could take only all of it. |
| A new write of what a read gives, with the time 0 (`KEY.RESTORE`) | Used up to 0.6. Texts, entries and groups get new identities, so a dark cell's edits and reads miss them, and no dark deadline covers the write. |
| **New writes of the stored forms, on the condition that the key is absent** | Chosen, as `KEY.REVIVE`. |

Only the dots cannot come back, and four things went by them:

| what | how it goes on |
| --- | --- |
| A deadline names the dots that it takes. | The expiry unit lists *heirs*: which new dot stands for which old ones. A life or lapse that names the old takes the heir, and one that replaced the old life overrules the new. |
| A write removes the versions that it saw. | Assignments come back 1 ms before their old time, so they lose to what replaced them and still beat what lost to them. One that has lost ends with the winner. A document's parts are marked, and one that is older than a replacement further up does not show. |
| A cut or a mark names the run that it saw. | A number's increments come back as one run, whose *estate* lists the deleted runs. A dark assignment or deadline takes from those what it had seen. Of concurrent estates one counts. The next round folds it. |
| A reader has seen a delivery by its dot. | A delivery lists its earlier dots. Without that, the ship's progress passed for an acknowledgement of all that was pending. |

Flattening a document loses the names of its arrays. Bringing its edits back unmarked lays them over a text that the ship has replaced them by.

Each old write gets an heir of its own, at 2 to 6 bytes, [however many there are](bugs/undelete-1-a-dark-deadline-spares-too-much.md).

**A cell that is back already** may have left lives, edits and a group's progress in a key that does not exist. Those stay, and are merged with what comes back. Only a deadline that has passed is deleted, since it may be [the very mistake](bugs/undelete-4-a-deletion-by-expire.md).

**Large keys.** One command for a key of any size would be refused for memory. A key under another name and a `RENAME` would be too, and would join its tag. So a collection goes in pages.
Its contents cannot tell a run that was cut off from a client that removed the rest, so the heirs' record has the cursor of the next page. That starts with a digest of the saved key, so that no run mixes two backups' pages.

**Several backups** are merged by the rule for frames, unless one has seen all that the others had. One that lacks the key [takes part too](bugs/tstreams-5-undelete-revives-a-key-deleted-before-all-backups.md), unless another of its cell shows it.

**Absent is not deleted.** A dark ship's backup had 10 + 3, and the core had deleted the 10. It wrote 13 back, and the ship then brought its 3 again: 16. Now the cluster must
have seen the dots of the backup's key (`KEY.WRITES`, `KEY.SEEN`). Comparing the knowledge of whole ranges would be cheaper, but one write that died with a depot would then shut its range for good.

**What a backup covers** is what its cell had noted as filled and not handed over. The map alone would count a home that was still refilling.

## What cannot be known

In each row, two histories leave the same backup and the same items, and call for different results. Telling them apart would take a record of each removed write, kept for as long as any backup is.

| one history | the other | what undelete does |
| --- | --- | --- |
| A dark ship ran `SREM k m`, a pop or an `XACK`, and the depot `DEL k`. | The ship wrote another key instead. | It brings `m` back. |
| A dark ship rightly deleted a counter, or let its deadline pass. | The faulty script ran there too. | It brings the counter back. |
| A script deleted a hash, and a ship's write made it exist again. | A client deleted it on purpose, and the ship's write is all that should be left. | It changes nothing, and lists the key. |

While the ship is dark its disk does tell the first row's histories apart, and its backup makes `undelete` right. But it cannot act on that unasked. It has the same items and knowledge if it heard the faulty script remove `m`, and then went dark. Taking the heir there would undo the undelete.

What a dark cell's later assignment had seen [could be known, but is guessed](bugs/undelete-5-a-dark-write-is-taken-to-have-seen-all.md).

The values that `MESH CONFLICTS` listed in the backup do not come back, since one write can give an item only one version.

**So it refuses while a holder is dark,** unless `--force` is given. It goes by the missing keys and not by the pattern, or among 240 ships `*` would always be refused. That costs a second pass over the backups, and only while some cell is dark.
The removals of a ship that is back already are still undone. The values that had lost are printed.

**Tests.** In `types`, `revival` compares each type's dark writes and deadlines with a history that has no deletion: with one undelete, with two, and with the ship back before it. `random_revivals` does that for random histories of numbers, and
`revival_edges` shows that the first row's histories end alike, and so do those of a ship that is still dark. On real cells there is `transfer::undelete`.
`revival_edges::a_member_that_a_dark_cell_has_removed_comes_back` and `only_the_winner_of_a_conflict_comes_back` show [what stays](what-merges-define.md).
