# ccore-2 and ccore-3: a move within one tag was torn on its way to a second home

**Found** by a model tester.

**How it showed.** The leader died during an `LMOVE`, and the other homes had the element in neither list. Either the target had 700 kB of pushes on their way (ccore-2), or the element had 600 kB (ccore-3).

**Causes.** Express merged each key by itself, so the small removal went ahead of a target that had to be fetched. Sync set aside only the position of a large value, and let the rest of its frame pass.

**Fix.** The keys that unconfirmed decisions join form a group, and a home merges a group only when all of it is at hand. An excerpt has every write to its key, so the group also takes in decisions that have only just run, and keeps those that were given up.
In sync, a frame of up to 1 MB that has transactions crosses in pieces as a whole.

**Cost.** A decision with a key that must be fetched takes a round trip more. Other writes to a range wait while such a frame crosses. Each decision on several keys takes an allocation and a lock.

**Tests.** `one_winner::whole_moves::` in `sessions`.

## Plain transactions

Two more ways tore a transaction, if the leader's disk was then lost.

**It passed one of its keys that was set aside** for an earlier large value, since that position is not followed meanwhile. Now its ranges are held until the value has left (`sync/src/send/aside.rs`).
If it was queued already, the queued windows that have transactions are read again from history, so one rule serves both cases.

| what to hold | why, or why not |
| --- | --- |
| The transaction's keys | Each cuts every window in two, and each later transaction adds more. |
| The whole link | An urgent hold would wait for a value of the lowest priority. |
| **The ranges of its records** | Chosen. Other writes to those wait too, but only after a transaction has met a large value. |

**A decision's excerpt carried its key's part of an earlier one.** Now the leader reads its history for the transactions that the home lacks, and the group takes in all keys of the tag that those join to it, directly or not.
A range whose transactions the home has costs one comparison, and nothing is added to a write. A record's writes count as one transaction, since it no longer tells them apart.

**Tests.** `a_move_is_whole_or_absent_while_an_earlier_element_of_its_target_crosses_in_pieces` and `a_decision_does_not_carry_half_of_a_plain_transaction` failed before.

**Open.** If over 1,024 keys are joined, the decision's keys go alone: `a_decision_carries_no_halves_of_over_a_thousand_transactions` is expected to fail. To leave it unconfirmed would stop a busy queue's pops for as long as
a backlog lasts, with no fault at all, and each would lose its element to `UNCERTAIN`. By the code, these go in parts too: a group of over 1 MB, keys of different tags, transactions that lie over 32,768 records back,
and one that runs between the search and the reading of a key's whole state.

## Tried for larger groups

[The patch](../alternatives/large-joined-groups.patch) has two ways, and a trial in the simulator. Links carry 100 kB/s, behind 14 MB. So many transactions each add a job and its key, and a worker pops ten times, a second apart. Then the leader dies.

| way | jobs | backlog in another tag | backlog in the queue's tag |
| --- | --- | --- | --- |
| The decision's keys go alone, as today. | 1,100 or 5,000 | 10 pops, whole | 10 pops, torn |
| The group is held, and sync brings it. | 1,100 | 10 pops, whole | 1 `UNCERTAIN` and 9 `BEHIND`, none torn |
| | 5,000 | 9 pops and 1 `UNCERTAIN`, whole | the same |
| The group goes in one message of any size. | 1,100 or 5,000 | 10 pops, whole | 10 pops, whole |

Holding ends the tear, but with no fault at all it stops every decision under that lease until the backlog has passed. The tear takes a lost disk, which loses that backlog anyway and is reported.

One message only moves the bound. It cost about a millisecond for each key, on a thread that serves clients, which simulated time does not count. With 10,000 jobs the run took 190 s in place of 7.
By the code, a home takes no more excerpts once about 8,000 keys have cut its knowledge, so the leader makes them again and again.

A wrong guess: that any backlog would stop a held group. New small writes pass the bulk of another tag, so sync brought them in a second or two.
