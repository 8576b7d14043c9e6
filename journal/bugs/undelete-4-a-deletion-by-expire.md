# `undelete` was right only after `DEL`

**Partly open.** **Found by** a model tester, on real cells.

| how it showed | cause | fix |
| --- | --- | --- |
| After `EXPIRE k 0`, a returned ship's `LSET`, edit of an array or read of a group was lost. | `KEY.REVIVE` deleted the expired key as a whole. | If an edit survives, it deletes only what has ended. |
| After that, or `SET` and `DEL`, a dark write under the old deadline never expired. | The mistake's note said that the life had been replaced. | `KEY.REVIVE` turns that note into the one that `DEL` leaves. |
| An `EXPIRE` after the undelete took dark writes that it would otherwise have spared. | It replaced the heir, and their claims named the deleted life. | A life that replaces an heir goes on with the deleted life's line. |
| A returned ship's `JSON.DEL` of an expired number took saved increments that it had not seen. | Deleting that number replaced the ship's stub and cuts. | `KEY.REVIVE` reads them first, and its own stub speaks for no rival. |
| After `EXPIRE k 0`, the keeper deleted a returned ship's reads of a group, and the undelete gave those entries again. | It removed all records of a group that had gone. | After a deadline in the past it removes only those that have ended, and so leaves what `DEL` does. |

A flag on the deleted life had told reads to ignore all notes, and so also that of a dark `SET`. It is gone.

**Open,** if the ship returns between the undelete and an `EXPIRE` whose time had yet to come:

- Once a deadline is settled, the keeper deletes an expired stream with all reads of its groups. An undelete after that delivers again what the returned ship had read. Keeping those reads would leave them for good in each stream that rightly expired.

**Tests.** `revival::` in `types` tries its histories with all three mistakes. The third row is `revival_edges::a_deadline_after_the_undelete_replaces_the_one_that_a_dark_write_is_under`.
The last is `revival_edges::a_returned_ships_read_counts_though_a_deadline_in_the_past_was_cleared_away`.
`revival_edges::an_entry_that_a_returned_ship_had_read_comes_again_…` shows what stays.

**[Judged again](../what-merges-define.md).** It is a limit in the manual.
