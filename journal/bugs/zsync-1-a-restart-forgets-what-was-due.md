# zsync-1: a depot that restarts as its backlog's source dies gives old values

**This is open, and no fix was attempted.** **Found by** a tester of sync, in 9 of 9 runs. 0.5.0 has it too.

**How it showed.** A depot's backlog had been crossing to another for 65 s. A ship that had returned 17 s before had all of it. The first depot was killed and the second restarted. Default reads there gave old values for 25 s.
With no restart, or no kill, they did not.

**Cause, by the code.** The restarted depot has forgotten the writes that it had only heard of, and the ship's short time since its return gives their link grace.

**Test.** The links' `doubts::nor_from_a_ship_that_has_lately_returned_and_is_left_as_the_only_source` is expected to fail.
