# overload-2: forwarded writes get `UNCERTAIN` although no link has ended

**Fixed for a home that keeps being held up. One that falls silent without warning is given up by design. Found by** the check of the promises, once, during a move on an overloaded machine.

**How it showed.** Forwarded writes got `UNCERTAIN` after 0.4 to 2.4 s, though no link had ended. A move had just finished, and had no part in it.

**Cause.** In the record, the requests that one depot had under way failed in the same few milliseconds, and the reads among them said that the link had broken. Four depots met that within a second.
With no link ending, only a stall does so: a home that has been silent for 0.75 s, or whose kernel has for 0.15 s, is [given up](../outliving-a-home.md), with all that it was sent. A starved process or proxy can be silent for that long.

**Tried.** At a stall, only the sessions with no write under way gave up their requests. The others waited for the answer until their own time ran out or the link ended.
A write whose home was silent for 1.2 s then got its reply. But a connection with a write at a dead home stood for up to 2.85 s, with all its later replies, where it now goes on after 0.15 to 0.75 s.
`forwarding::a_stalled_home_is_given_up_and_its_late_answer_is_ignored` holds that bound, and failed, as did one other test that expects the early error. It was not kept.

A cell cannot tell a process that will answer in a second from one that never will, so one of the two must pay. Waiting only where the kernel still acknowledges would spare a loss of power, but not a hung process or a proxied link. That was not built.

**Fix.** A home can tell, though: one that is overloaded is late again and again. It [announces that lag](../leaving-a-home-in-time.md). When such a home falls silent, its routes and reads go elsewhere as before,
but the sessions with a write there wait for the answer, for four times that lag and at most 1 s. Waiting until their own time ran out was tried first. When a lagging home then froze, all that stood behind the write failed too: 5,550 reads and 1,447 writes at 12,000 requests a second. A first pause of over 0.75 s still gives `UNCERTAIN`, as a death does.

**Tests.** In `sessions`, `overload::a_forwarded_write_outwaits_a_short_silence_of_a_home_that_keeps_being_held_up`, and for the other case `overload::a_write_to_a_home_that_falls_silent_without_warning_…`.

`overload::a_forwarded_write_outwaits_a_first_pause_of_one_second` in `sessions` is expected to fail.

**Two histories.** A home has been silent for 0.75 s with a write under way. In one it is frozen for good, and the guarantees promise `UNCERTAIN` by now. In the other it answers 0.25 s later.
The asking cell has heard the same in both, so that test cannot pass while that promise holds.

**A second model's verdict.** The histories hold while the manual promises `UNCERTAIN` within 0.75 s (P127). That bound is a choice, since the interface allows 4 s, but any bound has a longer pause. The reply is truthful.
