# jobs-9: a move of a held tag gave elements twice

**Found** by a model tester.

**How it showed.** 37 elements came twice in 112 moves. A slot's border inside a hash slot could do the same.

**Cause.** Leases went by slot and hash slot, and routing by range. Where they named different cells, work ran with no lease.

**Fix.** A home decides only under [a lease](../deciding-in-one-place.md), and the asker only chooses where to send. Leases cover stretches within one range, and end when its homes change.

**Test.** `a_lock_of_a_held_tag_has_one_winner_while_its_slot_moves` in `sessions/one_winner.rs`.
