# loss-2: a key goes back to its bundle

**Fixed. Found by** a model, as tester, on 0.8.0. With a debugger holding one thread for 0.5 s, 2 to 4 of 60,000 counters ended one too low at every cell. It was not seen without that.

**Cause.** A write-back raises the stored epoch, and then forgets that epoch's bundles. A key that a backlog had put in a bundle, and that a client had changed since, could be evicted between the two.
The next command took it from the bundle, without the client's write and under knowledge that covered it.

**Fix.** A key is not taken from a bundle that the store has. Forgetting the bundles first would not do: a row that was read before the batch would then pass for current.

**Test.** In `replica`, `a_key_that_is_evicted_at_the_end_of_a_write_back_does_not_go_back_to_its_bundle`. The simulator now reads keys at that moment too.

**Cost.** One comparison for a key that is found in a bundle.
