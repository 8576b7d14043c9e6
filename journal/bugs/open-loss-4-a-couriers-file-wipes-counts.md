# loss-4: a failed disk's courier file wipes a document's other counters

**Fixed in the writer. Found by** a model, as tester, on 0.8.0. A dark ship deleted nine counters of a document, its disk failed before the next write-back, and its writes left by courier.
Every depot then showed the document's other counter as 0, and the ship as 1000.

**Cause.** A write that takes from more than eight of a unit's counts names them all as one removal. A chunk with that name must list all the counts that live, as one from a snapshot does. What a failed
or full disk has not stored is packed from history, whose records list only what was touched.

**Fix.** Such a chunk names the touched counts one by one. A reader cannot tell the two kinds of chunk apart, so a file that 0.8.0 has packed from such a disk still does the harm.

**Test.** In `courier`, `a_full_disks_removal_of_many_counts_spares_the_others`.

**Cost.** Those chunks name more removals. No format changes.

## A failed disk that packs no file

The same tester found that `courier pack` failed for all ranges if the disk had failed within about 2 s of a drop, since a snapshot first had to store the drop. It now packs the other ranges from the store as it is.
The test is `a_disk_that_is_full_right_after_a_drop_still_packs_the_rest`.

**Open.** It still refuses with "the file would lack the latest writes" if, by reading, a fetched key was merged since the last write-back. That record cannot name its removals, and a chunk with a base must. No script shows it.
