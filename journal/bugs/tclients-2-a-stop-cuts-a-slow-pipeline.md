# tclients-2: a clean stop cuts a small pipeline that needs over 3.5 s of a link

Found by testing stock clients.

**How it showed.** Behind 600 ms, SIGTERM during 26 commands made redis-py run them twice.

**Cause.** Each reply started the wait again, and the process ended after 3.5 s with requests unanswered.

**Fix.** A stop gives each connection one last run of its clock. After 2.6 s no write starts and nothing waits, so the rest gets `BEHIND` or `UNCERTAIN` at once.

**Test.** `stops::a_stop_refuses_the_part_of_a_pipeline_that_a_link_is_too_slow_for` in the `sessions` tests.

**Cost.** Those refusals.
