# clients-7: an `UNCERTAIN` write outlives its session's later removal

Found by testing stock clients, in trying to break the fix of [sessions-1](sessions-1-a-given-up-write-runs-late.md).

**How it showed.** A forwarded `SADD` ran and lost its answer. A second later the same connection's `SREM` ran at another home, which lacked the member, so it stayed for good. So too for `SET` then `DEL`, and `INCRBY` then `SET`.

**Cause.** A fence only waited until the write could no longer *start*. One that had run was in no debt, and a removal takes only what it has seen.

**Fix.** A fence leaves a doubt. A later write that has to see the first has that home probed, and owes what it has of the key. If the home stays out of reach for a second more, the session that made the first write gets `BEHIND` and is closed.
Other sessions go on, as they do without any write that is out of reach. Pairs that end the same either way do not wait. [sess-2](sess-2-an-uncertain-write-undoes-a-later-one.md) narrowed those.

Probing as soon as the home is back was tried first. It made reads wait for writes that nobody had been told of, so a doubt that no write meets is settled only after a minute.

**Tests.** In the `sessions` tests, `given_up::one_that_ran_unheard_is_taken_by_a_later_removal_once_its_home_is_back` and `given_up::a_session_that_cannot_follow_its_own_is_closed_and_others_go_on`.

**Cost.** After a home's death, one more kind of session is closed, with one write refused. The fault suite's `pools_outlive_a_home` now allows that refusal, for sessions from before the failover.
