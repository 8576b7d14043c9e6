# wcore-6: a clean stop keeps a large write

**Fixed. Found by** a model tester.

**Showed as** an old value on a pool's new connections. A home had taken 4 MB and got SIGTERM, with 4 Mbit/s between the depots.

**Cause.** The handover ended after 2 s, though the link was working.

**Fix.** While no linked home has one of the cell's own writes, of any run, it goes on for 13 s from the signal, and then for as long as the links' load keeps shrinking.
It gives up after 8 s without that, as beside a home whose disk is full. Unsent messages are saved at 13 s, since a supervisor may kill the cell from 15 s on.

**Cost.** Such a stop breaks the 15 s of P126, and behind a long backlog it lasts until the supervisor's timeout. A kill then leaves the write behind, as any [crash](sessions-13-a-dead-leaders-last-writes.md) does.

**Tried first.** A fixed 13 s only narrowed it. Weighing only the sync's backlog gave up after 32 s at 20 kB/s, since one batch took over 8 s to be confirmed. So the bytes that the link has yet to deliver count too.

**Not chosen.** A second model proposed to send the keys' names ahead, so that other homes give `BEHIND` until the depot is back. That keeps the 15 s, but breaks three promises:
a clean stop fails no request, a cell answers for the keys that it holds, and while a link is down "reads answer at once without what lies beyond it".

**Tests.** `large_values::a_clean_stop_hands_over_…` in `cells`, and `a_handover_goes_on_just_while_its_backlog_shrinks` in `server`.
