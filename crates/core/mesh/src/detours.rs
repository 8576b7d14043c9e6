//! Finds cells to carry a link to a home that this cell cannot dial, and that no replica passes its writes to or that must decide for it.
//!
//! The cell tells its peers which homes it *seeks*. They dial those, seek them in turn if that fails, and say by which route
//! they have found them. A route names all its carriers, so none has a loop, and a search ends after so many of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::{Map, Range};
use itertools::Itertools;

use crate::Effect;
use crate::local::Local;
use crate::peers::Peer;
use crate::relays::Apart;
use crate::wire::parts::Route;
pub(crate) use crate::wire::parts::Search;

/// Most homes that are missing have answered a dial by then.
const SEEK_AFTER: Duration = Duration::from_secs(1);

/// The same before a search goes further, or to a neighbour. A home that only restarts is back by then.
const WIDEN_AFTER: Duration = Duration::from_secs(5);

const CARRIERS_MAX: usize = 4;

/// For each neighbour, the homes of the ranges that it does not keep, and that no other neighbour brings.
pub(crate) type Stranded = BTreeMap<CellId, BTreeSet<CellId>>;

#[derive(Default)]
pub(crate) struct Detours {
    /// The homes that requests must reach, whatever passes its writes on.
    pub for_requests: BTreeSet<CellId>,
    /// Since when there has been no link to a home that this cell needs, and no direct one to a home that a peer does.
    missing_since: BTreeMap<CellId, Duration>,
    unreached_since: BTreeMap<CellId, Duration>,
    /// By peer.
    searches: BTreeMap<CellId, Search>,
    routes: BTreeMap<CellId, Vec<Route>>,
    /// The first cell that carries each link, or last did. It stays dialed, since it may be the only one in direct reach.
    used: BTreeMap<CellId, CellId>,
}

impl Detours {
    /// Adds the homes that this cell or its peers seek to the dials.
    pub fn poll(
        &mut self,
        map: &Map,
        (apart, stranded): (&Apart, &Stranded),
        dials: &mut BTreeSet<CellId>,
        local: &mut Local,
    ) {
        let (asked, now) = (asked_of(map, local), local.now.uptime);
        let for_requests = self.for_requests.iter().filter(|home| map.cell(home).is_some_and(|it| !it.is_retired()));
        renew(
            &mut self.missing_since,
            apart.keys().chain(for_requests).filter(|home| !local.peers.contains_key(*home)),
            now,
        );
        renew(&mut self.unreached_since, asked.keys().filter(|home| !is_direct_to(home, local)), now);
        self.seek(map, &asked, stranded, local);
        self.answer(&asked, local);

        self.used.retain(|home, _| self.missing_since.contains_key(home));
        self.used.extend(local.peers.iter().filter_map(|(cell, peer)| Some((cell.clone(), peer.carrier.clone()?))));
        dials.extend(self.used.values().filter(|cell| map.cell(cell).is_some_and(|it| !it.is_retired())).cloned());

        let routes = self.missing_since.keys().map(|home| (home.clone(), self.routes_to(home, local)));
        let routes = BTreeMap::from_iter(routes.filter(|(_, routes)| !routes.is_empty()));
        dials.extend(routes.keys().chain(asked.keys()).cloned());
        if routes != self.routes {
            local.effects.push(Effect::Detour(routes.clone()));
            self.routes = routes;
        }
    }

    pub fn search_for(&self, peer: &CellId) -> Search {
        self.searches.get(peer).cloned().unwrap_or_default()
    }

    fn seek(&mut self, map: &Map, asked: &BTreeMap<CellId, usize>, stranded: &Stranded, local: &mut Local) {
        let [own, own_for_long, of_peers] = [
            (&self.missing_since, SEEK_AFTER),
            (&self.missing_since, WIDEN_AFTER),
            (&self.unreached_since, WIDEN_AFTER),
        ]
        .map(|(all, wait)| all.iter().filter(|(_, at)| local.has_passed(**at + wait)).map(|it| it.0).collect_vec());
        let of_peers = of_peers.into_iter().map(|home| (home.clone(), asked[home] + 1));
        let of_peers = BTreeMap::from_iter(of_peers.filter(|(_, carriers)| *carriers < CARRIERS_MAX));
        let search = |cell: &CellId, peer: &Peer| {
            let mut sought = of_peers.clone();
            if peer.tier == Tier::Core {
                sought.extend(own.iter().map(|home| ((*home).clone(), 0)));
            } else {
                let homes = stranded.get(cell).into_iter().flatten().filter(|home| own_for_long.contains(home));
                sought.extend(homes.map(|home| (home.clone(), 0)));
            }
            let has_address = map.cell(cell).is_some_and(|cell| cell.spec.peer.is_some());
            let may_carry = is_direct(peer) && (peer.tier == Tier::Core || (has_address && !local.is_core()));
            sought.retain(|home, _| may_carry && home != cell);
            Search { sought, is_carried: peer.carrier.is_some(), ..Search::default() }
        };
        self.searches = local.peers.iter().map(|(cell, peer)| (cell.clone(), search(cell, peer))).collect();
    }

    fn answer(&mut self, asked: &BTreeMap<CellId, usize>, local: &mut Local) {
        let patience = local.config.reach_patience;
        let is_dialing = |home: &&CellId| local.is_worth_waiting_for(home, patience);
        let dialing = Vec::from_iter(self.unreached_since.keys().filter(is_dialing).cloned());
        for (cell, peer) in &local.peers {
            let (mut found, mut missed) = (BTreeMap::new(), BTreeSet::new());
            for home in peer.relay.heard.search.sought.keys() {
                let direct = is_direct_to(home, local).then(Route::new);
                let route = direct.or_else(|| self.routes_to(home, local).into_iter().find(|it| !it.contains(cell)));
                match route.filter(|_| asked.contains_key(home)) {
                    Some(route) => _ = found.insert(home.clone(), route),
                    None => missed.extend((!dialing.contains(home)).then(|| home.clone())),
                }
            }
            self.searches.entry(cell.clone()).and_modify(|search| (search.found, search.missed) = (found, missed));
        }
    }

    /// Those through the peers that have been asked: first by the one that is known to work, and then the shortest.
    fn routes_to(&self, home: &CellId, local: &Local) -> Vec<Route> {
        let asked = self.searches.iter().filter(|(_, search)| search.sought.contains_key(home));
        let routes = asked.filter_map(|(cell, _)| {
            let rest = local.peers[cell].relay.heard.search.found.get(home)?;
            let is_sound = rest.len() < CARRIERS_MAX && !rest.contains(local.name());
            is_sound.then(|| Route::from_iter([cell].into_iter().chain(rest).cloned()))
        });
        routes.sorted_by_key(|route| (route.first() != self.used.get(home), route.len())).collect()
    }
}

/// Whether a linked core cell has found one of the range's other homes, or has yet to try.
pub(crate) fn may_find_home(range: &Range, local: &Local) -> bool {
    let mut cores = local.peers.values().filter(|peer| peer.tier == Tier::Core && is_direct(peer));
    let homes = || range.active_homes().filter(|home| *home != local.name());
    cores.any(|peer| homes().any(|home| !peer.relay.heard.search.missed.contains(home)))
}

/// The homes that this cell would carry a link to, each with the fewest carriers that come before it.
///
/// A field cell carries only for its neighbours, and not if its own line is rationed.
fn asked_of(map: &Map, local: &Local) -> BTreeMap<CellId, usize> {
    let is_rationed = local.identity.spec.sync_limit.is_some() || local.limits.is_metered();
    let carries_for = |peer: &Peer| local.is_core() || (peer.tier == Tier::Field && !is_rationed);
    let askers = local.peers.iter().filter(|(cell, peer)| carries_for(peer) && local.may_sync(map, cell));
    let is_in_core = |home: &CellId| map.cell(home).is_some_and(|cell| cell.is_core() && !cell.is_retired());
    let sought = askers.flat_map(|(_, peer)| &peer.relay.heard.search.sought);
    let sought = sought.filter(|(home, carriers)| is_in_core(home) && **carriers < CARRIERS_MAX);
    let fewest_last = sought.sorted_by_key(|(_, carriers)| std::cmp::Reverse(**carriers));
    let mut asked = BTreeMap::new();
    asked.extend(fewest_last.map(|(home, carriers)| (home.clone(), *carriers)));
    asked
}

fn is_direct(peer: &Peer) -> bool {
    peer.carrier.is_none() && !peer.relay.heard.search.is_carried
}

fn is_direct_to(cell: &CellId, local: &Local) -> bool {
    local.peers.get(cell).is_some_and(is_direct)
}

/// Keeps exactly these cells, each with when it first came.
fn renew<'a>(since: &mut BTreeMap<CellId, Duration>, cells: impl Iterator<Item = &'a CellId>, now: Duration) {
    *since = cells.map(|cell| (cell.clone(), since.get(cell).copied().unwrap_or(now))).collect();
}
