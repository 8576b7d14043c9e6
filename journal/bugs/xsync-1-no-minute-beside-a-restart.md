# xsync-1: a depot's backlog gets no minute if it returns just after another's restart

**Fixed.** **Found by** testing sync. A fix of [seeds-2](seeds-2-seven-seeds-that-fail.md#a-restarted-home-took-a-new-minute-1009967) caused it.

**How it showed.** A depot with a ship of its own was cut off for 65 s and took 9 MB. It returned over 30 kB/s, 3 s after another depot's restart. About 85% of default reads of those keys got `BEHIND` for the 45 s that were watched,
also at depots and ships that had not restarted. No read was stale.

**Cause.** In the 10 s after its start, a depot takes another's dates as they are, since it has forgotten whether a ship had joined them. By the code, it then passes them on, and the earlier of two dates counts everywhere.

**Why that fix stays.** Without it, the same restart gives old values for up to a minute to default reads that must show the new ones. Both histories look alike to the restarted depot. A refusal can be sent again, and an old value cannot be seen to be one.
A cure would have the depot remember on a sound disk what was in reach, or have others keep their own later dates. The first does not help with a failed disk, as in that seed.

**Narrowed.** The restarted depot now keeps those dates for its own reads, and passes on the ones with grace. `doubts::a_long_splits_backlog_has_its_minute_beyond_a_home_that_has_just_restarted` shows it.
Its note of what it lacked cannot stand in for them, since it cannot tell that note from a snapshot's or from one that a failed disk did not renew.

**Fix.** The two histories do not look alike to the depot that returns. Each field cell tells its homes whether it syncs any range over two links. If none did, or was late, in the gap before a depot came back to the core,
that depot says so in its greeting, and gets its minute. Otherwise the restarted one still takes its dates as they are.

**Test.** The links' `doubts::a_backlog_from_across_a_long_split_has_its_minute_at_a_home_that_has_just_restarted`.
