//! Brings a home what other cells know of a range that has lost one, so that the map can stop waiting for them.
//!
//! Each awaited cell makes a *statement* of its knowledge. It travels to a home, through neighbours if it must, while
//! sync brings the writes. The home tells the map once it has them all.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{CellId, Knowledge, Packed, Position};
use cellmesh_map::{Claim, Map, Member, Range, Version};
use cellmesh_replica::Replica;
use serde::{Deserialize, Serialize};

/// Enough for any chain of neighbours that syncs, and it ends a loop among them.
const HOPS_MAX: u8 = 8;

/// What a cell knew of a range, once it had a map of the claim's version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Statement {
    cell: CellId,
    claim: Claim,
    #[serde(with = "Packed")]
    known: Knowledge,
    hops: u8,
}

impl Statement {
    fn is_awaited(&self, map: &Map) -> bool {
        let awaits = |range: &Range| awaited_since(range, &self.cell).any(|version| version <= self.claim.version);
        map.ranges_in(self.claim.stretch).any(|range| self.claim.stretch.encloses(range.stretch) && awaits(range))
    }
}

fn awaited_since<'a>(range: &'a Range, cell: &'a CellId) -> impl Iterator<Item = Version> + 'a {
    range.lost_homes().iter().filter(|lost| lost.awaited.contains(cell)).map(|lost| lost.version)
}

/// The statements that this cell has made or been sent, each with the linked cells that have it.
#[derive(Default)]
pub(super) struct Statements {
    open: BTreeMap<(CellId, Position), (Statement, BTreeSet<CellId>)>,
    map_version: Version,
}

impl Statements {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.open.values_mut().for_each(|(_, told)| _ = told.remove(cell));
    }

    /// A field cell may speak only of ranges that it holds.
    pub fn hear(&mut self, map: &Map, from: &CellId, statements: Vec<Statement>) {
        for statement in statements {
            let range = map.range_at(statement.claim.stretch.start);
            let may_speak = *from == statement.cell || range.member(from).is_some();
            if may_speak && statement.is_awaited(map) {
                let name = (statement.cell.clone(), range.stretch.start);
                self.open.insert(name, (statement, BTreeSet::from([from.clone()])));
            }
        }
    }

    /// Drops those that a new map no longer waits for, and makes this cell's own.
    pub fn follow(&mut self, map: &Map, own: &CellId, replica: &Replica) {
        if std::mem::replace(&mut self.map_version, map.version()) == map.version() {
            return;
        }
        self.open.retain(|_, (statement, _)| statement.is_awaited(map));
        for range in map.ranges() {
            let Some(version) = awaited_since(range, own).max() else { continue };
            let (claim, name) = (Claim { stretch: range.stretch, version }, (own.clone(), range.stretch.start));
            if self.open.get(&name).is_none_or(|(statement, _)| statement.claim != claim) {
                let known = replica.latest(&range.span()).0;
                self.open.insert(name, (Statement { cell: own.clone(), claim, known, hops: 0 }, BTreeSet::new()));
            }
        }
    }

    /// What to send to whom: to the homes in reach or, with none, to the neighbours.
    pub fn route(
        &mut self,
        map: &Map,
        own: &CellId,
        is_in_reach: impl Fn(&CellId, Version) -> bool,
    ) -> BTreeMap<CellId, Vec<Statement>> {
        let mut mail = BTreeMap::<_, Vec<_>>::new();
        for (statement, told) in self.open.values_mut().filter(|(statement, _)| statement.hops < HOPS_MAX) {
            let range = map.range_at(statement.claim.stretch.start);
            if range.member(own).is_some_and(Member::is_staying_home) {
                continue;
            }
            let in_reach = || range.members().iter().filter(|it| is_in_reach(&it.cell, statement.claim.version));
            let has_home = in_reach().any(Member::is_staying_home);
            for next in in_reach().filter(|it| it.cell != statement.cell && it.is_staying_home() == has_home) {
                if told.insert(next.cell.clone()) {
                    mail.entry(next.cell.clone())
                        .or_default()
                        .push(Statement { hops: statement.hops + 1, ..statement.clone() });
                }
            }
        }
        mail
    }

    /// The homes to dial, for a cell that is awaited in ranges that no longer list it.
    pub fn homes_to_tell<'a>(&'a self, map: &'a Map, own: &'a CellId) -> impl Iterator<Item = &'a CellId> {
        let ranges = self.open.keys().filter(move |(cell, _)| cell == own).map(|(_, start)| map.range_at(*start));
        ranges.filter(|range| range.member(own).is_none()).flat_map(Range::active_homes)
    }

    /// Those whose writes this cell has, as a home.
    pub fn covered(&self, map: &Map, own: &CellId, known: &Knowledge) -> Vec<(CellId, Claim)> {
        let is_home = |range: &Range| range.member(own).is_some_and(Member::is_staying_home);
        let statements = self.open.values().map(|(statement, _)| statement);
        let covered =
            statements.filter(|it| map.ranges_in(it.claim.stretch).all(is_home) && known.covers_all(&it.known));
        covered.map(|statement| (statement.cell.clone(), statement.claim)).collect()
    }
}
