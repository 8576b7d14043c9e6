# bclients-2: far homes decide nothing while one is down

**Found by** a model tester. 0.6.0 answers these commands.

**How it showed.** Three depots were a round trip of 1 s apart, with no backlog, and one was killed. From 17 to 32 s later, none of 56 locks and scripts succeeded at either survivor, the leader included.
Each got `UNCERTAIN` or `BEHIND`. With four depots none succeeded in 75 s. The manual promises 1 to 2 s.

They succeed at 0.8 s, and at 1 s with all homes running. [tdecide-5](found-tdecide-5-a-bulk-load-stops-decisions.md) is related, but needs a backlog.

**Cause.** `Tenure::count` in `leaders/deciding/lease.rs` noted a takeover's delay only if all homes had granted it. With one down the term stayed 1 s, and each grant came after its round had ended.

**Fix.** The term grows when the majority's last grant comes after its round has ended. The length of a term decides only how long a takeover waits, never who may decide.

**Test.** `one_winner::homes_that_are_a_second_apart_decide_while_a_third_is_down` in `sessions`. The tester's script now gets 96 answers and no error.
