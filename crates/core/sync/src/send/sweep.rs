//! The spans that history cannot serve, and the order in which they are walked.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Border, Frame, Knowledge, Removals, Span, Spans, Vector, overlap};
use cellmesh_replica::{Refusal, Replica};

use super::chunk;
use super::turns::BATCHES_PER_RELIEF;
use crate::spans::{Priorities, overlay, without};
use crate::wire::Effort;
use crate::{Config, estimate};

/// A peer that has nothing is told of this many removals, and of one more for each so many units that it is sent.
const FILLING_REMOVALS_FREE: usize = 16;
const FILLING_UNITS_PER_REMOVAL: usize = 16;

/// A sample costs as much as several batches. A home that passes on what it is still receiving begins sweeps all the time,
/// so one that is short of processors leaves this long between the samples of a link, and longer the shorter it is.
const SAMPLE_GAP: Duration = Duration::from_secs(5);
/// Keys that hundreds of cells write cost far more, so any link also rests this many times as long as its sample took.
const REST_PER_SAMPLE: u32 = 1000;
const SAMPLE_GAP_MAX: Duration = Duration::from_secs(120);
/// Up to this slowdown the cell has time to spare.
const SLOWDOWN_SPARE: f32 = 1.5;

#[derive(Default)]
pub(super) struct Sweep {
    unswept: Spans,
    /// What is unswept, in the order to walk it. Empty when it must be made again.
    plan: VecDeque<Leg>,
    /// The spans that `sizes` speaks for.
    sampled: Spans,
    /// About the bytes on the wire that belong to places here and there.
    sizes: Vec<(Border, u64)>,
    /// When the last sample was taken and what it cost, the present time, and how short of processors the cell is.
    last_sample: Option<(Duration, Duration)>,
    now: Duration,
    slowdown: f32,
    /// The units and the removals that were sent where the peer had nothing.
    filled: (usize, usize),
    batches_this_turn: u32,
    /// The batches since one was for a move.
    batches_since_relief: u32,
    /// The symbols that the peer lately needed for each fingerprint.
    symbols_per_fingerprint: f64,
    /// Whether the last chunk filled its batch, so that the next is likely heavy too.
    pub is_dense: bool,
}

/// A stretch with one priority.
struct Leg {
    span: Span,
    priority: i64,
    /// Whether the peer is a home that has nothing of it yet.
    is_move: bool,
}

impl Leg {
    /// The highest goes first.
    fn rank(&self) -> (i64, bool) {
        (self.priority, !self.is_move)
    }
}

impl Sweep {
    pub fn is_done(&self) -> bool {
        self.unswept.is_empty()
    }

    pub fn is_unswept(&self, span: &Span) -> bool {
        self.unswept.overlaps(span)
    }

    pub fn add(&mut self, span: Span) {
        self.sampled.remove(span.clone());
        self.unswept.insert(span);
        self.replan();
    }

    pub fn remove(&mut self, span: Span) {
        self.unswept.remove(span);
    }

    pub fn replan(&mut self) {
        self.plan.clear();
    }

    /// Makes a plan if there is none: by priority, and then the furthest behind first. So on a link that is cut
    /// again and again, what was never reached comes before what has merely changed since.
    ///
    /// Between homes, moves come last. Nobody reads those at the peer yet, and a range that has fallen behind stands still until its turn.
    pub fn plan(
        &mut self,
        mine: &Knowledge,
        theirs: impl Fn(&Span) -> Knowledge,
        priorities: &Priorities,
        config: &Config,
    ) {
        self.tidy();
        if !self.plan.is_empty() {
            return;
        }
        let mut legs = Vec::new();
        for (span, priority) in self.unswept.iter().flat_map(|span| priorities.pieces(span)) {
            for (span, mine, theirs) in overlay(mine, &theirs(&span), &span) {
                let is_move = config.is_in_core && theirs.is_empty();
                legs.push((writes_beyond(&mine, &theirs), Leg { span, priority, is_move }));
            }
        }
        legs.sort_by_key(|(lacked, leg)| Reverse((leg.rank(), *lacked)));
        self.plan = legs.into_iter().map(|(_, leg)| leg).collect();
    }

    /// The span to walk next of those with a priority up to a ceiling, and that priority.
    pub fn next(&self, ceiling: i64) -> Option<(Span, i64)> {
        let first_from = |index: usize| {
            let mut legs = self.plan.range(index..);
            legs.find_map(|leg| Some((overlap(self.unswept.overlapping(&leg.span).next()?, &leg.span)?, leg.priority)))
        };
        let (span, priority) = first_from(self.plan.partition_point(|leg| leg.priority > ceiling))?;
        // Other ranges may fall behind again and again.
        let is_relief = self.batches_since_relief + 1 == BATCHES_PER_RELIEF;
        let moving = is_relief.then(|| first_from(self.plan.partition_point(|leg| leg.rank() > (priority, false))));
        moving.flatten().filter(|(_, of_move)| *of_move == priority).or(Some((span, priority)))
    }

    /// Forgets the first legs, as far as they are walked.
    pub fn tidy(&mut self) {
        while self.plan.pop_front_if(|leg| !self.unswept.overlaps(&leg.span)).is_some() {}
    }

    /// A new replica needs past removals only to serve others. So it gets them while they are a small part of the data,
    /// which is also while a comparison would cost those others much more.
    pub fn ration_removals(&mut self, frame: &mut Frame) {
        if frame.base.is_empty() {
            let (units, removals) = &mut self.filled;
            *units += frame.keys.iter().map(|delta| delta.units.len()).sum::<usize>();
            if *removals + frame.removals.named.len() <= FILLING_REMOVALS_FREE + *units / FILLING_UNITS_PER_REMOVAL {
                *removals += frame.removals.named.len();
            } else {
                frame.removals = Removals::unknown(&frame.upto);
            }
        }
    }

    /// Legs of one rank take turns, so that a short one never waits hours for a long one.
    pub fn note_batch(&mut self, config: &Config) {
        self.batches_since_relief = (self.batches_since_relief + 1) % BATCHES_PER_RELIEF;
        self.batches_this_turn += 1;
        if self.batches_this_turn >= config.batches_per_turn
            && let Some(leg) = self.plan.pop_front()
        {
            self.batches_this_turn = 0;
            self.plan.insert(self.plan.partition_point(|other| other.rank() >= leg.rank()), leg);
        }
    }

    /// The symbols to send with a chunk. Enough of them save a round trip, but they must stay a small part of it.
    pub fn symbols_for(&mut self, frame: &Frame, fingerprints: usize) -> usize {
        const CONTENT_BYTES_PER_SYMBOL: usize = 256;
        const DECAY: f64 = 0.95;
        self.symbols_per_fingerprint *= DECAY;
        let expected = (self.symbols_per_fingerprint * fingerprints as f64) as usize;
        let content_bytes: usize = frame.keys.iter().map(|delta| delta.content_bytes()).sum();
        expected.min(content_bytes / CONTENT_BYTES_PER_SYMBOL)
    }

    pub fn note_need(&mut self, symbols: usize, fingerprints: usize) {
        self.symbols_per_fingerprint = (symbols as f64 / fingerprints.max(1) as f64).min(1.0);
    }

    /// Has what is unswept sampled again, since either end may have gained more of it.
    pub fn forget_sizes(&mut self) {
        self.sampled.clear();
    }

    pub fn note_means(&mut self, slowdown: f32, now: Duration) {
        (self.slowdown, self.now) = (slowdown, now);
    }

    fn is_frugal(&self) -> bool {
        self.slowdown > SLOWDOWN_SPARE
    }

    /// How long a link rests after a sample of this cost. A cheap one needs no rest where there is time to spare.
    fn gap_after(&self, cost: Duration) -> Duration {
        let gap = match cost * REST_PER_SAMPLE {
            gap if self.is_frugal() => gap.max(SAMPLE_GAP).mul_f32(self.slowdown / SLOWDOWN_SPARE),
            gap => gap.saturating_sub(SAMPLE_GAP),
        };
        gap.min(SAMPLE_GAP_MAX)
    }

    /// About what is still to be sent. What has not been sampled since it became unswept is sampled now, if the cell can afford it.
    pub fn size_left(&mut self, replica: &Replica, theirs: impl Fn(&Span) -> Knowledge) -> Result<u64, Refusal> {
        let is_rationed = self.last_sample.is_some_and(|(at, cost)| self.now < at + self.gap_after(cost));
        // A frugal cell's batches are packed lightly too.
        let effort = if self.is_frugal() { Effort::Light } else { Effort::Strong };
        let unsampled = without(&self.unswept, &self.sampled);
        if let Some((first, last)) = unsampled.first().zip(unsampled.last()).filter(|_| !is_rationed) {
            // There may be hundreds of spans, so one sample is taken of all. The peer counts as level between them.
            let around = first.start.clone()..last.end.clone();
            let snapshot = chunk::snapshot(replica, &around, &theirs(&around), u64::MAX)?;
            let mut known = theirs(&around);
            known.join(&snapshot.knowledge().over(&Vec::from_iter(unsampled.gaps(&around))));
            self.sizes.retain(|(border, _)| !unsampled.contains(border));
            let (sizes, cost) = estimate::sizes(replica, &snapshot, &around, &known, effort)?;
            self.sizes.extend(sizes.into_iter().filter(|(border, _)| unsampled.contains(border)));
            self.sampled.extend(unsampled);
            self.last_sample = Some((self.now, cost));
        }
        self.sizes.retain(|(border, _)| self.unswept.contains(border));
        Ok(self.sizes.iter().map(|(_, bytes)| bytes).sum())
    }
}

fn writes_beyond(mine: &Vector, theirs: &Vector) -> u64 {
    mine.differences(theirs).fold(0, |sum, (_, mine, theirs)| sum.saturating_add(mine.saturating_sub(theirs)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costly_samples_are_rare_and_rarer_in_a_busy_cell() {
        let gap =
            |(slowdown, ms)| Sweep { slowdown, ..Sweep::default() }.gap_after(Duration::from_millis(ms)).as_secs();
        assert_eq!([(1.0, 2), (1.0, 50), (3.0, 2), (9.0, 50)].map(gap), [0, 45, 10, 120]);
    }
}
