# Random histories that ended against the rule for lives

**Found** by `rule_of_lives` in 2 of 200,000 histories, and by a later trial in 1 of 2,000 keys.

## A write under two lives, of which one had ended

In seeds 119920 and 185500 the model was wrong. A life replaces every life that its cell had seen, and the model left out those that had ended. With that put right, the cells were
wrong in 3 of 400,000. A new life named an ended one only if that one's actor had written to the key later. A write under both then kept its time, and expired.

**Fix.** A life that goes on with a line names all that the lives and lapses before it had seen. Naming only their own dots mended two histories and broke another. Seeds 0 to 399,999 now pass.

**Test.** `rule_of_lives::a_life_replaces_a_writes_lives_though_one_of_them_had_ended`.

**Cost.** About 12 B in a life for each writer of the key's expired data.

## `MULTI`, `HDEL`, `HINCRBY` changed the deadline

The `HDEL` removed the last value that showed the deadline, so `TTL` said -1. But its stub had put the transaction's dot under that deadline, and the increment shared the dot and expired.
A pipeline on one key shares a dot too.

**Fix.** A claim that the present dot no longer belongs in is closed before that dot.

**Test.** `random_lives::a_transaction_that_removes_and_adds_keeps_the_time`.

**Cost.** None.
