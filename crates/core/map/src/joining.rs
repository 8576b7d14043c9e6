//! Takes away the borders that released holds and united slots have left, so that the map follows what is held now.
//!
//! Two ranges are joined only if no replica could tell them apart: each has served both since the same version, in the same term.

use std::sync::Arc;

use cellmesh_crdt::protocol::V8;
use cellmesh_crdt::{CellId, overlap};

use crate::{Claim, Map, Member, Range, Status, Stretch};

impl Map {
    /// Whether ranges may be joined at all. A cell of an earlier protocol could not follow, and an awaited one may bring back a hold.
    pub fn joins_ranges(&self) -> bool {
        self.finished_protocol() >= Some(V8) && !self.awaits_field_cells()
    }

    /// Whether the border between these two has no purpose.
    pub fn is_needless_border(&self, lower: &Range, upper: &Range) -> bool {
        let is_same = |(one, other): (&Member, &Member)| {
            (one.status, other.status) == (Status::Active, Status::Active)
                && (&one.cell, one.home, one.since, one.founded)
                    == (&other.cell, other.home, other.since, other.founded)
                && lower.field_term(&one.cell) == upper.field_term(&one.cell)
        };
        lower.stretch.next() == Some(upper.stretch.start)
            && lower.members().len() == upper.members().len()
            && [lower, upper].iter().all(|range| !range.rounds.is_open && range.rounds.roll_call.is_none())
            && !self.slots.contains_key(&upper.stretch.start)
            && lower.members().iter().zip(upper.members()).all(is_same)
            && lower.active_homes().next().is_some()
            && (lower.lost_homes(), lower.recovered_at()) == (upper.lost_homes(), upper.recovered_at())
    }

    /// Joins the ranges in each claim, unless one has changed after its version.
    pub(crate) fn join_ranges(&mut self, claims: &[Claim]) {
        for claim in claims {
            let ranges = Vec::from_iter(self.ranges_in(claim.stretch));
            let is_as_claimed =
                |range: &&Range| claim.stretch.encloses(range.stretch) && range.changed <= claim.version;
            let are_alike = ranges.array_windows().all(|[lower, upper]| self.is_needless_border(lower, upper));
            if !(self.joins_ranges() && ranges.len() > 1 && ranges.iter().all(is_as_claimed) && are_alike) {
                continue;
            }
            // A new list voids every request that rests on one of the parts.
            let (stretch, version) = (claim.stretch, self.version);
            let mut joined =
                Range { stretch, list_version: version, changed: version, rebuilt: version, ..ranges[0].clone() };
            for part in &ranges[1..] {
                joined.wiped = joined.wiped.max(part.wiped);
                joined.rounds.latest = joined.rounds.latest.max(part.rounds.latest);
                joined.take_ended_terms(part);
            }
            self.put_range(Arc::new(joined));
        }
    }

    /// Puts a range in the place of all that start within it.
    pub(crate) fn put_range(&mut self, range: Arc<Range>) {
        if range.stretch.start <= range.stretch.end {
            self.ranges.extract_if(range.stretch.positions(), |_, _| true).for_each(drop);
        }
        self.ranges.insert(range.stretch.start, range);
    }

    /// The parts of a range in which the cell may hand over old writes. A join may have left it only some.
    pub fn granted_parts(&self, cell: &CellId, range: &Range) -> Vec<Stretch> {
        let span = range.span();
        match self.cell(cell) {
            Some(cell) if cell.is_core() => vec![range.stretch],
            Some(cell) => {
                cell.granted.overlapping(&span).filter_map(|part| Stretch::around(&overlap(part, &span)?)).collect()
            }
            None => Vec::new(),
        }
    }

    /// Gives a cell that comes back with old writes the borders that it had.
    pub(crate) fn cut_out_granted(&mut self, cell: &CellId, claims: &[Claim]) {
        for claim in claims {
            let range = self.range_at(claim.stretch.start);
            let is_due = range.list_version == claim.version && range.member(cell).is_none();
            if is_due
                && self.finished_protocol() >= Some(V8)
                && self.granted_parts(cell, range).contains(&claim.stretch)
            {
                self.cut_out(claim.stretch, |_| true);
            }
        }
    }
}
