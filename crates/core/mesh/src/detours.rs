//! Finds a core cell to carry a link to a home that this cell cannot dial, and that no replica passes its writes to.
//!
//! The cell tells the core cells that it is linked to which homes it *seeks*. They dial those, and say which they have found.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::Map;

use crate::Effect;
use crate::local::Local;
use crate::relays::Apart;

/// Most homes that are missing have answered a dial by then.
const SEEK_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Detours {
    missing_since: BTreeMap<CellId, Duration>,
    pub sought: BTreeSet<CellId>,
    carriers: BTreeMap<CellId, Vec<CellId>>,
    /// The cell that carries each link, or last did. It stays dialed, since it may be the only one in direct reach.
    used: BTreeMap<CellId, CellId>,
}

impl Detours {
    /// Adds the homes that this cell or its peers seek to the dials.
    pub fn poll(&mut self, map: &Map, apart: &Apart, dials: &mut BTreeSet<CellId>, local: &mut Local) {
        let missing = apart.keys().filter(|home| !local.peers.contains_key(*home));
        let since = |home: &CellId| self.missing_since.get(home).copied().unwrap_or(local.now.uptime);
        self.missing_since = missing.map(|home| (home.clone(), since(home))).collect();
        let overdue = self.missing_since.iter().filter(|(_, since)| local.has_passed(**since + SEEK_AFTER));
        self.sought = overdue.map(|(home, _)| home.clone()).collect();

        self.used.retain(|home, _| self.missing_since.contains_key(home));
        self.used.extend(local.peers.iter().filter_map(|(cell, peer)| Some((cell.clone(), peer.carrier.clone()?))));
        dials.extend(self.used.values().filter(|cell| map.cell(cell).is_some_and(|it| !it.is_retired())).cloned());

        let cores = || local.peers.iter().filter(|(_, peer)| peer.tier == Tier::Core && peer.carrier.is_none());
        let finders = |home| cores().filter(move |(_, peer)| peer.relay.heard.found.contains(home));
        let carriers = self.sought.iter().map(|home| (home.clone(), finders(home).map(|it| it.0.clone()).collect()));
        let carriers = BTreeMap::from_iter(carriers.filter(|(_, carriers): &(_, Vec<_>)| !carriers.is_empty()));
        dials.extend(carriers.keys().cloned());
        if local.is_core() {
            let askers = local.peers.iter().filter(|(cell, _)| local.may_sync(map, cell));
            let is_in_core = |home: &&CellId| map.cell(home).is_some_and(|cell| cell.is_core() && !cell.is_retired());
            dials.extend(askers.flat_map(|(_, peer)| &peer.relay.heard.sought).filter(is_in_core).cloned());
        }
        if carriers != self.carriers {
            local.effects.push(Effect::Detour(carriers.clone()));
            self.carriers = carriers;
        }
    }
}
