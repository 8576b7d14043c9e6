# found/finder-2, ledger-4 and record-1: a query counted fresh keys twice

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** 61 hits for 50 keys, just after `FT.CREATE` or a move.

**Cause.** A step handed back the ranges that it had not indexed, but still judged their recently written keys. The next home judged them again.

**Fix.** A step judges only keys at the positions that it answers for. The asking cell also fails a query in which two answers claim one position.

**Test.** `queries::a_fresh_key_counts_once_…` in `sessions`. Its first form passed without the fix: a step that hands back everything has its table dropped, so the index must be half built.
