# Jobs that a pop does not wait for

**Partly fixed.** A model found it while it fixed [tclients-4](found-tclients-4-an-id-comes-before-its-job.md). A worker pops an id, reads its job and finds none. RQ then drops the id.

**Cause.** A pop could only guess, from its own tag's knowledge, which writes came with its element. So it missed a job under another tag, and only the popping connection could afford to follow the guess.

**Fix, for lists.** An element stores its *precedents*: up to four keys that it names and that its transaction or connection has just saved, or else the key that its transaction changed last.
A pop makes them [causes](../causes.md) for its client's whole cell. No other key waits, and neither does a push or a pop. Storing all of a connection's last writes would have grown every element of a mixed load.

`RENAME` and `COPY` dropped them, as a model tester saw in the code. A copy now keeps them, each with the name of its write (`a_list_that_is_renamed_or_copied_…`).

**Tried and undone.** Pops passed over elements whose precedents had not come. That kept a dark ship's jobs, but a model tester found four new bugs:

| find | what happened |
| --- | --- |
| bcore-1 | Each stranded id held up the whole queue for 2 s. |
| bcore-2 | Behind 2,000 of them, each pop took 4 to 8 s. |
| bcore-3 | `LPOP` gave another element than `LINDEX` showed, and a script that drains by `LLEN` never ended. |
| bcore-4 | With no fault, one producer's elements came out of order. |

A sound form would have to hide such elements from every command. The tester also found that an `HSETNX` which changed nothing tripped a `WATCH` once it was a precedent (bcore-5). A conditional write now counts only once it has changed its key.

**Fix, for a dark ship's lists.** A pop that meets such an element fails without a change. Its cell then *parks* all of them near the list's ends, in a write of its own, and tries the command again.
A mark beside the pushed value hides the element from every command. Each cell that finds marks watches the list, and takes them off once the precedents are in reach, or the writer is linked or retired.

| other place for them | verdict |
| --- | --- |
| the list's far end | Each later push lies behind them, so each pop would move them all again. |
| a note at the leader | One disk would have saved elements for days. |
| a second list | A concurrent `LREM` would be undone, and two cells could both bring an element back. |

A ship that went dark again with 600 jobs in mid-backlog lost 114 of them on 0.7.0, and none now, in one run each.
A list used to end with its last element that showed, which took the parked ones too. So did an `LTRIM` of all. Each command on a list but a push now costs one more search of its index, which was not timed.

A model tester then found two holes in it:

| find | fix |
| --- | --- |
| `DEL` of a list with only parked ids gave 0, and destroyed 80 of them on real cells. A consumer that takes batches by `LRANGE` and `DEL` lost ids that it was never shown. | `DEL` and `UNLINK` spare them, as `LTRIM` does (`a_deletion_takes_no_parked_id`). The price is that a purged queue gets them back with their jobs, as it gets ids that had not arrived. `SET` and a deadline still remove them. |
| An id that [went back to its queue](../returning-popped-elements.md) was a new push with no precedents, so it was later given without its job. | The pledge keeps them (`an_id_that_has_gone_back_…`). As with `LMOVE`, the new element stores only those that it names. |

**Fix, for a ship that goes dark after the pop, and for pops at field cells.** Parking went by the news that the writer is dark, which comes seconds late, and cannot foresee a link that fails between the pop and the read.
So a pop now gives an element only once its cell has merged the precedents. It fetches those that are in reach, and those of the next 16 elements at each end with them, or workers would share one round trip for each job.

| step | what it showed |
| --- | --- |
| The leader only fetches the job. | A worker at the other home still read nil. A fetched key is in no other cell's reach. |
| Its answer reports the fetched key as shown. | The same. A cell owes only what it was shown of a request's own keys. |
| The leader merges the fetched key, as a worker's first write to it would. | It syncs to the other homes as any write. |

A precedent that is neither in reach nor of a dark writer is waited for, since either news may be under way. After 10 s it counts as lost, once for each run, so that 600 lost jobs do not take 600 waits. That timer only ends a wait for what no cell is known to have.
A field cell parks as a depot does. It is not told which other field cells are linked, so it parks their elements until the jobs are in its reach.

A script that waited so was at first run again whenever anything was saved. But undoing it logs an empty entry, so it woke itself, with a sync each time. It now rests until that precedent has come.

The cost is that a slow link now holds up the pop, and the elements behind it, where it held up only that worker's read.

**Still open.**

- A ship that goes dark again in mid-backlog can leave an id of a set, a sorted set or a stream whose job is out of reach. They store no precedents.
- So it can in a list, at a leader that does not hold the job's key.
- A job under another tag can still be missed if its id is in a set, a sorted set or a stream, or if no precedent is stored. That is so for a push outside a transaction whose element names no key, or that is pipelined behind an unanswered, forwarded write.

**Tried and undone, for sets, sorted sets and streams.** [The patch](../alternatives/refusing-stranded-jobs.patch) refuses the read of a missing key that a shown member names, while that member's writer is dark.
The three marked tests then pass, and so do the others of `causes` and `slow_links`. Three further histories fail:

| history | outcome |
| --- | --- |
| A script reads the job of each due id, as BullMQ's does. One id is stranded, and one is the depot's own. | `BEHIND` at each try, over 270 s. One id stops the queue until its ship is back. |
| A dark ship had added `ana` to a crew, and nothing else. A client lists the crew, and asks for `leave:ana`. | `BEHIND` for a key that nobody wrote. |
| A worker pops the id, gets `BEHIND` for its job, and tries again after 70 s. | The job is nil, and the id has left the queue. So the job is lost all the same. |

Stored precedents would mend only the second. More ways were weighed, and not built:

| option | what stands in its way |
| --- | --- |
| Store precedents in the member's payload, and refuse the pop | It is exact, but one stranded id stops the queue until its ship is back. Schedulers list by score and do not pop, so it misses them. |
| Park members as a list's elements are | The whole fix. It needs a mark that every command of three types heeds, an index of the marked, listings that may write, and a search for precedents in each `SADD` and `ZADD`. And a member that a session has read would vanish from an ordinary crew or priority list. |
| A group passes over a lane whose next entry's job is stranded | It needs no mark, since a group takes late entries anyway. But each `XADD` must search for precedents, and a reader that waits must wake for another key. It mends only streams, whose entries stay pending and so lose least. |
| A backlog sends a tag's sets, sorted sets and streams after its other keys | A sweep goes by position and raises knowledge as it goes. Two passes would cut that knowledge at each such key. |

**Tests,** in `sessions/causes.rs`. `who_has_popped_an_id_finds_a_job_with_another_hash_tag`, `a_job_with_no_tag_is_found_…` and `another_connection_finds_…` show the fix, and `jobs_that_are_out_of_reach_neither_hold_up_nor_reorder_pops` guards the undoing.
`an_id_is_not_popped_while_its_job_is_out_of_reach` and the two `a_parked_id_…` show the parking. `a_popped_id_has_its_job_whenever_…` and `a_dark_ship_pops_no_id_…` show the wait. `a_sorted_sets_id_is_not_popped_while_…` and the two after it are expected to fail.
`an_id_in_a_set_or_stream_can_come_before_its_job_only_under_another_tag` shows the limit.

**[Judged again](../what-merges-define.md).** A job under another tag is a limit in the manual. The dark ship's cases stay open.
