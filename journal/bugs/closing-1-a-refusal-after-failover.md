# closing-1: a session is closed for an uncertain write that the suite did not see

**Found by** the fault suite, in one run of the tests.

**How it showed.** Three seconds after a home died, seven commands of one session, all on one tag, got the refusal that closes a session. The suite had recorded no `UNCERTAIN` for their keys, so `pools_outlive_a_home` broke.

**Cause.** Not traced. They were probably one transaction. Either the suite misses some uncertain writes, or the cell closes a session needlessly.

**A failed attempt.** The check was made to excuse that refusal after any `UNCERTAIN` on the connection, on the guess that a closing session refuses the rest of its pipeline. A second reader found that the code does
no such thing, and that the check was weaker, so it was undone. That reader also found that the check looks for later requests only on the same key.

**Fix.** **Open.** The suite's check is unchanged. The two tests in `checkers.rs` that need a clean run are expected to fail now and then, with this refusal alone.
