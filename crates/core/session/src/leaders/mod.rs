//! The one core cell that answers cluster clients for each hash slot.
//!
//! Such a client changes cells without a word, so its session cannot travel with it. Instead a slot passes from one
//! leader to the next by a [`handover`]. A leader runs commands like any cell, and forwards those that it must.

pub(crate) mod handover;
mod layout;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use cellmesh_crdt::CellId;
use cellmesh_map::Map;
use cellmesh_mesh::Fleet;
pub(crate) use layout::{Layout, Lead, Node};
use parking_lot::Mutex;

pub(crate) struct Leaders {
    cell: CellId,
    /// A session holds on to it for as long as commands that it let pass are under way.
    pub layout: ArcSwap<Layout>,
    facts: Mutex<Facts>,
}

#[derive(Default)]
struct Facts {
    map: Option<Arc<Map>>,
    linked: BTreeSet<CellId>,
    /// The cells that other core cells have links to.
    reported: BTreeSet<CellId>,
    /// The core cells that are either, and this one.
    up: BTreeSet<CellId>,
    earlier: Vec<Weak<Layout>>,
}

impl Leaders {
    pub fn new(cell: CellId) -> Self {
        Self { cell, layout: ArcSwap::default(), facts: Mutex::default() }
    }

    pub fn handle_map(&self, map: Option<Arc<Map>>) {
        let facts = &mut *self.facts.lock();
        facts.map = map;
        self.renew(facts, None, true);
    }

    pub fn handle_fleet(&self, fleet: &Fleet) {
        let facts = &mut *self.facts.lock();
        facts.reported = fleet.cells.iter().filter(|(_, it)| it.is_linked).map(|(cell, _)| cell.clone()).collect();
        self.renew(facts, None, false);
    }

    pub fn handle_link(&self, peer: &CellId, is_up: bool) {
        let facts = &mut *self.facts.lock();
        _ = if is_up { facts.linked.insert(peer.clone()) } else { facts.linked.remove(peer) };
        self.renew(facts, Some(peer).filter(|_| is_up), false);
    }

    pub fn is_up(&self, cell: &CellId) -> bool {
        self.facts.lock().up.contains(cell)
    }

    /// Whether this cell names that one for all these hash slots, and has finished what it began as their leader.
    pub fn agrees(&self, hash_slots: &RangeInclusive<u16>, leader: &CellId) -> bool {
        let (facts, layout) = (self.facts.lock(), self.layout.load());
        let has_led = |old: Arc<Layout>| old.leads_in(hash_slots).iter().any(|lead| lead.leader.cell == self.cell);
        layout.leads_in(hash_slots).iter().all(|lead| lead.leader.cell == *leader)
            && (*leader == self.cell || !facts.earlier.iter().filter_map(Weak::upgrade).any(has_led))
    }

    fn renew(&self, facts: &mut Facts, just_linked: Option<&CellId>, is_new_map: bool) {
        let is_core = |map: &&Arc<Map>| map.cell(&self.cell).is_some_and(|own| own.is_core());
        let Some(map) = facts.map.as_ref().filter(is_core) else { return };
        let is_up =
            |cell: &&CellId| **cell == self.cell || facts.linked.contains(cell) || facts.reported.contains(cell);
        let up: BTreeSet<_> =
            map.cells().filter(|it| it.is_core()).map(|it| it.name()).filter(is_up).cloned().collect();
        // A home that was out of reach may have led meanwhile.
        let returned = Vec::from_iter(up.difference(&facts.up).chain(just_linked.filter(|cell| up.contains(cell))));
        if !is_new_map && returned.is_empty() && up == facts.up {
            return;
        }
        let (mut layout, old) = (Layout::new(map, &up), self.layout.load_full());
        let may_keep = |lead: &Lead| {
            map.ranges_in(lead.stretch()).all(|range| returned.iter().all(|it| range.member(it).is_none()))
        };
        if up != facts.up || !layout.has_same_leaders(&old) || !layout.leads.iter().all(may_keep) {
            layout.follow(&old, may_keep);
            facts.earlier.retain(|earlier| earlier.strong_count() > 0);
            facts.earlier.push(Arc::downgrade(&old));
            self.layout.store(Arc::new(layout));
        }
        facts.up = up;
    }
}
