# open/record-5: a paused leader confirms writes that the next leader lacks

**Found by** a model, as tester.

**How it showed.** A leader was paused for 8 s while it held replies for a second home, and another took over. On resuming it sent `OK` at once. Of 82 such writes, 25 then read nil at the new leader, and 21 outlived their client's `DEL`.

**Cause.** There were two. A hold ended at a fixed uptime, which the pause had used up. And a copy at any second home ended it, although a takeover asks the homes only once: a copy that comes later may be at a home that does not lead.

**Fix.** One copy is enough only if the lease still holds when it has been seen, as for a decision. Otherwise the reply waits until every home that is not dark has the write or a notice of it, or until the cell leads again.
A wait in which the cell was paused no longer lets it answer alone. Darkness still does, and that is counted in running time. With the same steps, none of 95 such writes is missing or outlives its `DEL`.

**What failed.** At first such a reply waited past its deadline. A second tester then had redis-py time out and count an increment twice, at a cut-off leader that paused for 1.3 s.
So at the deadline errors stand in for the held replies: `UNCERTAIN` for a write, which no stock client sends again, and `BEHIND` for a read.
A third tester found that this passed over reads that had come through the router, such as `XLEN` behind `XADD`. Those are covered now. By the code, a read that runs as a task, such as `XREAD BLOCK`, is not.

**Not chosen.** Beginning the wait anew would still have let a timer decide, and a link may take longer than that to come back.

**Tests.** In `sessions`, `paused_leaders::the_next_leader_shows_what_a_paused_one_confirms_when_it_goes_on` and `paused_leaders::one_that_finds_itself_cut_off_gives_errors_…`.

**Cost.** One reading of the clock for each key of a held reply. A pause that outlasts the wait turns such a reply into an error.
