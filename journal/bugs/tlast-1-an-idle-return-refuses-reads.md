# tlast-1, tlast-2: reads wait after a return that brings no backlog

**Open. Found by** the tester of the last fixes. The fixes of tsync-2 and tsync-4 caused them.

**How it shows.** After all depots restart together beside idle ships, default reads at the homes wait in two spells of 3 to 4 s, and some get `BEHIND`. After an idle ship's restart or a cut of 2 s,
`STRICT` reads at its homes do so for about 3.7 s. Nothing is stale or lost.

**Cause.** By the code and the timing: a home waits 2.5 s for a returning ship to place its ranges, and that wait ends by its timer and not by the ship's word. `await_first_words` applies it to default reads.

**Fix.** The longer wait is now only for a ship that has just linked, which is still the case here. The two fixes stay, since each ended a stale read. There is no test.
