# storm-1: old values and refusals among 280 overloaded cells

**Found by** the storm on one machine, on 0.5.1.

**How it showed.** One to four minutes after the return, 38 default reads lacked the blackout's writes. The 80 s rule shut out 86 field cells, of which 81 had never been dark. In the dark step, all 180 linked field cells refused
reads of the stock tag for 100 s, and for 30 s after the last cell had raised a doubt. The single stale reads were not traced. Reading the code for ways to get one gave the first four rows, and each now has a test.

| cause | fix | test |
| --- | --- | --- |
| A starved cell fell silent for 4 s, and so counted as dark. It also took its own unread bytes for its peers' silence. | Silence counts only while links are read. A cell that keeps being held up asks its peers to bear with three times its pauses, up to 26 s (`net/pulse.rs`). | `read_modes::starved` on real cells |
| Each link's lateness was judged by itself, so two links of 35 s each hid a write of 70 s. | A doubt carries the time at which its word expires. | `lateness::lateness_adds_up_along_a_way` |
| A backlog that was back from a short gap stayed out of reach beyond a late link. | What has gone out of reach counts wherever a word is too old to say that it stayed away (`goals/losses.rs`). | `lateness::a_backlog_that_is_back…` |
| A write that came late was dated from its arrival. | It is as old as the late word that did not name it. | `lateness::a_write_is_as_old…` |
| A word that was 10 s late shut its range everywhere. | Default reads need only a word of the last 38 s: the 54 s until a write is due, less a gap of 16. | `lateness::a_link_that_takes_half_a_minute…` |
| A doubt went round the depots for ten links. | Only [its newest report](../newest-doubt-wins.md) is passed on. | `lateness::a_doubt_among_core_cells…` |
| A field cell was shut out for doubts that it only passed on. | Only its own word counts against it. | `lateness::a_field_cell_is_not_shut_out…` |
| A starved link ended and was dialled again, and its backlog counted as dark in between. Inferred from the logs of a later storm, with 8 old values. | A peer whose link ends while it is held up is waited for 10 s. A field cell that reaches any depot keeps its lost writes for a gap. | `lateness::a_ship_whose_link_ends…`, `lateness::a_ship_that_still_reaches…` |

**Limit.** A cell that freezes for over 4 s with no earlier pause cannot be told from a dead one, and counts as dark. One that dies while it is slow holds up reads for up to 36 s more.
