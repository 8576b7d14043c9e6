# queries-1: a query that waited for a frozen depot could get the wrong error

**Fixed.** It got the `ERR` of a query that passed its time limit, where `BEHIND` is right. So a client that retries only the documented words did not send it again.

Each step now says how long it took. A query whose time went mostly on waiting gets `BEHIND`. The tests are `queries::a_slow_frozen_or_dead_home` and `queries::a_query_that_spends_its_time_on_a_slow_link`.

The first once demanded `BEHIND` of a query with `TIMEOUT 400` over a round trip of 800 ms, and failed 33 of 64 runs. The cells were right. No round begins after the limit, but one that has
begun ends, and one round gives the whole page if only two cells answer. That depended on where the test's pauses had left the routes. It now takes `BEHIND` or the exact page.
The second has one copy of each range, so four cells answer, and it demands `BEHIND`. Both passed 64 of 64 runs.

A step's time once included its wait for a write-back. It then paused at once, and its query could get that `ERR` too. Its time now counts from its first work. This was found by reading, after such errors in a storm, and has no test of its own.
