# start-1: a depot that forwarded while it was starting refuses writes to its own keys

**This is open for busy ranges.** It costs refusals, and no data or wrong answer. Found by the check of the promises.

**Cause.** A depot forwards during its check at start. It then owes its clients all that the other home knew, and goes on forwarding until it has that. On a congested link those requests run out of time.

**Fix, for quiet ranges.** It owes only [the keys that were used](sessions-12-a-move-shuts-a-range.md), and those that it can fetch do not count against its own replica. So it serves the range itself as soon as its check ends.

**Why the rest is open.** After over 16 keys the whole range is owed. Serving it then would make every key wait for a fetch over the same link. Holding requests during the check, as a ship does, would refuse them for up to 10 s after each restart behind a backlog.

**Tests.** In `sessions`, `detours::a_home_that_forwarded_a_few_keys_as_it_started_…`. The same for `many_keys` is expected to fail.

**Cost.** The first request for each used key may wait for a fetch.
