# sessions-11: listings are refused behind a backlog after a release

From the list of known bugs.

**How it showed.** A ship returned with a backlog for a tag that had been released. `SCAN` and `DBSIZE` got `BEHIND` while that crossed, on new connections too.

**Cause.** The ship owed its clients all that it had had of the range, and a listing needed all of that at the home.

**Fix.** A listing does not wait for the ship's own writes, unless it is `STRICT` or its session was open while the ship served the range, and has written there, or in the same 64th of the ring. Such a session may have written them, and a listing must show a session's own keys.

**Test.** `backlogs::a_listing_waits_for_a_released_backlog_only_in_a_session_that_may_have_written_it` in the `sessions` tests.

**Cost.** None.

**Open.** A connection that wrote there before the release is still refused until the backlog has crossed, since the ship reads nothing of a released range and the home lacks its keys. A new connection is not.
`backlogs::a_listing_shows_its_sessions_keys_in_a_released_backlog` is expected to fail.

**Tried, and failed: read the session's keys ahead.** A session kept the names that it wrote. `DBSIZE` first sent `EXISTS` for those that had been released, so that the home fetched them, and then walked as on a new connection.
Behind a held backlog it gave the right count. But when the home crashed between the two steps, the other home counted 0 of the session's 1 key, in 4 of 14 moments that were tried, and the session stayed open. A listing does not wait for keys that were read ahead.
That is a wrong answer, so it was taken out.

Neither of these was built:

| way | why not |
| --- | --- |
| Join the ship's keys to the home's page | A key that the session deleted at either end is still in the other list, which is a wrong answer. |
| Correct each page by the replies to `EXISTS` | A pool's connection writes without bound in days of darkness. With a bound on the names, the refusal stays for the connections that meet it now. |
