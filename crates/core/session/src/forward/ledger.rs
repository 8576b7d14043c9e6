//! What another cell knew when it answered this one, and which of those answers each session got.
//!
//! A vector per reply would cost more than the reply. So a cell keeps one ledger per peer for all its connections,
//! and a session keeps only stamps that point into it. Both forget by rounding up: a session may then wait for more
//! than it saw, never for less.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Position, Span};

/// Counts the reports of one peer.
pub(super) type Stamp = u64;

/// Counts the links on which one peer has reported.
pub(super) type Generation = u64;

/// Each key that was read ahead has a stretch of its own. Checkpoints are copies, so they get rarer as those grow.
const STRETCHES_PER_INTERVAL: usize = 512;

/// Links that are told apart. Older ones count as one.
const FORMER_LEDGERS_MAX: usize = 8;

/// One peer's ledgers, one for each link.
///
/// A peer may come back with an older disk. What it has lost must not count against sessions that it answers later.
#[derive(Debug, Default)]
pub(super) struct Ledgers {
    pub current: Ledger,
    generation: Generation,
    /// Newest first.
    former: VecDeque<Ledger>,
}

impl Ledgers {
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// The generation whose ledger stands for all before it too.
    pub fn oldest_generation(&self) -> Generation {
        self.generation - self.former.len() as Generation
    }

    pub fn start_link(&mut self) {
        if self.current.stamp == 0 {
            return;
        }
        self.generation += 1;
        // Replicas have long caught up with all but the end of a link before the last.
        self.former.iter_mut().for_each(|ledger| ledger.checkpoints.clear());
        self.former.push_front(std::mem::take(&mut self.current));
        if self.former.len() > FORMER_LEDGERS_MAX
            && let Some(oldest) = self.former.pop_back()
        {
            self.former[FORMER_LEDGERS_MAX - 1].latest.join(&oldest.latest);
        }
    }

    /// At least what the peer had reported by then, on that link.
    pub fn as_of(&self, generation: Generation, stamp: Stamp) -> &Knowledge {
        match (self.generation - generation.max(self.oldest_generation())).checked_sub(1) {
            None => self.current.as_of(stamp),
            Some(age) => self.former[age as usize].as_of(stamp),
        }
    }

    /// Adds all that the peer ever reported over the span.
    pub fn add_to(&self, knowledge: &mut Knowledge, span: &Span) {
        // Every cell of the map is a peer, and most have never answered.
        for ledger in self.former.iter().chain([&self.current]).filter(|ledger| ledger.stamp > 0) {
            ledger.latest.pieces(span).iter().for_each(|(piece, vector)| knowledge.raise(piece, vector));
        }
    }
}

/// The join of the reports on one link, with some of its earlier states.
#[derive(Debug, Default)]
pub(super) struct Ledger {
    latest: Knowledge,
    stamp: Stamp,
    /// Oldest first, with gaps that grow with their age.
    checkpoints: Vec<Checkpoint>,
}

#[derive(Debug)]
struct Checkpoint {
    taken: Duration,
    stamp: Stamp,
    known: Knowledge,
}

impl Ledger {
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    pub fn record(&mut self, report: &Knowledge, now: Duration, checkpoint_interval: Duration) {
        let checkpoint_interval =
            checkpoint_interval * (1 + self.latest.stretch_count() / STRETCHES_PER_INTERVAL) as u32;
        if self.checkpoints.last().is_none_or(|last| now >= last.taken + checkpoint_interval) {
            self.checkpoints.push(Checkpoint { taken: now, stamp: self.stamp, known: self.latest.clone() });
            self.thin(now);
        }
        self.latest.join(report);
        self.stamp += 1;
    }

    /// At least what had been reported by then.
    fn as_of(&self, stamp: Stamp) -> &Knowledge {
        let checkpoint = self.checkpoints.iter().find(|checkpoint| checkpoint.stamp >= stamp);
        checkpoint.map_or(&self.latest, |checkpoint| &checkpoint.known)
    }

    /// Drops a checkpoint whose neighbours are closer to each other than to the present. A stamp then rounds up to
    /// one at least half as old, and a year needs about 60 checkpoints.
    fn thin(&mut self, now: Duration) {
        let is_dense = |three: &[Checkpoint]| three[2].taken - three[0].taken <= now.saturating_sub(three[2].taken);
        while let Some(before) = self.checkpoints.windows(3).position(is_dense) {
            self.checkpoints.remove(before + 1);
        }
    }
}

/// The answers that one session got over one link.
#[derive(Debug, Default)]
pub(super) struct Trail {
    /// The latest keys, oldest first. Only these can be so new that no other replica has them.
    recent: VecDeque<(Position, Stamp)>,
    /// Stands for every other key.
    floor: Option<Stamp>,
}

impl Trail {
    /// Notes an answer about one key, or about any keys.
    pub fn note(&mut self, position: Option<Position>, stamp: Stamp, keys_max: usize) {
        let Some(position) = position else {
            self.recent.clear();
            self.floor = Some(stamp);
            return;
        };
        if self.recent.back().is_some_and(|(last, _)| *last == position) {
            self.recent.pop_back();
        }
        self.recent.push_back((position, stamp));
        if self.recent.len() > keys_max
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            self.floor = Some(oldest);
        }
    }

    /// The stamp of the last answer that may have shown this key, or any key.
    pub fn stamp(&self, position: Option<Position>) -> Option<Stamp> {
        let last = self.recent.iter().rev().find(|(noted, _)| position.is_none_or(|position| position == *noted));
        last.map(|(_, stamp)| *stamp).or(self.floor)
    }
}

/// What both know.
pub(super) fn meet(left: &Knowledge, right: &Knowledge) -> Knowledge {
    let pieces = left
        .iter()
        .flat_map(|(span, mine)| right.pieces(span).into_iter().map(|(piece, theirs)| (piece, mine.meet(&theirs))));
    pieces.collect::<Vec<_>>().into()
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Dot, RING, Vector};

    use super::*;

    #[test]
    fn a_stamp_rounds_up_by_at_most_half_its_age() {
        let (actor, tick, reports) = (Actor(1), Duration::from_millis(10), 20_000);
        let mut ledger = Ledger::default();
        for sequence in 1..=reports {
            let report = vec![(RING.clone(), Vector::from_iter([Dot { actor, sequence }]))].into();
            ledger.record(&report, tick * sequence as u32, tick);
        }
        assert!(ledger.checkpoints.len() <= 30, "{} checkpoints", ledger.checkpoints.len());
        for stamp in 1..=reports {
            let rounded = ledger.as_of(stamp).least(&RING).get(actor);
            assert!((stamp..=(stamp + reports).div_ceil(2)).contains(&rounded), "{stamp} became {rounded}");
        }
    }

    #[test]
    fn a_forgotten_key_counts_as_seen_when_the_last_forgotten_one_was() {
        let mut trail = Trail::default();
        for stamp in 1..=5 {
            trail.note(Some(Position(stamp)), stamp, 2);
        }
        assert_eq!([1, 3, 4, 5, 9].map(|position| trail.stamp(Some(Position(position)))), [3, 3, 4, 5, 3].map(Some));
        assert_eq!(trail.stamp(None), Some(5));
    }
}
