//! What the cells in reach suffice for: a change of the map, and each slot's copies.

use std::collections::BTreeMap;

use cellmesh_crdt::CellId;
use cellmesh_map::{Map, Range, Slot, has_most_of};
use itertools::Itertools;

use super::links::Sightings;
use super::{Fleet, Vitals};

/// Whether this core cell is, or has a link to, a voter that has links to a majority of those that vote just now.
///
/// One that is behind the others gets no votes, so it needs a link to one that does.
/// A voter that has told no vitals, as during an upgrade, is taken to vote.
pub(super) fn map_can_change(own: &CellId, map: &Map, links: &Sightings, vitals: &BTreeMap<CellId, Vitals>) -> bool {
    let by_the_map = [map.voters().to_vec()];
    let electorate = |cell: &CellId| match vitals.get(cell) {
        Some(vitals) => &vitals.electorate[..],
        None => &by_the_map[..usize::from(map.voters().contains(cell))],
    };
    let in_reach = |cell: &CellId| {
        let cells = links.links_of(cell).map(|(other, _)| other).chain([cell]);
        cells.filter(|it| !electorate(it).is_empty()).cloned().collect_vec()
    };
    let wins_with =
        |candidate: &CellId, voting: &[CellId]| electorate(candidate).iter().all(|voters| has_most_of(voting, voters));
    let log_end = |cell: &CellId| vitals.get(cell)?.log_end;
    let could_lead = |candidate: &CellId| {
        let is_ahead = |other: &CellId| log_end(candidate).is_some_and(|end| log_end(other) > Some(end));
        wins_with(candidate, &in_reach(candidate).into_iter().filter(|other| !is_ahead(other)).collect_vec())
    };
    let finds_a_leader = |voter: &CellId| {
        let voting = in_reach(voter);
        wins_with(voter, &voting) && voting.iter().any(could_lead)
    };
    map.cell(own).is_some_and(|own| !own.is_retired()) && in_reach(own).iter().any(finds_a_leader)
}

impl Fleet {
    /// How many current homes the slot has among the linked cells, in the range that has the fewest.
    pub fn copies_of(&self, map: &Map, slot: &Slot) -> usize {
        let copies_in = |range: &Range| {
            let lacks_it = |it: &Vitals| it.is_disk_replaced || it.unserved.binary_search(&range.stretch.start).is_ok();
            range
                .active_homes()
                .filter(|home| self.is_linked(home) && !self.vitals.get(*home).is_some_and(lacks_it))
                .count()
        };
        map.ranges_in(slot.stretch).map(copies_in).min().unwrap_or(0)
    }

    /// Whether those are fewer than the cluster's setting.
    pub fn is_short_of_copies(&self, map: &Map, slot: &Slot) -> bool {
        self.copies_of(map, slot) < map.copies()
    }
}
