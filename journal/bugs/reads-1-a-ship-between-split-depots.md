# reads-1: across a ship that joins a split core, reads find no key

Found by testing reads, in an attempt to break the fix of [merges-8](merges-8-a-working-link-that-syncs-nothing.md).

**How it showed.** Two depots had no link, and a ship synced with both. Behind 15 MB from one, default and `STRICT` reads at the other found no key after 70 s.

**Cause.** A field cell never passed one home's goals to another, since homes used to hear of each other only directly.

**Fix.** It passes them on while it syncs a span with both, and fetches follow them.

**Test.** `words::homes_hear_of_each_others_backlog_through_a_ship_that_syncs_with_both`.

**Cost.** While the core is split, fetches between its sides cross the ship's links.
