//! Tells the voters which of the field cells that their map [awaits](cellmesh_map::Awaited) have nothing more to bring.
//!
//! A field cell says so once its map has all the decisions of each lost one that it has had. Neighbours pass that on,
//! since a cell may never have a link of its own to the core.

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::{Awaited, Change, Map};

use crate::local::Local;
use crate::lost_maps::LostMaps;
use crate::message::Message;

/// The awaited cells that linked field cells have spoken for. One can be stolen, so it speaks only for its neighbours.
fn heard(map: &Map, local: &Local) -> Option<Awaited> {
    let awaited = map.awaited()?;
    let speakers = local.peers.iter().filter(|(_, peer)| {
        peer.tier == Tier::Field
            && peer.heard_in.since == awaited.since
            && !peer.heard_in.cells.is_disjoint(&awaited.cells)
    });
    let named = speakers.flat_map(|(cell, peer)| &map.neighborhood(cell) & &peer.heard_in.cells);
    Some(Awaited { since: awaited.since, cells: named.filter(|cell| awaited.cells.contains(cell)).collect() })
}

/// Has a field cell tell its peers of those that it has not named to them yet.
pub(crate) fn tell(lost_maps: &LostMaps, local: &mut Local) {
    let Some(map) = local.map().filter(|_| !local.is_core()) else { return };
    let Some(mut heard) = heard(map, local) else { return };
    if lost_maps.is_empty() && map.awaited().is_some_and(|awaited| awaited.cells.contains(local.name())) {
        heard.cells.insert(local.name().clone());
    }
    let is_told =
        |told: &Awaited| heard.cells.is_empty() || (told.since == heard.since && told.cells.is_superset(&heard.cells));
    let untold = local.peers.iter().filter(|(_, peer)| !is_told(&peer.heard_out));
    for cell in untold.map(|(cell, _)| cell.clone()).collect::<Vec<CellId>>() {
        local.peer_mut(&cell).heard_out = heard.clone();
        local.send(&cell, &Message::Heard(heard.clone()));
    }
}

/// The change that a core cell proposes for what it has been told.
pub(crate) fn change(map: &Map, local: &Local) -> Option<Change> {
    heard(map, local).filter(|heard| local.is_core() && !heard.cells.is_empty()).map(Change::Heard)
}
