# vclients-7: a depot that has just started names only itself

Found by testing clients.

**How it showed.** A new redis-py cluster client connected to a depot as soon as that had restarted. It was given one cell, and its scans gave 103 of 300 keys with no error.

**Cause.** Until its links are up, a cell takes the others for down, and `CLUSTER SLOTS` said so at once. The client then had [an old list](vclients-4-an-old-list-of-cells-misses-keys.md).

**Fix.** For 2 s from its first map, a core cell answers `CLUSTER` only once it has heard of every other with a cluster port. After that it names those that it has heard of, since a dark depot must serve. A link that takes longer still gives a short list.

**Test.** `leaders::a_core_cell_that_has_just_started_names_the_others_or_waits_a_moment_for_them` in the `sessions` tests.

**Cost.** While another depot is down, `CLUSTER` takes up to 2 s just after a start. Nothing is refused.
