# A script that waits for memory can get `UNCERTAIN`

**Open. Found by** `memory::scripts_with_large_replies_stay_within_memory_together`, once. About a hundred more runs did not repeat it.

**Shows as** `UNCERTAIN` after 3 s at a key's only home, where `BEHIND` or a reply is due.

**Cause,** inferred. The script got its turn for memory just before its deadline, and was still running then.

**Test.** That one, where this reply alone may fail. Its bound on memory always counts.
