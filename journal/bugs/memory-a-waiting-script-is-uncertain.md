# A script that waits for memory can get `UNCERTAIN`

**Fixed. Found by** `memory::scripts_with_large_replies_stay_within_memory_together`, once in about a hundred runs.

**Showed as** `UNCERTAIN` after 3 s at a key's only home, where `BEHIND` or a reply is due.

**Cause,** inferred. The script got its turn for memory just before its deadline, and then had its whole 2 s.

**Fix.** A home undoes a script that has run for 0.1 s when its answer falls due, and it gets `BEHIND` (`session/src/home/in_time.rs`). One in a pipeline is sent again if other replies have bought it time.

**Guessed wrong.** The first version went by the request's time at the home. A write is sent anew whenever its lease ends, so that is not its client's wait.

**Left.** A script in `MULTI` is not cut short, and with no processor to spare any reply can be late (overload-3).

**Test.** `memory::a_script_that_gets_its_memory_too_late_…` in `sessions`. The test that found it excuses nothing now.
Without the fix the simulated script runs and is answered late, since no connection has a turn meanwhile. So the `UNCERTAIN` itself was never repeated.
