# X83: a home that has asked the leader replies without the result

**Open. Found by** comparing the manual with the interface, which has that home save the result before it replies.

**Shows as** a popped element that is still in that home's list, if it restarts and is cut off. The leader and a third home have the pop on their disks.

**Cause.** `connection/deciding.rs` waits 0.8 s for sync to bring the result. The leader sends a key past a backlog only while no home at all has it.

| weighed, and not built | why not |
| --- | --- |
| Give `UNCERTAIN` in the end | The pop is confirmed, so its client would lose the element for certain. |
| Have the leader wait for the asking home's copy | Decisions under one lease are confirmed in order, so one slow home would hold up all cells. |
| Have the asking home fetch and merge the key | It would help behind a backlog, but cuts that home's knowledge for each key, and still needs an end to the wait. |

**Test.** `one_winner::open_bugs::a_home_that_asks_has_the_result_…` in `sessions` is expected to fail.

**[Judged again](../what-merges-define.md).** A fix exists, so it stays an open bug.
