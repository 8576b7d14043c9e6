//! The terms of a range's replicas, and the homes whose last writes may turn up at any time.
//!
//! Only stock needs this: whoever takes from a purse must have every withdrawal from it.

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
    /// Stored maps have a list here. It means nothing, since a backup or a courier can bring writes that no cell has.
    unused: Vec<CellId>,
}

/// What has become of a range. The first two are stored like `false` and `true`, as releases up to 0.2.0 did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum History {
    /// It has never had an active home.
    New,
    Founded,
    Disturbed {
        lost: Vec<LostHome>,
        /// The version that noted each home's latest restore, or ended each other replica's latest term.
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
    /// The version since which this replica's disk has had all that it wrote here.
    ///
    /// For a home it is that of its listing, or of a restore. For others see [`Self::field_term`].
    pub fn term(&self, member: &Member) -> Version {
        self.field_term(&member.cell).max(if member.home { member.since } else { 0 })
    }

    /// The version at which a field cell last lost a disk or left this range, or 0. Its earlier terms are over.
    pub fn field_term(&self, cell: &CellId) -> Version {
        let History::Disturbed { restored, .. } = &self.history else { return 0 };
        restored.get(cell).copied().unwrap_or(0)
    }

    /// Each cell's latest term as a home that ended without a handover.
    pub fn lost_homes(&self) -> &[LostHome] {
        if let History::Disturbed { lost, .. } = &self.history { lost } else { &[] }
    }

    /// Whether the cell has lost a term here as a home, or ended one as any other replica.
    pub fn has_ended_term(&self, cell: &CellId) -> bool {
        self.field_term(cell) > 0 || self.lost_homes().iter().any(|lost| lost.cell == *cell)
    }

    /// Takes over the terms that have ended in a range which is joined to this one. Their cells are listed in neither.
    pub(crate) fn take_ended_terms(&mut self, other: &Self) {
        if let History::Disturbed { restored, .. } = &other.history {
            let own = self.history.disturb().1;
            for (cell, version) in restored {
                own.entry(cell.clone()).and_modify(|own| *own = (*version).max(*own)).or_insert(*version);
            }
        }
    }

    /// Nobody has issued stock in a range that was never served.
    pub(crate) fn begin_term(&mut self, cell: &CellId, version: Version) {
        if self.history != History::New {
            self.history.disturb().1.insert(cell.clone(), version);
            self.list_version = version;
        }
    }
}

impl Map {
    /// Notes that the cell's term in this range is about to end without a handover.
    pub(crate) fn note_lost_home(&mut self, cell: &CellId, start: Position) {
        let (range, version) = (self.range_at(start), self.version);
        let Some(member) = range.member(cell).filter(|_| range.history != History::New) else { return };
        if member.home {
            let others = range.members().iter().filter(|it| it.home && it.cell != *cell);
            let others = others.map(|home| (home.cell.clone(), range.term(home))).collect();
            let lost = self.range_mut(start).history.disturb().0;
            lost.retain(|earlier| earlier.cell != *cell);
            lost.push(LostHome { cell: cell.clone(), version, others, unused: Vec::new() });
        } else if self.cells[cell].announced == version {
            // This change announces its new disk.
            self.range_mut(start).begin_term(cell, version);
        }
    }

    pub(crate) fn note_restored(&mut self, cell: &CellId, claims: &[Claim]) {
        let is_same_term = |range: &Range, term| {
            range.history != History::New && range.member(cell).is_some_and(|member| range.term(member) == term)
        };
        for start in self.claimed(claims, is_same_term) {
            self.note_lost_home(cell, start);
            let version = self.version;
            self.range_mut(start).begin_term(cell, version);
        }
    }
}
