# cclients-3: a leader's short pause lost jobs of plain `BRPOP`

**Found** by a model tester.

**How it showed.** Six pauses of 1.5 s lost 10 to 25 of 2,300 jobs, although no cell died and no link was cut. A pause of 0.9 s lost every pop that was sent during it.

**Causes.**

1. The asking depot gave the silent leader up after 0.75 s and closed its client. The pop had run, or could still start for 0.25 s.
2. With that mended, 4 of 2,741 were still lost. The pop had run and reached a second home, which took over during the pause and gave the elements behind it.
   The leader woke with a void lease and said `UNCERTAIN`, so the connection closed.

**Fix.** A waiting pop is given up only with its link, or when its connection's time is over. If its lease is void, the leader asks the other homes whether they have the write and have made no rival, as it does for a token.
If so, it gives the reply. That doubt is kept in memory only. Two runs then lost 0 of 5,308 and gave none twice.

**Cost.** A pop at a leader that has frozen for good is closed after 2.9 s, and not after 0.75 s. Each look of a waiting pop notes what it has seen.

**Tests.** `one_winner::a_waiting_pop_gets_its_element_though_…` and `one_winner::doubts::a_waiting_pop_…` in `sessions`. The simulator's own pause ends links at once, so those tests pause the cell by hand.

**Left.** See [deciding-11](deciding-11-plain-pops-that-lose-their-answers.md).
