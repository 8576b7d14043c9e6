# Lead 4: a return that has failed counts as done

**Fixed. Found by** a model that reviewed the design. The tests showed it first.

**Showed as** a job that was gone with no log line. Its leader had once lost a disk, and so answered the return's token with `UNCERTAIN`.

**Cause.** Any reply ended the pledge, errors too.

**Fix.** Only a reply that shows the push, or a receipt of it, ends a piece. A token in doubt is tried again. A lost disk casts no doubt on a return's token, whose pledge is on the present one.
A pledge ends only with a reason (`pledges::End`). What is given up is logged, and counted in `INFO`. See [the decision](../a-pledge-until-the-reply-has-left.md).

**What is left.** Elements are given up if their key has got another type, if their client's cell is retired in the dark, or if a home that would know of a rival has lost its disk.

**Tests.** In `sessions`, `one_winner::large_returns`: `an_element_goes_back_though_its_leader_has_lost_a_disk_…` and the two that end in `…_counted_as_given_up`.
