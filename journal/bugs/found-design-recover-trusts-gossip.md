# `RECOVER` gives up homes by gossip

**Found by** a model reviewer, from the code.

**How it showed.** No run showed harm.

**Cause.** It slept, and then took one look at the fleet for who is in reach.

**Fix.** It calls the homes throughout that time, directly or by way of the voters. A home is given up only if it never answers and no link is known to lead to it.

**Test.** `retiring::recovery_gives_up_no_home_that_answered_while_it_searched`.
