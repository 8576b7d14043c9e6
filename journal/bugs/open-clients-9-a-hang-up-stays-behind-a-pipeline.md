# clients 9: a waiting pop with a long pipeline behind it misses the hang-up

**Fixed. Found by** a model, as tester.

**Showed as** elements that went to a worker which had been dead for 10 s. It had sent 1 MB of commands behind its `BLPOP`.

**Cause.** The cell stopped reading after 64 KiB, so the end of the stream stayed behind the unread bytes.

**Fix.** The cell reads on behind a pop, a move or a group's read that waits. Once the buffers have nothing to spare it cannot see a hang-up, and so ends the wait with a nil.
Valkey reads on and closes the connection at its limit. That would have let one waiting client fill the buffers of all.

**Cost.** Such a pipeline takes memory while it waits. With a timeout of 0, its pop can get a nil.

**Test.** `one_winner::unsent::a_pop_that_waits_reads_on_…` in `sessions`.
