//! Says which ranges a new home takes as stored rows, and from which cells.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Spans, Tier, without};
use cellmesh_map::Map;

use crate::Effect;
use crate::local::Local;

/// The linked cells that may give and take, each with the spans that it can fill.
pub(crate) type Offers = BTreeMap<CellId, Spans>;

/// Reserves the unserved ranges that this disk was never filled for, while another home can stream them.
pub(crate) fn plan(unserved: &Spans, map: Option<&Map>, told: &mut Offers, local: &mut Local) {
    // Only frames keep to a limit.
    let is_unlimited =
        |cell: &CellId| map.and_then(|map| map.cell(cell)).is_some_and(|it| it.spec.sync_limit.is_none());
    let map = map.filter(|_| local.is_core() && is_unlimited(local.name()));
    let is_partner = |cell: &&CellId| {
        local.peers[*cell].tier == Tier::Core && is_unlimited(cell) && map.is_some_and(|map| local.may_sync(map, cell))
    };
    let mut offers =
        BTreeMap::from_iter(local.peers.keys().filter(is_partner).map(|cell| (cell.clone(), Spans::new())));
    let mut reserved = Spans::new();
    for range in map.iter().flat_map(|map| map.ranges_over(unserved)) {
        if local.notebook.state.filled.contains_key(&range.span().start) {
            continue;
        }
        // A piece waits for the home that began it, and a slot often leaves a home because that one is slow.
        let stays = |home: &CellId| map.is_some_and(|map| map.slot_at(range.stretch.start).homes.contains(home));
        let has_staying_giver = range.active_homes().any(|home| stays(home) && offers.contains_key(home));
        for home in range.active_homes().filter(|home| is_unlimited(home) && (stays(home) || !has_staying_giver)) {
            let is_offered = offers.get_mut(home).map(|offered| offered.insert(range.span())).is_some();
            if is_offered || local.is_worth_waiting_for(home, 4 * local.config.dial_stagger) {
                reserved.insert(range.span());
            }
        }
    }
    let before = local.replica.reserved();
    local.replica.reserve_for_fills(&reserved);
    // A link that has found nothing reserved looks again only when it is told.
    let fresh = without(&local.replica.reserved(), &before);
    let has_work = |cell: &CellId| offers.get(cell).is_some_and(|offered| fresh.iter().any(|it| offered.overlaps(it)));
    let changed = local.peers.keys().filter(|cell| told.get(*cell) != offers.get(*cell) || has_work(cell));
    local.effects.extend(changed.map(|cell| Effect::Fill(cell.clone(), offers.get(cell).cloned())));
    *told = offers;
}
