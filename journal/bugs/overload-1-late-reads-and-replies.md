# overload-1: refused reads beside a paused depot, and late replies after a restart

**Open. Found by** the check of the promises, only on machines with many runnable threads for each processor.

**How it showed.** Default reads got `BEHIND` while a depot was paused, although another home was sound. Just after a restart, replies took up to 5 s.

**Cause.** It is inferred, since neither was traced. A read must first notice that its home is silent, which takes at least 0.75 s, and then ask another. Both steps are slower on such a machine, and the deadline stays at 2.6 s.

**Why it stays.** No fix was attempted. Asking every home at once would multiply the load that causes this. And a cell whose threads get no turn for 5 s can send nothing meanwhile, not even a refusal.

**Test.** `overload::a_read_goes_round_a_paused_home_although_every_step_is_slow` in `sessions` is expected to fail. It gives each of the two steps 1.5 s. The late replies have no test, since one could only stop the process.
