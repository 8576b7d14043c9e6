# bclients-2: far homes decide nothing while one is down

**Open, and not traced. Found by** a model tester.

**How it showed.** Three depots were a round trip of 1 s apart, with no backlog, and one was killed. From 17 to 32 s later, none of 56 locks and scripts succeeded at either survivor, the leader included.
Each got `UNCERTAIN` or `BEHIND`. With four depots none succeeded in 75 s. The manual promises 1 to 2 s.

They succeed at 0.8 s, and at 1 s with all homes running. [tdecide-5](found-tdecide-5-a-bulk-load-stops-decisions.md) is related, but needs a backlog.

**Test.** None. No fix was tried.
