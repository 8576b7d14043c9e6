# Which known bugs are limits, and which are bugs

**The problem.** Some twenty known bugs were said to stay because the merge rules define them, or because no cell can decide them. A model that had written none of the code tried to refute each reason.

**The test.** A reason *stands* if two histories leave a cell with the same bytes and messages and need different answers, or if the interface defines that very outcome. It *falls* if a truthful fix or refusal keeps
the five promises, however costly or unbuilt. What stands is in the manual, with a plain test of its outcome. What falls stays a known issue, and keeps its marked test. The fixes below are on paper, unless they say otherwise.

## What falls

| bug | the reason given | the counter-example | the fix |
| --- | --- | --- | --- |
| [tvalues-4](bugs/tvalues-4-a-restore-by-rsync.md) | A folder that `rsync --inplace` has put back is the same as one that got a new mode. | Its files' reserved blocks differ. | **Built:** a seal on `progress`. |
| [X83](bugs/X83-an-asking-home-replies-without-the-result.md) | A cell that decides by itself cannot know that the core has acted. | This home knew: it passed the reply on. The interface has it save the result first. | The leader's answer carries the keys' excerpts, as express does, and the home merges them before it replies. |
| [ccore-2](bugs/found-ccore-2-a-move-is-torn-on-its-way-to-a-second-home.md) | The other half was on one disk, which is gone. | That explains only why it cannot be mended afterwards. The sender knew that it sent a half. In the second marked test three homes had the job, and the loss of one disk leaves it at none. | **Built,** but for very many joined keys. Set a transaction's other keys aside with the one that waits for a large value. Have express carry all that is joined to a decided key. |
| [values-9](bugs/values-9-an-expired-edit-shows.md) | Two rules of the merge table meet. | The table spares only a write that is concurrent with the `EXPIRE`, and this edit came after it at the same cell. The same history ends the edit in a hash, or with `DEL` for the deadline: `overlapping_lives::the_same_edit_ends_…`. | **Built,** more simply: an edit gets the end of the text that it is made on. |
| [values-8](bugs/values-8-fast-clock-set-right-loses-a-write.md), for a ship that links | A cell that was off has only its clock. | Once linked it has the true time, and even reports its error in `time_guess_lag_ms`. | Mark lives that were set by a duration under a guessed time, and lengthen them by the lag before answering a roll call. |
| [tokens-T8](bugs/tokens-T8-a-wrong-clock-hides-a-repeat.md), for a ship that runs on until it links | The same. | The ship knows its run's age, and a home knows the first receipt's. Together they decide it. | Receipts carry both ages, and no replica voids a doubtful run until it has both. |

The last two stand for a cell that stays dark, goes by courier, or restarts before it links. Their files have those histories.

## What stands

### No cell can tell the two apart

| bug | one history | the other | tried against it |
| --- | --- | --- | --- |
| [cclients-1](bugs/found-cclients-1-a-listing-lacks-a-dead-leaders-keys.md) | Two cells give their `DBSIZE`, and then the third. | They give it, and the third's slots then move to them. | Their replies have left before the histories part. One cell could count for all and the others give 0, but a change of that cell then gives nothing or double. The third could refuse after a change, but it cannot if it is dead, and cannot tell a new count. `FLUSHALL` may overlap, and is fixed. |
| [known-27](bugs/known-27-a-resting-scan-misses-keys.md) | A scan of two cells was given up an hour ago, and a client walks the third for the keys that it leads. | That scan has rested, and goes on at the third. | Both send `SCAN 0`. Keeping shares for ever is right for the second, but each cell would come to list every key, against the manual. This verdict rests on that line of the manual, and on none of the five promises. |
| [deciding-12](bugs/deciding-12-two-finds-of-a-stress.md), the pipeline | `GET k` gets `MOVED`, the cell comes to lead, and the pipeline's `SET k` arrives. | The client has followed the redirect, was sent back, and sends `SET k`. | `MOVED` for good sends the second round in circles. Closing the connection makes clients resend increments that have run, and a move must never count one twice. |
| [cclients-2](bugs/found-cclients-2-a-ships-dependent-job-never-runs.md) | A ship commits under `WATCH parent`, and the core is idle. | The core has just finished the parent. | Asking the leader works only while linked, and the interface has the ship decide by itself then too. Refusing `WATCH` breaks promise 5. |
| [wops-3](bugs/wops-3-an-upgrade-revives-pending-entries.md) | 0.6 made a group anew after an expiry, and the old delivery is left over. | The group was made beside the `EXPIRE`, and the delivery is its own. | Those records are written, and no new form can add to them. Hiding the delivery loses a job, while showing it repeats one. The second history is argued: no test compares the records. |
| [undelete](undelete.md#what-cannot-be-known), [undelete-6](bugs/undelete-6-acknowledged-entries-come-again.md) | A ship removed or acknowledged a member, and the depot deleted the key. | The ship wrote elsewhere. | `revival_edges::a_dark_removal_leaves_nothing_…` shows the same records. The tool refuses while a holder is dark. For one that is back, only a record of each removal would do, and plain removals must leave none. |
| [undelete-4](bugs/undelete-4-a-deletion-by-expire.md) | A ship read an entry and returned, and the expired stream was cleared away. | It read nothing. | Keeping every expired stream's reads for a horizon would narrow it, but expired keys must leave nothing behind. A depot's reads since the backup come again in the same way. |
| [feed-1](bugs/feed-1-a-first-page-that-was-given-up.md) | A cell restarts. | It gave a page that was given up, and starts on a snapshot from before. | `restarted` now tells the consumer in both. A cursor that was thrown away cannot name a replica that never answers again. |
| [known-28](bugs/known-28-a-renewed-first-start-founds-an-empty-cluster.md) | A first start. | Empty volumes, with `first-start` copied in. | The file is the operator's word that the cluster is new. No shipped deployment copies it in any more. |
| [known-20](bugs/known-20-a-removed-user-comes-back.md) | A depot signed a removal, and was retired. | A thief signed it with that depot. | Locking the user while in doubt lets the thief lock out the last administrator. `users_in_doubt` names it. More signers in courier files would make it rarer. |

The rows of [what no cell can know](../docs/guarantees.md#what-no-cell-can-know) stand by the histories in that table, but for the parts of the two clocks above.
A dark leader could refuse in place of answering alone, and a restarted ship could hold its stock back until it links, but each breaks promise 5. The two rows on expired data could be exact only with metadata that grows without bound.

### The interface defines it

A stronger store is possible in each of these, so none is a proof. But the outcome is the one that the interface gives.

| bug | the rule | what more would take |
| --- | --- | --- |
| [deciding-7](bugs/deciding-7-transactions-that-write-and-read.md) | A transaction decides only under `WATCH` or with a deciding command. Otherwise its reads may lack another cell's write for 60 s. | Deciding them all, which failed five times beside a slow home. `WATCH` asks for just that. |
| [causes-1](bugs/causes-1-jobs-that-a-pop-does-not-wait-for.md), across tags | Another replica may show a part of a `MULTI` while it catches up, and a session is promised only its own writes. | Precedents for members and entries, as lists have. An id that names no key and was written apart would still not tell its job. |
| `XREAD` and late entries | It goes by id, and a ship's ids are three days old. | New ids at the merge, though their writers were told the old ones. A group gives every entry. |

### A refusal or a notice has replaced it

| bug | the reason | now |
| --- | --- | --- |
| [undelete-5](bugs/undelete-5-a-dark-write-is-taken-to-have-seen-all.md) | It does not hold: a ship that is still dark knows what its assignment had seen. | The tool refuses while that ship is dark, and once it is back the key exists and is left alone. The guess is made only under `--force`, whose meaning the manual gives. |
| `undelete` and values that had lost | It does not hold either: further writes could bring them back. | The mistaken deletion had settled those conflicts. The tool prints each value, and the backup keeps it. |

[jobs-8](bugs/found-jobs-8-bullmq-loses-a-dark-ships-jobs.md) was weighed in its own file, and stays listed.
