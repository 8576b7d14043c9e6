# sessions-3: an old leader answers cluster clients

From the list of known bugs.

**How it showed.** A leader was paused, for as little as 0.2 s, and another took over. A `GET` that was then sent to the first gave the value from before.

**Cause.** A confirmed lead never ended, and a new leader left out whom it could not ask. Just after a start that included healthy cells.

**Fix.** A leader asks the other homes four times a second whether they name it. The consent of most homes gives it a lease of 1 s from when it asked, which it checks with a reading
of the clock taken after it has read the requests. A new leader leaves out a silent cell only once all the others have named it for that long. So a home keeps no record of leases, and a
restart needs no rule of its own. A lease that has lapsed is not renewed, and the leader takes over anew.

A leader without most homes answers once the rest are dark: it has run for 4 s without hearing them. Listings and `FLUSHALL` on the cluster port now wait for the handover too.

Renewal by the clients' own connections was rejected: every client of a quiet cell would wait for a round trip each second.

**Tests.** In the `sessions` tests, `leaders::a_leader_that_is_cut_off_stops_before_the_next_begins_and_answers_again_once_it_is_dark` and `leaders::time_spent_paused_does_not_make_a_leader_dark`.
`leaders::a_leader_in_use_waits_for_no_home_and_not_when_one_falls_silent` holds the other side.

**Cost.** After a leader's death its clients wait 1 s longer. With two homes they wait 4 s, and a leader that is cut off from the others refuses on its cluster port from the first second to the fourth.
A cell that has had a cluster client in the last minute sends each fellow home four small questions a second. The forwarding protocol changed.
