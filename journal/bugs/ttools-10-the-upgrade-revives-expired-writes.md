# The upgrade from 0.3.0 brought expired writes back

**Found** by testing the tools, in a comparison of 5,800 histories on both releases and on an upgraded cell.

**How it showed.** Under 0.3.0, `SET n 200 EX 9999` ‖ an `INCR` under the old deadline gave 200 once that had passed. After the upgrade it gave 201.

**Cause.** A life now keeps every write that would end within it. 0.3.0 kept a write of another line only if the life was older than that line, and its stored lives
were read by the new rule.

**Fix.** A life that an earlier release set keeps such writes by that release's rule.

**Test.** `longer_lives::a_stored_life_brings_back_no_write_that_had_its_own_end`.

**That left a rest.** `TTL` showed the life's time, so a write could end before it, as in 0.3.0. It was first held that `TTL` could not show the write's time, since each later write and each export would
take that and end early. Neither need: a later write ends with the life that its time falls in, and exports and copies take each value's last end. So `TTL` now shows the first end here too:
`longer_lives::ttl_shows_an_end_within_a_life_that_an_earlier_release_stored`.

**Cost.** Such a key's `TTL` is shorter than the earlier release showed, until that write has ended.
