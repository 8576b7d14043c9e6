# rolling-2: with two copies, each clean stop refuses cluster clients

**Found by** a model tester, as 12 `BEHIND`s in rolling restarts. With two copies it came after each of the stops that were not followed by a start at once.

**Cause.** A leader needs the consent of most homes, or of all that are not dark. The only other home became dark 4 s after its link had ended, although it had said that it stops.

**Fix.** A home that has stopped is dark at once. That is safe if it starts again out of reach: alone it leads only after 4 s, and with a third home it waits 4 s for a leader that it has not heard. By then it would be dark anyway.

**A second cause.** When its link ended, the stopped home was named as leader again, since other cells' reports still had it as linked. Clients were sent to it, and the next home had to take over once more.
It is now passed over for 3 s more, or until it links. Leases make any naming safe, so that time decides no answer.

**Tests.** `clean_restarts::the_second_of_two_homes_answers_cluster_clients_…` and `…::a_home_that_has_stopped_is_not_named_again_…` in `sessions` fail without the fixes.

**Cost.** A depot that has no link to one that restarts at once names it up to 3 s late, and its cluster clients wait for that.
