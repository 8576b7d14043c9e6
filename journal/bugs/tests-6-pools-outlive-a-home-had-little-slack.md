# tests-6: `pools_outlive_a_home` could fail by chance

Found while mending [tclients-14](tclients-14-a-short-silence-loses-a-pools-write.md). No run has failed.

**Cause.** The test stopped its pool 5 s after the cut, and wanted each key's last reply to be a sum. Since tclients-14 a silent home is lost only after the stall (up to 0.75 s), a request's wait (2.6 s) and two rounds of
the check. The closing connection then refuses for up to 0.4 s. That leaves about a second, which a busy machine can use up. A stall of another home in the last moment would have failed it too.

**Fix.** The test asserted speed on real processes, so it is now two. On real cells the outage lasts until each key has had twenty answers in a row, and all else is checked as before.
`witnesses::a_pool_is_served_again_within_five_seconds_of_a_homes_silent_death` holds the same 5 s on a simulated clock.
