# overload-1: refused reads beside a paused depot, and late replies after a restart

**Open. Found by** the check of the promises, only on machines with many runnable threads for each processor.

**How it showed.** Default reads got `BEHIND` while a depot was paused, although another home was sound. Just after a restart, replies took up to 5 s.

**Cause.** It is inferred, since neither was traced. A read must first notice that its home is silent, which takes at least 0.75 s, and then ask another. Both steps are slower on such a machine, and the deadline stays at 2.6 s.

**Tried.** The router gave up a home by itself once a read had waited there for 0.65 s, if no write was under way and another peer was linked. Any answer brought the home back.
That made the test below pass, and eleven others in `sessions` fail, so it was not kept. A slow home looks like a silent one, and so does one that is waiting for a backlog.
Reads that would have been answered got `NOREPLICA`. In `witnesses::a_linked_home_that_is_slow_to_answer_is_not_taken_for_lost`, a read gave `nil` although the write was in reach.
Asking a second home while still listening to the first was not built: a request is under way at one home only.

**Why it stays.** Asking every home at once would multiply the load that causes this. And a cell whose threads get no turn for 5 s can send nothing meanwhile, not even a refusal.

**Test.** `overload::a_read_goes_round_a_paused_home_although_every_step_is_slow` in `sessions` is expected to fail. It gives each of the two steps 1.5 s. The late replies have no test, since one could only stop the process.
