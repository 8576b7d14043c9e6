# cclients-6: with one home down, `XREAD` followers missed entries

**Found** by a model tester.

**How it showed.** With one of three homes stopped, followers missed 17 to 26 of 4,700 entries, in the first second and at clean restarts of the leader.

**Cause.** So as not to wait for a home that is out of reach, `XADD *` skipped the lease and the last leader's entries whenever any home was unheard.

**Fix.** It skips only the unheard home. It waits until those that are heard have promised, and for their entries. A majority would not do, since a home that has just started cannot take over without the last one.
It does not wait while its own home's promise belongs to an unheard one, nor once a heard home has refused for 0.4 s, as one does that stands by a leader out of reach. The same run then missed 0 of 5,909.

The first try made `XADD` wait 1 s after a leader's death. Work that cannot run at once goes to the router, which waited for its first dial to the dead leader. A depot now waits for no dial with such work.

**Cost.** With a home down, a change of leader holds `XADD *` for a round trip or two, as it does with all homes up. Where it does not wait, ids can still be out of order, so a reader that must have every entry uses a group.

**Tests.** `one_winner::appends::` in `sessions`.
