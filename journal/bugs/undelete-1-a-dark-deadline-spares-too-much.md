# After an undelete, a dark cell's deadline spares too much

**Fixed.** A model found it by reading the code.

**How it showed.** A ship gave a counter of 10 a deadline, and the core added 3. After the deadline it should be 3, but it was 13 if the core had deleted and undeleted it meanwhile.
A set of 41 writes likewise kept the one member that the ship had seen.

**Cause.** A number came back as one write, and neighbouring writes shared an [heir](../undelete.md) beyond 32. A deadline takes an heir only if it names all that it stands for.

**Fix.** A number lists its old runs, and each other write gets its own heir. Commands read that list only if a deadline has seen a part of a page. Giving a write many dots took quadratic time, so `number_pending` now looks only at what has changed since its last call.

**Very large keys.** The list ended at 512 KiB, or 90,000 to 260,000 separate writes, because each page wrote it again. Later pages shared four heirs each. `undelete` then refused such a key while a holder was dark.
That left a holder that went dark during the run, and one that was back already with its deadline.

| way | why, or why not |
| --- | --- |
| Have the tool wait until every replica has the deletion, and part the heirs where known deadlines end | Two more mechanisms, and the key still waits for each ship. |
| Give heirs the old writes' distances, so that one pair stands for all | Each page would use up as many numbers as the old run had, and all later dots would be longer. |
| Keep the list in units of its own | Everything that reads a deadline has only the one unit. |
| **Give each page's list a part of its own, with no bound** | Chosen. No heir is shared, and the tool's estimate and refusal are deleted. |

**Cost.** Such a key keeps 2 to 6 bytes for each write in memory with its deadlines. One that is too large for that is refused for lack of room. Until the upgrade is finished each page still writes the whole list.

**Tests.** `revival_edges::a_dark_deadline_takes_…` in `types`. The one of very many writes failed before.
