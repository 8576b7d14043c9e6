# sessions-11: listings are refused behind a backlog after a release

From the list of known bugs.

**How it showed.** A ship returned with a backlog for a tag that had been released. `SCAN` and `DBSIZE` got `BEHIND` while that crossed, on new connections too.

**Cause.** The ship owed its clients all that it had had of the range, and a listing needed all of that at the home.

**Fix.** A listing does not wait for the ship's own writes, unless it is `STRICT` or its session was open while the ship served the range, and has written there or to any other held key. Such a session may have written them, and a listing must show a session's own keys.

**Test.** `backlogs::a_listing_waits_for_a_released_backlog_only_in_a_session_that_may_have_written_it` in the `sessions` tests.

**Cost.** None. A connection that wrote before the release is still refused until the backlog has crossed, since the ship reads nothing of a released range and the home lacks its keys. A new connection is not.
