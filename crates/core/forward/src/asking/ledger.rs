//! What was shown when, and what was written where. Both are read only when something is lost, or has yet to come here.
//!
//! Both forget by rounding up. A session may then be ended that saw nothing lost, but never the other way round.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cellmesh_crdt::{Actor, CellId, Dot, Knowledge, Position, Vector};
use cellmesh_map::Stretch;

use super::place::Place;
use super::tally::{Report, Tally};

/// Counts the reports of all peers, from 1.
pub(super) type Stamp = u64;

/// They outlast a window of replication on a busy link.
const REPORTS_MAX: usize = 1024;
const WRITES_MAX: usize = 16_384;

/// Something that clients may have been shown, and that no cell in reach has.
#[derive(Debug)]
pub(super) struct Loss {
    /// The entries that are out of reach.
    pub lost: Knowledge,
    /// All that is in reach there.
    pub kept: Knowledge,
}

/// Where a session may have seen something that is lost.
#[derive(Clone, Debug)]
pub(super) struct LostPart {
    pub stretch: Stretch,
    /// Its only positions that are concerned, unless all are.
    pub positions: Option<BTreeSet<Place>>,
}

impl LostPart {
    /// Whether a request on these positions could go back in time. A walk has only its first.
    pub fn concerns(&self, places: &[Place], is_walk: bool) -> bool {
        let is_listed =
            |at: Stretch, listed: &BTreeSet<Place>| Place::near(at).any(|near| listed.range(near).next().is_some());
        let mut parts = places.iter().filter(|at| at.meets(self.stretch)).map(|at| at.within(self.stretch));
        parts.any(|at| is_walk || self.positions.as_ref().is_none_or(|listed| is_listed(at, listed)))
    }
}

impl Loss {
    /// The same writers' entries, anywhere in a range.
    pub fn all_over(&self, range: Stretch) -> Self {
        let span = range.span();
        Self { lost: vec![(span.clone(), self.lost.most(&span))].into(), kept: self.kept.clone() }
    }

    /// Takes what is lost out of the knowledge, and returns whether it had any.
    pub fn cut(&self, knowledge: &mut Knowledge) -> bool {
        let pieces = self.lost.iter().flat_map(|(span, lost)| {
            let overlapping = knowledge.stretches_over(span.clone()).next().map(|_| self.kept.pieces(span));
            overlapping.into_iter().flatten().map(move |(span, kept)| (span, lost, kept))
        });
        let mut has_any = false;
        for (span, lost, kept) in Vec::from_iter(pieces) {
            for (piece, known) in knowledge.pieces(&span) {
                let lowered = lost.dots().map(|dot| Dot { sequence: kept.get(dot.actor), ..dot });
                let lowered = Vec::from_iter(lowered.filter(|dot| dot.sequence < known.get(dot.actor)));
                if !lowered.is_empty() {
                    knowledge.set(piece, known.changed(lowered));
                    has_any = true;
                }
            }
        }
        has_any
    }
}

/// One peer's reports, on all its links.
#[derive(Debug, Default)]
pub(super) struct Reports {
    /// Oldest first.
    recent: VecDeque<(Stamp, Report)>,
    /// The join of the others.
    older: Tally,
}

impl Reports {
    pub fn push(&mut self, stamp: Stamp, report: Report) {
        self.recent.push_back((stamp, report));
        if self.recent.len() > REPORTS_MAX
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            self.older.add(&oldest);
        }
    }

    /// Forgets what is lost, and returns the stamp from which on answers may have shown it.
    pub fn cut(&mut self, loss: &Loss) -> Option<Stamp> {
        let older = loss.cut(self.older.get_mut()).then_some(1);
        let cut = self.recent.iter_mut().filter_map(|(stamp, report)| {
            let mut known = report.to_knowledge();
            loss.cut(&mut known).then(|| *report = Report::Pieces(known)).map(|()| *stamp)
        });
        cut.chain(older).min()
    }
}

/// The writes that other cells have run for this one's clients.
#[derive(Debug, Default)]
pub(super) struct Writes {
    recent: VecDeque<(Stretch, Dot)>,
    /// For each actor, the last write whose place is not known.
    unplaced: BTreeMap<Actor, u64>,
}

impl Writes {
    #[inline]
    pub fn push(&mut self, stretch: Stretch, dot: Dot) {
        if self.recent.len() >= WRITES_MAX
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            self.push_unplaced(oldest);
        }
        self.recent.push_back((stretch, dot));
    }

    pub fn push_unplaced(&mut self, dot: Dot) {
        let sequence = self.unplaced.entry(dot.actor).or_default();
        *sequence = dot.sequence.max(*sequence);
    }

    /// Of these writes, the last of each actor that may have been to a position, and those that may have been anywhere.
    pub fn at(&self, position: Position, writes: &Vector) -> [Vector; 2] {
        let placed = self.recent.iter().filter(|(stretch, _)| stretch.contains(position)).map(|(_, dot)| *dot);
        let unplaced = self.unplaced.iter().map(|(actor, sequence)| Dot { actor: *actor, sequence: *sequence });
        [Vector::from_iter(placed).meet(writes), Vector::from_iter(unplaced).meet(writes)]
    }

    /// The writes of this cell's clients among what is lost.
    pub fn among(&self, loss: &Loss, cell: &CellId) -> Knowledge {
        let last = |actor: Actor| if actor.is_of(cell) { u64::MAX } else { *self.unplaced.get(&actor).unwrap_or(&0) };
        let unplaced = |dot: Dot| Dot { sequence: dot.sequence.min(last(dot.actor)), ..dot };
        let pieces = loss.lost.iter().map(|(span, lost)| (span.clone(), lost.dots().map(unplaced).collect()));
        let mut writes = Knowledge::from(Vec::from_iter(pieces));
        for (stretch, dot) in &self.recent {
            let span = stretch.span();
            if loss.lost.stretches_over(span.clone()).next().is_some() {
                let lost = loss.lost.pieces(&span).into_iter().filter(|(_, lost)| lost.has(*dot));
                lost.for_each(|(piece, _)| writes.raise(&piece, &Vector::from_iter([*dot])));
            }
        }
        writes.beyond(&loss.kept)
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Border, RING};

    use super::*;

    fn up_to(sequence: u64) -> Knowledge {
        vec![(RING.clone(), Vector::from_iter([Dot { actor: Actor(1), sequence }]))].into()
    }

    #[test]
    fn a_loss_is_dated_by_its_first_report_and_counts_only_once() {
        let last = REPORTS_MAX as u64 * 4;
        for (kept, first) in [(last - 10, last - 9), (10, 1)] {
            let (mut reports, loss) = (Reports::default(), Loss { lost: up_to(last), kept: up_to(kept) });
            (1..=last).for_each(|stamp| reports.push(stamp, Report::Pieces(up_to(stamp))));
            assert_eq!([reports.cut(&loss), reports.cut(&loss)], [Some(first), None]);
        }
    }

    #[test]
    fn a_lost_write_concerns_only_its_own_key_until_its_place_is_forgotten() {
        let (mut writes, last) = (Writes::default(), WRITES_MAX as u64 + 10);
        (1..=last)
            .for_each(|sequence| writes.push(Place::at(Position(sequence)).stretch, Dot { actor: Actor(1), sequence }));
        let among = |kept| writes.among(&Loss { lost: up_to(last), kept: up_to(kept) }, &"here".into());
        assert_eq!(among(last - 1), up_to(last).within(&Border::around(Position(last)..=Position(last))));
        assert!(among(9).covers_all(&up_to(10)));
    }
}
