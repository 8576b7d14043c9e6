# xsync-2: a depot's backlog gets no minute after a split if ships reach the other side too

**This is open, and no fix was attempted.** **Found by** the tester of sync. 0.5.0 has it too.

**How it showed.** A depot and its ship were cut from the others for 65 s, and took 9 MB. All links then returned at 30 kB/s. Within 1 to 8 s, about 85% of default reads of those keys got `BEHIND` on the other side. No read was stale.

**Cause.** By the code, the core counts as one for a ship's tenure. So a ship that stayed with either side seems to have been joined all along, its link to the other side gets no grace, and the dates that cross it are long due.
That rule keeps a ship that changes homes from starting the minute again, so a fix must tell the two apart.

**Test.** The links' `doubts::so_it_has_if_its_ship_reaches_the_other_side_too` is expected to fail. The same split without the ship's new link passes.
