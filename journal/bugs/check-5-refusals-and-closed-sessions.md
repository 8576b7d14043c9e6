# check-5 and check-7: refusals during moves, and sessions closed with no home lost

**Found by** the check of the promises.

**How it showed.** In its last runs, with 4.2 million requests and 561 faults, 7 reads got `BEHIND` while their slot moved, and 9 sessions were closed just as a congested link recovered. An earlier run had one drain that
took over 150 s. The same runs had 88 reads and consumers that the check judged stale. Those are most likely its own doing: its relay silences a capped line, and its consumers stop early. That is inferred, and the check is unchanged.

**Cause.** Not traced. The refused reads of seed 9402 were all `STRICT`, which points to a wait in reading ahead. sessions-12 would refuse writes and other reads too. tclients-14 and tcore-6, which are fixed, each closed sessions with no home lost, and may explain those.

**Fix.** **Open, and not tried.** There is no test, since no script repeats them. The seeds were 9306, 9401, 9402, 9403 and 9404.
