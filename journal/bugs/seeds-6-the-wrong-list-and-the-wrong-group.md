# seeds-6: the wrong list and the wrong group

**Both were faults of the simulator. The second showed the same mistake in courier files, which is fixed.**

**The list, in seed 1512001184.** A cell's log failed, and the check then read a list with a push that was never synced. Such a reply waits for the log, so no client gets it,
and the cell's knowledge rightly leaves the push out. The check now drops only a reply that waits for a failed log.

**The group, in seed 1512000689.** A new home had the knowledge of a group's births, and not their rows, so it removed them everywhere. The step `stray` had made a frame of
the record of a fill. That record lists no rows, and links never send it. The step now leaves it out too.

**Courier files.** A cell with a full disk packs the records after its snapshot, and did not leave that one out. A file packed after a fill and before the next write-back
claimed the fill's writes without having them. Packing now fails there, and says that the store lacks saved writes. This was found by reading, and not tried on real processes.

**Tests.** `no_unsent_reply_is_judged…` in `seeds`, and `a_disk_that_is_full_after_a_fill_packs_no_knowledge_without_its_rows` in `courier`.
