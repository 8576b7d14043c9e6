# A token's repeat gets `UNCERTAIN` during a clean restart

**Fixed. Found by** a model that compared the promises with earlier ones.

**How it showed.** A forwarded `MESH ONCE` that was sent again got `UNCERTAIN` while the home that ran it was stopped: 50 of 150 repeats in a rolling restart of three depots. It never ran twice.

**Cause.** The reply was a note on the disk of that home alone. The receipt that travels with the write says only that it ran.

**Fix.** The asking cell already rewrote its binding after each answer. It now adds the reply and the write's dots to that note. A repeat still asks the home first.
If that gives neither a reply nor leave to run the write again, the cell asks the replica that now answers for the keys whether it has those dots (`Work::Has`). Only then does its copy stand in.
That question also makes the session's later reads show the write, and `WAIT OWN` follows the dots.

| option | why it lost |
| --- | --- |
| A home that stops hands its replies to another | It has those of 7 days, and 13 s to stop. Handing over only the latest needs a new message and an index by time, and leaves the rest. |
| A second note with the reply, given whenever the home does not answer | It was built first, and passed the script. But it says "saved" of a write that only a dead disk has, and the session then reads without it. It also costs a note for each token. |
| Ask the usual replica first, and the home only if that lacks the write | That replica may wait for a backlog while the home could answer at once. |

**Cost.** A forwarded token's reply is stored twice, for 7 days. There is no further note or sync, but for a write that got an error or changed nothing, whose binding was not rewritten before.

**What is left.** A repeat gets `UNCERTAIN` while that home is down if the reply was over 1 MiB, the repeat uses the other version of RESP, or the upgrade to protocol 8 is unfinished.
So does a token of a cluster port that is repeated at the next leader, which only says that the write has run.

**Tests.** In `sessions`, `once::a_repeat_gets_its_reply_while_the_home_that_ran_it_restarts_cleanly`, `a_repeat_beside_a_dead_home_…` and `a_repeat_is_not_told_that_a_write_is_saved_which_only_a_dead_home_has`.
