# bclients-2: far homes decide nothing while one is down

**Open. Found by** a model tester. 0.6.0 answers these commands.

**How it showed.** Three depots were a round trip of 1 s apart, with no backlog, and one was killed. From 17 to 32 s later, none of 56 locks and scripts succeeded at either survivor, the leader included.
Each got `UNCERTAIN` or `BEHIND`. With four depots none succeeded in 75 s. The manual promises 1 to 2 s.

They succeed at 0.8 s, and at 1 s with all homes running. [tdecide-5](found-tdecide-5-a-bulk-load-stops-decisions.md) is related, but needs a backlog.

**Cause,** by the tester's reading. `Tenure::count` in `leaders/deciding/lease.rs` notes a takeover's delay only if all homes have granted it. With one down the term stays 1 s, and each grant comes after its round has ended.

**A fix** would note the delay of the majority's last grant. It was not tried, and there is no test.

**A fix is written, and not yet applied:** [the patch](../alternatives/longer-terms-for-far-homes.patch) passed `sessions` and the tester's script, and nothing else has run on it.
It also brings back the test of one slow disk among two homes, as expected to fail.
