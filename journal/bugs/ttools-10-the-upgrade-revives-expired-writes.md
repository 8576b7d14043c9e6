# The upgrade from 0.3.0 brought expired writes back

**Found** by the tester of the tools, who compared 5,800 histories on both releases and on an upgraded cell.

**How it showed.** Under 0.3.0, `SET n 200 EX 9999` ‖ an `INCR` under the old deadline gave 200 once that had passed. After the upgrade it gave 201.

**Cause.** A life now keeps every write that would end within it. 0.3.0 kept a write of another line only if the life was older than that line, and its stored lives
were read by the new rule.

**Fix.** A life that an earlier release set keeps such writes by that release's rule. `TTL` still shows the life's time.

**Test.** `longer_lives::a_stored_life_brings_back_no_write_that_had_its_own_end`.

**Cost.** Until such a key gets a new life, a write of it can end before the time that `TTL` shows, as it did in 0.3.0.

**Why that stays.** Under 0.3.0 such a key shows one time, and loses a write before it. The upgrade can keep the write for longer, which was this bug, since a cell cannot tell whether it has
already been seen to end. Or it can have `TTL` show the write's time, and then each later write and each export would take that shorter time, and end early.
`longer_lives::known_bug_a_write_can_end_within_a_life_that_an_earlier_release_stored` shows it.
