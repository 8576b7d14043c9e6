# An old ship brought the finish to a core that had gone back

**Fixed. Found by** a model tester, on real cells of two releases.

**How it showed.** `MESH UPGRADE FINISH FORCE` ran while a ship of 0.6.0 was linked, and the core then went back by backups. In the next upgrade the first new depot finished at its start, and refused the other depots. Two depots popped one element.

**Cause.** A cell ended its links to old cells only once it had saved the finish, but passed on its map and settings before that. The old ship kept them, and gave them to the restored voters like any later change.

**Fix.** A cell ends those links as soon as its map or its settings have the finish, before it sends anything more.

**An old voter** gets the finish through Raft, before any cell knows it to be decided. So `FORCE` now passes over field cells alone: a core cell must be upgraded or retired.
`upgrades::what_a_release_brings_waits_…` sends `FORCE` beside an old depot.

**Test.** `upgrades::an_old_ship_that_was_linked_at_the_finish_does_not_bring_it_to_a_core_that_has_gone_back` in `cells`.
