# X83: a home that has asked the leader replies without the result

**Fixed while the leader answers. Found by** comparing the manual with the interface, which has that home save the result before it replies.

**Shows as** a popped element that is still in that home's list, if it restarts and is cut off. The leader and a third home have the pop on their disks.

**Cause.** `connection/deciding.rs` waits 0.8 s for sync to bring the result. The leader sends a key past a backlog only while no home at all has it.

| weighed, and not built | why not |
| --- | --- |
| Give `UNCERTAIN` in the end | The pop is confirmed, so its client would lose the element for certain. |
| Have the leader wait for the asking home's copy | Decisions under one lease are confirmed in order, so one slow home would hold up all cells. |

**Tried, and undone: the asking home fetches and merges the keys** after 0.1 s ([the patch](../alternatives/asking-home-fetches-its-result.patch)). The marked test then passed. But a fetch brings a key's latest state, with its half
of any transaction that has run since. If the leader's disk was then lost, that home had a job in one list and not in the other. `one_winner::whole_moves::a_home_that_asks_for_a_decision_takes_no_half_…` shows that with the patch.
So it traded a missing copy for a wrong answer.

**Fix.** From protocol 9 on, a home that has waited 0.3 s asks the leader to send those keys by express (`Work::SendResult`), which [takes their transactions along](found-ccore-2-a-move-is-torn-on-its-way-to-a-second-home.md#plain-transactions). It asks again every 50 ms.

**What is left.** The wait still ends after 0.8 s, as when the leader dies just after its answer. Only an answer that carried the excerpts would mend that, at a cost to every decision.

**Cost.** A home keeps the keys of each decision that it asks for. A late result cuts its knowledge at those keys. That was not timed under overload.

**Test.** `one_winner::late_copies::a_home_that_asks_has_the_result_…` in `sessions`.
