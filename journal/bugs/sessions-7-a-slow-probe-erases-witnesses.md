# sessions-7: a slow probe erases who saw what

From the list of known bugs.

**How it showed.** A linked home left probes unanswered for 2.6 s. Later a session read that home's last write, the home was lost, and the session stayed open and read the older value.

**Cause.** A round that timed out counted the home as absent, and cut the loss from its reports. Reports are differences, so the link never told of that write again.

**Fix.** A linked replica that has not answered is unknown, and nothing that it may have is taken for lost. The next round gets longer. Only a link that stalls or ends makes a replica absent.

**Test.** `witnesses::a_home_that_was_slow_to_answer_probes_still_has_witnesses_when_it_is_lost_later` in the `sessions` tests.

**Cost.** While such a home stays linked and silent, requests for what only it has get `BEHIND`, where they got an older value.
