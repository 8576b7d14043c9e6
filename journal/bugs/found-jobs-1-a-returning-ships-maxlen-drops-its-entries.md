# found/jobs-1 and jobs-7: a returning ship's `MAXLEN` drops its own late entries

**Fixed.** A model tester had a ship log 500 entries in the dark with `MAXLEN ~ 1000`, return and go on logging. The group got about 160. The same loss came when a
restarted depot forwarded an `XTRIM` to the ship.

**Cause and fix.** It is [queues-1](queues-1-a-trim-took-late-entries.md): a cell never took its own entries for late. What that fix left is [specs-8](found-specs-8-a-late-entry-is-trimmed-while-pending.md).
Trims now ask `Group::standing`, which goes by the same backlog as reads do.

**Test.** `stream_entries::a_returning_ship_that_goes_on_logging_keeps_what_it_logged_in_the_dark`, beside those of queues-1.
