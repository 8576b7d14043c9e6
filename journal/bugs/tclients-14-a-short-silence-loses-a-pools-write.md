# tclients-14: a short silence at a home closes sessions, and a pool then reads without its own write

Found by testing stock clients.

**How it showed.** A ship forwarded `SET k new`, and the home's links were silent for 1.5 s. The session was closed, and redis-py read `old` on its next connection.

**Cause.** A link counts as stalled after 0.15 to 0.75 s, so that requests can go elsewhere. The router also took that for the home being out of reach, and gave up what only it had.
By the contract, a link is down only after a request's whole wait.

**Fix.** Requests still turn to another home at a stall. What only the silent home may have stays owed until the stall has lasted `wait_max`, or the link has ended.

Waiting for the link's end alone would have been simpler, and would have mended tclients-12 too. But that takes 4 s, and twice that at a cell that was itself held up.

**Tests.** In the `sessions` tests, `witnesses::a_home_that_is_silent_for_less_than_a_requests_wait_is_not_taken_for_lost` and `a_home_that_stays_silent_is_taken_for_lost_though_no_request_waits`.
`forwarding::a_home_that_dies_silently` on real cells had asked for the old value within the first request's wait, which is this bug. It now allows that one request `BEHIND`.

**Cost.** When a home loses power or hangs with writes that it alone has, forwarded requests for those ranges wait 2.6 s longer, and the first get `BEHIND`. That is over 4% of a minute, so p99 in that minute no longer
stays near calm. It was not measured again. A home that is killed ends its links, and costs nothing more.
