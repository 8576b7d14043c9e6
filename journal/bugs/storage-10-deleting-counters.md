# storage-10: `DEL` of many counters overruns memory (open)

**Found by** the list of known bugs of 0.3.0.

**How it shows.** With 256 MiB, 2 million counters take 1,185 MiB in `DEL`, and as much at the start after a kill.

**Cause.** Each counter leaves a stub, and all go into one log entry. A deletion is never refused.

**Considered, not built.** A deadline in the past is worked off in steps, but a concurrent `EXPIRE` or `PERSIST` overrules it, and the deleted
data would come back. That trades a crash for a wrong answer. Several entries would let a crash leave half a deletion. It needs a new
kind of record that ends writes for good, and that later writes to the key leave for the keeper. That was not reached.

**Test.** `growth::deleting_very_many_counters_stays_within_memory` is expected to fail, and the run fails if the bug does not show. On an overloaded machine its load
can be refused first, by [guards-15](guards-15-a-held-write-is-too-far-behind.md). So it accepts that one refusal too, and sends nothing twice. `PEXPIRE key 1` is the way round.

**It can also be late.** In one run of the tests, `DEL` of 400,000 counters got `UNCERTAIN`, since it was not saved within the deadline. That was not traced.
`growth::a_key_can_be_deleted_however_many_counters_it_has` is expected to fail now and then with that one reply, and then still checks that the key is deleted and takes a write.
