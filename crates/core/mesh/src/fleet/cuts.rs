//! Adds up what the fetches of all core cells take of each replica's room for stretches of knowledge.
//!
//! A replica may share its ranges with many homes, and all their ships may go dark together.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Position};
use cellmesh_map::Map;
use cellmesh_replica::Replica;

use super::table::{Fact, Table};
use crate::wire::fleet::{CutRange, Cuts};

/// A range with more homes is one that all cells read, and they fetch mostly the same keys.
const COUNTED_HOMES_MAX: usize = 3;

impl Fact for Cuts {
    fn join(&mut self, other: &Self) {
        if *other > *self {
            *self = other.clone();
        }
    }
}

/// What a core cell has to say of itself. It is rounded down, so it is nothing in calm times.
pub(super) fn own_ranges(own: &CellId, map: &Map, replica: &Replica) -> Vec<CutRange> {
    const STEP: usize = Replica::STRETCHES_PER_MARK;
    let (known, marks) = (replica.published().knowledge, replica.fetched_marks());
    if marks.is_empty() && known.stretch_count() < STEP {
        return Vec::new();
    }
    let all = map.ranges_of(own).map(|(range, _)| {
        let (start, end) = (range.stretch.start, range.stretch.end);
        let mark_count = marks.partition_point(|at| *at <= end) - marks.partition_point(|at| *at < start);
        CutRange { start, merged: known.stretch_count_over(&range.span()) / STEP * STEP, fetched: mark_count * STEP }
    });
    all.filter(|range| range.merged + range.fetched > 0).collect()
}

impl Table<CellId, Cuts> {
    pub fn ranges_of(&self, cell: &CellId) -> &[CutRange] {
        self.get(cell).map_or(&[], |cuts| &cuts.ranges)
    }

    pub fn set_ranges(&mut self, cell: &CellId, ranges: Vec<CutRange>) {
        if self.ranges_of(cell) != ranges {
            let count = self.get(cell).map_or(0, |known| known.count).saturating_add(1);
            self.learn(cell.clone(), Cuts { count, ranges }, None);
        }
    }

    /// For each other replica, the stretches that this cell cannot count in its own knowledge and fetched keys.
    pub fn taken_beside<'a>(&self, own: &CellId, map: &'a Map) -> BTreeMap<&'a CellId, usize> {
        let mut by_range = BTreeMap::<Position, Vec<CutRange>>::new();
        for (home, cuts) in self.iter().filter(|(home, _)| *home != own) {
            for cut in cuts.ranges.iter().filter(|cut| map.range_at(cut.start).member(home).is_some()) {
                by_range.entry(cut.start).or_default().push(*cut);
            }
        }
        let mut taken = BTreeMap::<_, usize>::new();
        for (start, mut cuts) in by_range {
            let (range, most_merged) = (map.range_at(start), cuts.iter().map(|cut| cut.merged).max());
            let is_held = range.member(own).is_some();
            cuts.sort_by_key(|cut| cut.fetched);
            let fetched = cuts.iter().rev().take(COUNTED_HOMES_MAX - usize::from(is_held)).map(|cut| cut.fetched);
            let stretches = fetched.chain(most_merged.filter(|_| !is_held)).fold(0, usize::saturating_add);
            for member in range.members().iter().filter(|member| member.cell != *own && stretches > 0) {
                let sum = taken.entry(&member.cell).or_default();
                *sum = sum.saturating_add(stretches);
            }
        }
        taken
    }
}
