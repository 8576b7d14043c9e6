# Two refusals gave wrong advice

**Fixed, in their words only. Found by** a model tester, on real cells.

| refusal | cause | now |
| --- | --- | --- |
| For up to 0.6 s after a cell with another disk was `caught up`, `STOCK.RECLAIM` said to retire it. | The map had yet to note the lost home, and until then the refusal is right. | It also says to send the command again, and so does the manual. |
| After a restore that was cut off, the next said to stop a cell that was stopped. | That advice led every error of the folder's lock. | It is given only if the folder is in use. |

**Test.** `backups::a_restore_after_one_that_was_cut_off_does_not_ask_to_stop_the_cell` in `cells`. The first text has none.
