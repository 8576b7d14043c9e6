# `random_queues` failed beyond the seeds of CI

**Found** by a model that ran 20,000 seeds in place of 1,500. [Three of them had one cause](queues-6-a-dropped-read-passes-for-an-acknowledgement.md).

| seed | how it showed | cause | change |
| --- | --- | --- | --- |
| 13908 | A trim took a late entry that was pending. | The first fix of [tstreams-3](tstreams-3-trims-spare-entries-that-came-in-order.md) took a cell's ids to rise. After a `DEL` they can start lower. | The header has the ticket of the highest deleted entry, so lanes decide. |
| 11840 | `XACK` of one entry ended another, deleted one's delivery. | Settling after a rewind removed one of two tied deliveries and left the tie, which then ended the other. | It removes the tie. |
| 4095, 11342 | An entry that had been read came again as new, and was not pending. | One cell read while a second made the group anew, which drops that read, as the manual says. A third cell's `SETID` then kept the old group. | The read is shelved. |
| 9460 | An entry that was added while its group had expired was given to the revived group. | The model took it for passed over, because no group showed. | It now requires that entry. |

**Tests.** `the_seeds_that_once_failed_pass` and `an_entry_below_a_deleted_one_of_its_cell_can_still_be_late` in `types`.
