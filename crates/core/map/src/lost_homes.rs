//! Homes whose last writes may have survived on a field cell alone, and the cells that have yet to show otherwise.
//!
//! Only stock needs this: whoever takes over a purse must have every withdrawal from it.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Position};
use serde::{Deserialize, Serialize};

use crate::{Claim, Map, Member, Range, Version};

/// A home's [term](Range::term) that ended without a handover, because its disk was lost or restored, or it was retired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostHome {
    /// The cell.
    pub cell: CellId,
    /// The version that ended it.
    pub version: Version,
    /// The other homes at that time, each with its term.
    pub others: Vec<(CellId, Version)>,
    /// The cells that may have writes of it which no home has, in order of name. A retired home is one itself.
    pub awaited: Vec<CellId>,
}

/// What has become of a range. The first two are stored like `false` and `true`, as releases up to 0.2.0 did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum History {
    /// It has never had an active home.
    New,
    Founded,
    Disturbed {
        lost: Vec<LostHome>,
        /// The version that noted each home's latest restore.
        restored: BTreeMap<CellId, Version>,
    },
}

impl History {
    fn disturb(&mut self) -> (&mut Vec<LostHome>, &mut BTreeMap<CellId, Version>) {
        if !matches!(self, Self::Disturbed { .. }) {
            *self = Self::Disturbed { lost: Vec::new(), restored: BTreeMap::new() };
        }
        let Self::Disturbed { lost, restored } = self else { unreachable!("it has just been made so") };
        (lost, restored)
    }
}

impl Range {
    /// The version since which this home's disk has had all that it wrote here: that of its listing, or of a restore.
    pub fn term(&self, home: &Member) -> Version {
        let History::Disturbed { restored, .. } = &self.history else { return home.since };
        restored.get(&home.cell).map_or(home.since, |version| home.since.max(*version))
    }

    /// The lost homes for which some cell is still awaited.
    pub fn lost_homes(&self) -> &[LostHome] {
        if let History::Disturbed { lost, .. } = &self.history { lost } else { &[] }
    }

    /// Stops waiting for a cell, on account of the homes that were lost up to this version.
    pub(crate) fn stop_awaiting(&mut self, cell: &CellId, up_to: Version, version: Version) {
        let History::Disturbed { lost, .. } = &mut self.history else { return };
        lost.iter_mut().filter(|it| it.version <= up_to).for_each(|it| it.awaited.retain(|other| other != cell));
        if lost.extract_if(.., |it| it.awaited.is_empty()).count() > 0 {
            // The homes now have writes that they may have lacked under the old list.
            self.list_version = version;
        }
    }
}

impl Map {
    /// Notes that the cell's term in this range is about to end without a handover, if it is a home.
    pub(crate) fn note_lost_home(&mut self, cell: &CellId, start: Position) {
        let (range, version) = (self.range_at(start), self.version);
        if range.history == History::New || !range.member(cell).is_some_and(|member| member.home) {
            return;
        }
        let (earlier, mut lost): (Vec<_>, Vec<_>) = range.lost_homes().iter().cloned().partition(|it| it.cell == *cell);
        let holders = range.members().iter().filter(|it| !it.home && self.cells[&it.cell].announced > 0);
        let mut awaited: Vec<_> = holders.map(|holder| holder.cell.clone()).collect();
        awaited.extend(earlier.into_iter().flat_map(|it| it.awaited));
        awaited.extend(self.cells[cell].is_retired().then(|| cell.clone()));
        awaited.sort();
        awaited.dedup();
        if !awaited.is_empty() {
            let others = range.members().iter().filter(|it| it.home && it.cell != *cell);
            let others = others.map(|home| (home.cell.clone(), range.term(home))).collect();
            lost.push(LostHome { cell: cell.clone(), version, others, awaited });
            *self.range_mut(start).history.disturb().0 = lost;
        }
    }

    pub(crate) fn note_restored(&mut self, cell: &CellId, claims: &[Claim]) {
        let is_same_term = |range: &Range, term| {
            range.history != History::New && range.member(cell).is_some_and(|home| range.term(home) == term)
        };
        for start in self.claimed(claims, is_same_term) {
            self.note_lost_home(cell, start);
            let (version, range) = (self.version, self.range_mut(start));
            range.history.disturb().1.insert(cell.clone(), version);
            range.list_version = version;
        }
    }

    pub(crate) fn note_heard_out(&mut self, heard: &[(CellId, Claim)]) {
        let version = self.version;
        for (cell, claim) in heard {
            let is_awaited = |range: &Range, up_to| {
                range.lost_homes().iter().any(|it| it.version <= up_to && it.awaited.contains(cell))
            };
            for start in self.claimed(&[*claim], is_awaited) {
                self.range_mut(start).stop_awaiting(cell, claim.version, version);
            }
        }
    }
}
