# ccore-5: a leader that was cut off forgets the decisions that it lacks

**Found by** a model tester.

**How it showed.** A leader returned to a backlog with confirmed locks and pops, and rightly refused those keys. After a further cut of 12 s had healed, it gave 19 of 20 locks and 17 of 20 jobs again.

**Cause.** What a leader owed to a home was dropped once that home was away. A home says what it has only when its streak of promises begins, so it never said it again.

The same hole opened in three more ways. The leader may have taken a new lease while it was alone, the one answer may have been lost, or it came while that home took no copies and so was ignored.

**Fix.** The debt is kept, and only does not count while its home is away. A home whose streak began without its knowledge being noted is asked for that, once it takes copies.

**Cost.** After a home's restart or full disk, decisions wait for what it has of their keys, as they do after a heal.

**Tests.** `one_winner::debts::` in `sessions`. No test loses the answer.
