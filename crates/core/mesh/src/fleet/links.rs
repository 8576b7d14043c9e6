//! Who is linked, and when the others were last heard.
//!
//! Each core cell tells of its own links. A cell is linked if a chain of those leads to it from here, so what a dead
//! cell said last counts for nothing, and needs no timeout.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::CellId;

use super::table::{Fact, Table};
pub use crate::wire::fleet::{LinkBacklog, Usage};
pub(crate) use crate::wire::fleet::{LinkState, Parting, Sighting};

impl LinkState {
    /// A merge moves on all the time, and is told in steps of a fiftieth.
    fn says_the_same(self, other: Self) -> bool {
        let is_near = |one: u64, other: u64| one.abs_diff(other) <= one / 50;
        self == Self { backlog: self.backlog, ..other }
            && is_near(self.backlog.incoming_bytes, other.backlog.incoming_bytes)
            && is_near(self.backlog.outgoing_bytes, other.backlog.outgoing_bytes)
            && is_near(self.backlog.seconds / 5, other.backlog.seconds / 5)
    }
}

impl Fact for Sighting {
    fn join(&mut self, other: &Self) {
        *self = (*self).max(*other);
    }
}

impl Fact for Parting {
    fn join(&mut self, other: &Self) {
        *self = (*self).max(*other);
    }
}

/// By the cell that tells, and then the cell at the other end.
pub(super) type Sightings = Table<(CellId, CellId), Sighting>;

impl Sightings {
    /// The links that this cell has last told of as up.
    pub fn links_of<'a>(&'a self, cell: &'a CellId) -> impl Iterator<Item = (&'a CellId, LinkState)> {
        let own = self.from((cell.clone(), "".into())).take_while(move |((observer, _), _)| observer == cell);
        own.filter_map(|((_, other), sighting)| Some((other, sighting.link?)))
    }

    /// All links that were last told of as up, each with the cell that told and the other.
    pub fn links(&self) -> impl Iterator<Item = (&CellId, &CellId, LinkState)> {
        self.iter().filter_map(|((observer, other), sighting)| Some((observer, other, sighting.link?)))
    }

    pub fn has_link(&self, cell: &CellId, other: &CellId) -> bool {
        self.get(&(cell.clone(), other.clone())).is_some_and(|sighting| sighting.link.is_some())
    }

    /// Makes the table say these links of this cell. That also corrects what its earlier runs said.
    pub fn tell(&mut self, own: &CellId, links: &BTreeMap<CellId, LinkState>) {
        let ended = self.links_of(own).map(|(cell, _)| cell.clone()).filter(|cell| !links.contains_key(cell));
        for cell in Vec::from_iter(ended.chain(links.keys().cloned())) {
            let (link, key) = (links.get(&cell).copied(), (own.clone(), cell));
            let told = self.get(&key).copied();
            if !told.and_then(|told| told.link).zip(link).is_some_and(|(told, link)| told.says_the_same(link)) {
                self.learn(key, Sighting { version: told.map_or(0, |told| told.version + 1), link }, None);
            }
        }
    }

    /// Whether the news may change which cells are reached, when these were before.
    pub fn may_change_reach(&self, reached: &BTreeSet<CellId>) -> bool {
        reached.is_empty() || self.news().any(|(cell, other)| !(self.has_link(cell, other) && reached.contains(other)))
    }

    /// This cell, and all that links lead to from it.
    pub fn reached_from(&self, own: &CellId) -> BTreeSet<CellId> {
        let (mut reached, mut unvisited) = (BTreeSet::from([own.clone()]), vec![own.clone()]);
        while let Some(cell) = unvisited.pop() {
            let others = self.links_of(&cell).map(|(other, _)| other.clone());
            unvisited.extend(others.filter(|other| reached.insert(other.clone())));
        }
        reached
    }
}
