# seeds-14: a link with no rate passes for slow

**Open, in the simulator. Found by** seed 674002335 on `4081b04e`, whose idle cluster sent 30 kB where 3.3 are allowed. No value was wrong. It shrinks to one pause of a depot, after which the balancer moves slots.

**Cause.** A seed's links have no cap, and so report a rate of 0, which a sender takes for one byte a second. A minute after the last move, some homes have 30 to 200 bytes for each other. Those count as a backlog of minutes,
so the homes call their links slow, attach to each other directly, and go back 2 s later. That happens once. A real link has a measured rate, at which those bytes take no time. What they are was not traced.

**Not chosen.** Calling no link with that rate slow would mend the seed. But it changes the timing of all seeds, and takes them less often down the ways round slow links. Counting no minute after a move as idle would widen the check's excuse.

**Wrong guess.** `HOLD_MAX` and `LAG_MEMORY` are a minute long too, and play no part.

It has no marked test, since any change of timing can make the seed pass.
