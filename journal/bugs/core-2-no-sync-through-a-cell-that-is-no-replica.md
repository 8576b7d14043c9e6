# core-2: writes do not cross a core cell that is no replica

Found by the tester of the core. **Its reads and sync are open**, and no fix was built.

**How it shows.** A ship is cut from all three homes of its tag, and keeps a link to another depot that reaches them. After 70 s, reads at both ends still give old values, also under `STRICT`.

**Cause.** Frames, goals and fetches pass only between cells that a range lists. So each end takes the other for dark.

**What a fix needs.** The depot would have to carry the ship's link to a home, or become a replica. Refusing reads instead would shut the range at every replica for as long as one ship has a poor route.
`MESH MOVE` of the slot to a depot that the ship reaches ends it.

**Test.** The mesh's `relays::a_field_cell_that_reaches_none_of_its_homes_syncs_through_another_core_cell` is expected to fail.
