# core-2: writes do not cross a core cell that is no replica

Found by testing the core.

**How it showed.** A ship was cut from all three homes of its tag, and kept a link to another depot that reached them. After 70 s, reads at both ends still gave old values, also under `STRICT`.

**Cause.** Frames, goals and fetches pass only between cells that a range lists. So each end took the other for dark.

**Fix.** The depot carries the link. A replica that gets no writes from a home, and has had no link to it for 1 s, tells its core peers that it seeks that home. They dial it, and say when they are linked
(`mesh/src/detours.rs`). The replica then dials through one of them, which passes bytes on (`net/src/detour.rs`). TLS runs from end to end, so every protocol above sees an ordinary link. The dialer keeps
trying the direct way, and changes to it. Two homes that are cut apart are joined in the same way.

A later trial broke the first version (tsync-1). A ship let its unused link to the carrier end, and after a home's restart it sought only through another home, which it could not dial either. A carrier now stays
dialed, and a cell whose own link is carried is never asked to carry. `relays::a_field_cell_keeps_its_carrier_for_when_a_home_restarts` shows it.

The same trials found that a restored ship answered from its old disk for a second, until its link was carried (tsync-3). An old disk or a copy that reaches no home now waits 4 s from its first link to a core cell.
`old_disks::an_old_field_cell_waits_for_a_link_that_another_core_cell_carries` shows it.

Making the depot a replica was rejected: it needs the voters, and copies the whole range. Refusing reads would shut the range at every replica for as long as one ship has a poor route.

**Tests.** The mesh's `relays::a_field_cell_that_reaches_none_of_its_homes_syncs_through_another_core_cell` and `two_homes_that_are_cut_apart_sync_through_any_core_cell_that_reaches_both`.
On real sockets, `a_core_cell_carries_a_link_until_the_direct_way_works` and `a_link_is_carried_only_towards_the_core_by_a_cell_that_is_linked_to_its_other_end`. The simulator's network carries links too.

**Cost.** A field in the handshake, and two in a cell's standing. While a home is down, the core cells that its fellow homes are linked to dial it too. A carried link's bytes cross the carrier both ways.

## Longer ways

At first a link had one carrier, which had to be a core cell. So writes crossed neither two such cells in a row, nor a neighbour that was no replica.

**Fix.** A cell that is asked for a home, and has had no direct link to it for 5 s, seeks it in turn. An answer names every carrier on its route, so none has a loop, and a search ends after four. The dialer shakes
hands with each carrier through those before it. A field cell asks a neighbour only for ranges that no neighbour can relay, since a relay sends shared writes once and a carried link sends them again.
A field cell with a `sync_limit` carries nothing, since carried bytes would pass that limit.

**Tests.** In the mesh's `relays`: `two_homes_sync_through_a_chain_of_other_core_cells`, `a_field_cell_syncs_through_neighbours_that_do_not_hold_its_range`,
`a_neighbour_carries_no_link_if_its_line_is_rationed_or_it_can_relay_the_range` and `the_search_for_a_home_that_is_down_ends_when_nobody_needs_it`. On real sockets, `a_neighbour_and_a_core_cell_carry_a_link_in_turn`.

A later trial found two holes in the first version. A neighbour with no `peer` address offered a route that nobody could dial, and that hid a working one (usync-1). A neighbour that was leaving the range
neither relayed nor carried it (usync-2). `a_neighbour_that_cannot_be_dialed_hides_no_other_way` and `a_neighbour_that_is_leaving_the_range_carries_its_link` show them.

**Cost.** A cell's standing changed. While a home is down for over 6 s, every core cell dials it. A neighbour's line can carry ranges that it does not hold.

## A snapshot behind a carrier

A snapshot that only a home can recognise answered for the second that its carried link took.

**Fix.** Every cell that starts and reaches no home now waits until the core cells that it does reach have failed to dial the homes too, for 4 s at most. If its homes refuse at once, it first tries two other core cells.

**Tests.** In `old_disks`: `an_old_field_cell_waits_for_a_link_that_another_core_cell_carries`, now also with a snapshot, and `a_restarted_field_cell_waits_only_until_that_cell_has_failed_to_reach_the_homes`.

**Cost.** A cell whose homes are down serves about 1 s later after a start. One whose every dial is refused serves 0.3 s later.

## A field cell joins no depots

A carrier dials the next cell, and a core cell cannot dial a field cell. So a field cell that is no replica joins neither two depots, nor two other field cells that reach no home. That would need connections
carried inside existing links, with flow control of their own. Or the field cell could dial both and join them, which needs a new handshake message, a rule for which of 240 does so,
and a bound on what two depots then send over its line. Neither was built, since it would do harm: two depots' writes do not fit a ship's line. After 60 s they would be due,
so reads of changed keys would get `BEHIND` on both sides, and the ship's own backlog would starve.

**Decision.** *In reach* means by links that may carry the range, which narrows the promise. So that nobody takes such a split for health, `MESH STATUS` names the `homes_apart`, and a sample alert watches them.
`relays::homes_that_only_a_field_cell_joins_name_each_other_as_apart` holds both.

Until a carried link is up, some seconds after the last direct one has ended, a field cell and its home still take each other for dark. Two homes [do not](ucore-4-a-congested-home-falls-silent.md).

### A failed attempt: refusing such reads

This needs no new format. A field cell named its homes among the cells that it `hears`. A depot then kept its doubt of a severed home for as long as a linked field cell heard that home,
and held default reads too after 54 s. It was built, and run in the links' world on two homes, a ship between them, and a camp with a neighbour. Both homes stopped giving old values, but:

- Every read of the range was refused for as long as the cut lasted, at all replicas, also at the home that had the only new write. Nothing can bring the key, so no retry helps.
- After 80 s the camp's neighbour disconnected it for passing on a doubt that does not end. That neighbour then gave the old value, and lost its only way to the core.

The rule of 80 s cannot spare such doubts, since a stolen cell could send the same. By the code, one could also shut ranges that it does not hold, by claiming to hear a home that is down. So the change was dropped.

A depot cannot tell whether the other has written unless bytes about the range cross the field cell. So only a carried link can give right answers here. Over a rationed line, or more than four cells, only a refusal is left.
