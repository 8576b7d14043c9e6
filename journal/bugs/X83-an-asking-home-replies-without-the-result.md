# X83: a home that has asked the leader replies without the result

**Open. Found by** comparing the manual with the interface, which has that home save the result before it replies.

**Shows as** a popped element that is still in that home's list, if it restarts and is cut off. The leader and a third home have the pop on their disks.

**Cause.** `connection/deciding.rs` waits 0.8 s for sync to bring the result. The leader sends a key past a backlog only while no home at all has it.

| weighed, and not built | why not |
| --- | --- |
| Give `UNCERTAIN` in the end | The pop is confirmed, so its client would lose the element for certain. |
| Have the leader wait for the asking home's copy | Decisions under one lease are confirmed in order, so one slow home would hold up all cells. |

**Tried, and undone: the asking home fetches and merges the keys** after 0.1 s ([the patch](../alternatives/asking-home-fetches-its-result.patch)). The marked test then passed. But a fetch brings a key's latest state, with its half
of any transaction that has run since. If the leader's disk was then lost, that home had a job in one list and not in the other. `one_winner::whole_moves::a_home_that_asks_for_a_decision_takes_no_half_…` shows that with the patch.
So it traded a missing copy for a wrong answer.

**Steps left.** The asking home should ask the leader to send those keys by express, which [takes their transactions along](found-ccore-2-a-move-is-torn-on-its-way-to-a-second-home.md#plain-transactions). That needs one new message.
It cuts that home's knowledge for each late decision, so it must be timed under overload. The wait still ends if the leader dies, unless every answer carries the excerpts.

**Test.** `one_winner::open_bugs::a_home_that_asks_has_the_result_…` in `sessions` is expected to fail.

**[Judged again](../what-merges-define.md).** A fix exists, so it stays an open bug.
