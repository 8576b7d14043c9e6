# xvalues-3: a large string was cut from its deadline

**Found by** testing values, in an attack on [wcore-2](wcore-2-a-sweep-cuts-small-keys.md). 0.5.0 has it too.

**How it showed.** A depot gave an expired string a new value of 40 kB. A returning ship showed the old value with `TTL` -1 until that had come.

**Cause.** A window's frame is cut at any unit of a key that outweighs a piece. The removal of the deadline had just filled one.

**Fix.** No piece ends inside a key before an eighth of a piece of that key has gone into it.

**Test.** `a_large_value_is_not_cut_from_the_small_unit_before_it` in the sync's `send/queue.rs`.

**Cost.** Such a piece is larger by one unit.
