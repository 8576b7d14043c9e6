# tdecide-6: one slow home of two stops decisions

**Found** by a model tester.

**How it showed.** While one of two homes took 4 s for each sync, the healthy leader refused decisions and plain `XADD`s.

**Cause,** from reading. A slow home is neither away nor unable to write, so each decision waits for its copy. An `XADD` needs no copy, but waits for the lease while all homes are heard.

The slow home's promises also waited for its log, behind other answers.

**Fix.** Promises wait for no disk, so `XADD` goes on. [Express](../deciding-in-one-place.md#late-copies) brings a decision to every other home, so one slow disk among three stops nothing.
Asking cells pass over a slow *leader*, and the next home takes the lease.

**Taken back.** For a while a copy counted after 0.3 s although it was only in the second home's memory. A crash of both homes then undid a confirmed pop.
No rule can make such a copy safe. Take two histories, in each of which the second home's disk stands still, and it restarts and reaches nobody:

1. It has vouched for a pop that its disk never got, and the leader has died.
2. There was no pop, and it is cut off.

Its disk is the same. In the second it must decide within 5 s, so in the first it gives the element again. Now only a copy on disk counts.

| other option | why not |
| --- | --- |
| Count memory once all homes have it, or once the home says that it is slow | With two homes that is the same loss. |
| The home first saves that it may forget, and after a restart waits for the leader | A home that is cut off would then decide nothing, for any time. |

**Cost.** With only two homes running, locks and pops fail while either takes over about 1.3 s for each sync. That figure is half of a request's wait, and was not measured.

**Left.** A command that had already gone to the slow leader gets `UNCERTAIN`, and holds up its cell's writes to that key, as a plain write does.

**Tests.** In `one_winner::late_copies` of `sessions`: `a_copy_at_a_slow_home_outlives_…`, `a_home_whose_disk_stands_still_…`, `no_lock_is_won_while_only_one_home_can_save_it` and `a_leader_whose_disk_is_slow_…`.
Three tests that had demanded a confirmation with one disk now demand it with two.

**A second model's verdict.** The histories hold for a copy in memory. They do not make the refusals unavoidable: a leader already decides alone beside a dead or full home, at the same risk, and a slow home could declare itself unable to write. Refusing is the safer choice, but it leaves the first find open with two homes (P128), and the three earlier tests were not wrong.

**Built and taken back again** (`90ad2875`). If every other home had announced a lag of over 0.65 s, a copy in their memory counted after 0.4 s. Decisions went on, and the leader's crash alone undid none.
But the first history above remained, so it traded a refusal for a wrong answer. A slow home that declares itself unable to write has the same loss after one crash.

**Open.** `one_winner::open_bugs::a_second_homes_slow_disk_…` in `sessions` is expected to fail.
