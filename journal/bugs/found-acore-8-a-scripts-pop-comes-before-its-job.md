# acore-8: an id that a script pops comes before its job

**Found by** a model tester. Behind a backlog, 20 of 20 ids that a script had popped had no job on that connection.

**Cause.** Only a request's own commands counted as handing out an element.

**Fix.** A script counts too if its text has the name of a pop, since the client's cell does not learn what it called. A list's element also has [its precedents](causes-1-jobs-that-a-pop-does-not-wait-for.md), however it is popped.

**Wrong at first.** `17` did not count as naming `job17`.

**Test.** `who_has_popped_by_a_script_…` in `sessions/causes.rs`.
