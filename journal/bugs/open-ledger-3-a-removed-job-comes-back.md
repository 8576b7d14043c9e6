# open-ledger-3: a finished or cancelled job comes back with a lost pop

**Fixed for removals at a depot that does not hear the leader. Found by** a model, as tester, on 0.8.0.

**Showed as** a job that came back with a leader which had been cut off as it popped it. Another client had meanwhile taken it by a plain `ZREM`, by a script's lease and then `ZREM`, or by `MULTI; LRANGE; DEL; EXEC`. Each form did so in 3 of 3 runs.

**Cause.** Only a decision noted what it took, so the homes cleared the pop and its element was pushed anew.

**Fix.** While a depot does not hear another home of a key, its other removals there note their takes too: `DEL`, `UNLINK`, those of lists and sorted sets, and any in a script. The same rule of dots judges them.

| other option | why not |
| --- | --- |
| Note every removal | Each `ZREM` would write a note that lasts for days. |
| Read the journal of removals | It does not say what a removal had seen, and it keeps those of a leader that has yielded. Both would lose jobs. |
| Make such removals decisions | They would wait for a leader, and be refused in a fault. |

**Cost.** Such a command looks up its key's homes. Pipelined `DEL`s took 20 to 27 µs of a depot's processors, against 21 to 25 before, in three runs each of the `quick` profile on a busy machine. While one is silent it saves a note for each element, and pipelined ones on one key run singly.
A deleted key counts as taking all its elements, as under a decision. So one that the silent leader alone had, and popped in vain, is not returned either.

**Left.** The element still comes back if it is removed in the second before the leader's silence is noticed, at a ship, by a plain `EXPIRE 0` or a `SET` over its key, after 65,536 such removals, or beside a pop that was confirmed. The last has a marked test.

**Tests.** `one_winner::returns::an_element_that_a_client_has_removed_without_a_decision_…` in `sessions`, and `tests/finds/ledger/a_job_that_was_claimed_and_removed_comes_back_with_a_lost_pop.py`.
