# ccore-2 and ccore-3: a move within one tag was torn on its way to a second home

**Found** by a model tester.

**How it showed.** The leader died during an `LMOVE`, and the other homes had the element in neither list. Either the target had 700 kB of pushes on their way (ccore-2), or the element had 600 kB (ccore-3).

**Causes.** Express merged each key by itself, so the small removal went ahead of a target that had to be fetched. Sync set aside only the position of a large value, and let the rest of its frame pass.

**Fix.** The keys that unconfirmed decisions join form a group, and a home merges a group only when all of it is at hand. An excerpt has every write to its key, so the group also takes in decisions that have only just run, and keeps those that were given up.
In sync, a frame of up to 1 MB that has transactions crosses in pieces as a whole.

**Cost.** A decision with a key that must be fetched takes a round trip more. Other writes to a range wait while such a frame crosses. Each decision on several keys takes an allocation and a lock.

**Tests.** `one_winner::whole_moves::` in `sessions`.

**Open.** Two tests there are expected to fail: `a_decision_does_not_carry_half_of_a_plain_transaction` and `a_move_is_whole_or_absent_while_an_earlier_element_of_its_target_crosses_in_pieces`. In both, the halves meet again unless the leader's disk is lost, which is reported.

- A decision's excerpt carries its key's part of an earlier plain transaction. Carrying all that is joined to a busy key would be the whole backlog that express is to pass.
- A transaction passes one of its keys that is set aside for an earlier large value, since that position is not followed meanwhile.

By the code, a group of over 1,024 keys or 1 MB also goes in parts, and so do keys under different leases.

**[Judged again](../what-merges-define.md).** A fix exists, so it stays an open bug.
