# core-2: writes do not cross a core cell that is no replica

Found by the tester of the core.

**How it showed.** A ship was cut from all three homes of its tag, and kept a link to another depot that reached them. After 70 s, reads at both ends still gave old values, also under `STRICT`.

**Cause.** Frames, goals and fetches pass only between cells that a range lists. So each end took the other for dark.

**Fix.** The depot carries the link. A replica that gets no writes from a home, and has had no link to it for 1 s, tells its core peers that it seeks that home. They dial it, and say when they are linked
(`mesh/src/detours.rs`). The replica then dials through one of them, which passes bytes on (`net/src/detour.rs`). TLS runs from end to end, so every protocol above sees an ordinary link. The dialer keeps
trying the direct way, and changes to it. Two homes that are cut apart are joined in the same way.

The tester of sync broke the first version (tsync-1). A ship let its unused link to the carrier end, and after a home's restart it sought only through another home, which it could not dial either. A carrier now stays
dialed, and a cell whose own link is carried is never asked to carry. `relays::a_field_cell_keeps_its_carrier_for_when_a_home_restarts` shows it.

The same tester found that a restored ship answered from its old disk for a second, until its link was carried (tsync-3). An old disk or a copy that reaches no home now waits 4 s from its first link to a core cell.
`old_disks::an_old_field_cell_waits_for_a_link_that_another_core_cell_carries` shows it. A snapshot that only a home can recognise still answers in that second.

Making the depot a replica was rejected: it needs the voters, and copies the whole range. Refusing reads would shut the range at every replica for as long as one ship has a poor route.

**Tests.** The mesh's `relays::a_field_cell_that_reaches_none_of_its_homes_syncs_through_another_core_cell` and `two_homes_that_are_cut_apart_sync_through_any_core_cell_that_reaches_both`.
On real sockets, `a_core_cell_carries_a_link_until_the_direct_way_works` and `a_link_is_carried_only_by_a_core_cell_that_is_linked_to_its_other_end`. The simulator's network carries links too.

**Cost.** A field in the handshake, and two in a cell's standing. While a home is down, the core cells that its fellow homes are linked to dial it too. A carried link's bytes cross the carrier both ways.

**Still open.** A link has one carrier, which must be a core cell. So writes cross neither two cells in a row that are no replicas, nor a neighbour that is none.
`relays::two_homes_sync_through_a_chain_of_other_core_cells` is expected to fail. Carriers that seek in turn would need routes that end, and that was not built.
Until the carried link is up, some seconds after the last direct one has ended, each end still takes the other for dark.
