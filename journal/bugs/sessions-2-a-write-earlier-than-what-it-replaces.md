# A write had an earlier time than the version that it replaced

**How it showed.** A ship set `a`. The depot set `b`, which beat it, and then `c` at the end of a slow pipeline. A session at the ship read
`a`, `b`, `a`, and `a` won everywhere.

**Cause.** A turn reads the clock once, and the hybrid time was raised only by other cells' times. So one thread could replace another's
write with an earlier time. A restart or a clock that stepped back did the same.

**Fix.** The cell's own time never goes back by less than a minute; a larger step is taken for the end of a wrong clock. Apart from that,
`OpenKey::put` raises a version's time to that of the versions which it replaces, and by 1 ms more if another actor wrote them. Adding
1 ms always would run a hot key's time ahead of the clock.

**Tests.** `frames::a_write_is_never_earlier_than_the_version_that_it_replaces`. The simulator's oracle works the time out by the same rule.

**Cost.** One more lookup for each assignment. An item that was written by a clock far ahead keeps that time until it is removed, so
concurrent writes to it are ordered by dot and not by the clock. The loser is listed as ever.
