# clients 3 and ledger 4: a pipeline's decision passes an earlier one on its tag

**Fixed. Found by** a model, as tester.

**Showed as** a lock that was free before the `APPEND` in front of its `DELIFEQ` had run, 44 times of 144. In a split tag, 3 of 313 reads showed a later decision without an earlier one.

**Cause.** A held request held up only later ones on its own keys. The first waited for a floor, and the second for a part's lease.

**Fix.** The inbox notes the tags of each held decision, whatever it waits for. Its session's later decisions on those tags stay behind it.

**Cost.** Those decisions wait as long as the held one does. Reads, plain writes and other tags do not.

**Tests.** In `sessions`: `a_pipelined_unlock_never_passes_…`.
