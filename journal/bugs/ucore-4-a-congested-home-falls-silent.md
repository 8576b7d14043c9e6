# ucore-4: `STRICT` is stale between a home's silent link and its carried one

Found by testing the core, first with the check of the promises. It is a rest of [merges-11](merges-11-strict-beside-a-silent-link.md).

**How it showed.** A congested home had a backlog, and its links to the other homes fell silent. A fourth depot still reached it. For 1 to 4 s, `STRICT` reads at the other replicas lacked keys that were 20 s old.

**Cause.** The silent link's goal stopped counting after 4 s. Reads waited only for linked replicas, and the carried link came some seconds later.

**Fix.** Core cells tell each other which core cells they hear, and whether that cell's word has come. While a home's link is failing, and for 10 s after its end, its ranges are in doubt if some peer hears it and
no replica has its word (`goals/severed.rs`). Default reads wait only if writes that were due have been lost with the link. A dead home is heard by nobody, so it holds up nothing.

The first version ended the doubt as soon as a third home was linked to it. The reproduction then still failed in 1 of 6 runs, until that link had spoken.

**Tests.** In the links' `words`: `reads_wait_for_a_home_that_only_a_core_cell_which_is_no_replica_still_hears` and `reads_go_on_waiting_for_a_home_while_a_third_is_linked_to_it_and_has_no_word_yet`.

**Cost.** A field in a core cell's holdings, which it now tells again whenever a link in the core begins or ends. After a cut between two homes that no third joins, `STRICT` reads wait for the carried link, 1 s or more.
An idle core cell looks at its links a few times in 4 s.

**Not traced.** Before this fix, one round of `split,move,hold,drain,congest` on seed 9403 had two `STRICT` reads that lacked writes of 13 s before, 5 s after a home's congestion had ended. No link ended then.
25 further rounds did not repeat it. It may be this bug, on a link that was silent and stayed up, but that has not been shown.

The round's record shows more. All stale reads ran at the congested home, without waiting, within 0.8 s. It had their keys as of 14 s before, and its backlog arrived just afterwards. They began 4.1 s after the congestion had ended,
which fits a link that was silent from then on and so counted as down. These tries to repeat that all gave right answers or `BEHIND`:

| try | runs |
| --- | --- |
| real cells, with a congested home's link to one other home silent for 6 s as the congestion ends | 18 on 0.4.0, one way or both; 6 on 0.5.0 |
| the check with `congest,split,move`, and three more `STRICT` readers at each cell that pick keys written 10 to 17 s before | 17 rounds on 0.4.0; 10 on 0.5.0 |
| the links' harness, with the third home speaking early, late or never, and links of 10 and 500 ms | 96 variants |

**Dismissed.** The reads began 4.1 s after the last bytes, and a link that brings none for 4 s is down. That leaves three histories, and none gives a wrong answer now:

| why no bytes were seen | now |
| --- | --- |
| All the home's links were silent, as when TCP has backed off after congestion. | The home was dark, so its answers were right. |
| One link was silent, and another core cell still heard that peer. | The fix above makes reads wait. |
| The bytes had come, and the cell had not had the processor to read them. | Such time is no silence ([storm-1](storm-1-old-values-among-overloaded-cells.md)). |

Which of them it was cannot be told from the record.
