# found/power-1: a start after small edits of large values took six times `--memory`

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** a cell of 256 MiB that took up to 2 GiB at each start, after 8,000 `EXPIRE`s of 300 kB values and a kill.

**Cause.** The replay reads each edited key whole, and wrote back only at the end of a segment, which holds many thousands of small edits.

**Fix.** The log marks each place where the running cell wrote back, and that cell had the memory for what lies between two. The replay applies its changes at each mark,
and writes back after any block once too much is dirty. Sizing groups by what the last group cost was rejected: many small keys can come before many large ones.

**Left.** On a full disk a replay cannot write back. See [memory-1](../../docs/known-issues.md#access-and-memory).

**Test.** `bad_moments::a_start_after_small_edits_of_large_values_stays_within_its_memory`.
