//! Keeps the window of a small, busy range open while its last is long under way to another home.
//!
//! A home that merges windows more slowly than they close would otherwise work through tens of seconds of them, each of which the
//! next few overwrite. One long window holds no more than the range does. See `journal/limping-hubs.md`.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Frame, Knowledge, Span, Spans, Vector, overlap, probe};
use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Config;
use crate::spans::is_inside_key;

/// A range's units are looked at once a window has been under way for this long.
const WATCHED_AFTER: Duration = Duration::from_millis(125);
/// A window is late if it is confirmed no sooner than this after a round trip.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// No window stays open for longer, since the peer may have staged a part of the last until the next comes.
const REST_MAX: Duration = Duration::from_secs(15);
const _: () =
    assert!(WATCHED_AFTER.as_millis() < LATE_AFTER.as_millis() && LATE_AFTER.as_millis() < REST_MAX.as_millis());

/// A window costs too little to be worth a wait if more than so many would fit in a batch.
const WINDOWS_PER_BATCH_MAX: usize = 256;
/// A small range has writes in no more units.
const UNITS_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct BusyRanges(Vec<Range>);

struct Range {
    span: Span,
    unconfirmed: VecDeque<Closed>,
    /// Whether the last window that was confirmed was late.
    was_late: bool,
    /// The hashes of the units in its recent windows, and whether most of the last one's were among them already.
    units: HashSet<u64>,
    repeats: bool,
}

/// A window, by its last frame that has keys.
struct Closed {
    at: Duration,
    span: Span,
    upto: Vector,
}

impl BusyRanges {
    /// The spans whose windows stay open now.
    pub fn resting(&mut self, confirmed: &Knowledge, round_trip: Duration, now: Duration) -> Spans {
        let patience = round_trip + LATE_AFTER;
        for range in &mut self.0 {
            while let Some(window) = range.unconfirmed.pop_front_if(|it| confirmed.covers(&it.span, &it.upto)) {
                range.was_late = now > window.at + patience;
            }
        }
        self.0.retain(|range| range.was_late || !range.unconfirmed.is_empty());
        let may_rest =
            |range: &Range| range.repeats && range.unconfirmed.back().is_some_and(|it| now < it.at + REST_MAX);
        let resting = self.0.iter().filter(|range| may_rest(range) && range.lags(patience, now));
        resting.inspect(|_| probe!("sync: a busy range waited for its last window")).map(|it| it.span.clone()).collect()
    }

    /// Takes the frames of a window that has closed over all of a followed span, each with its weight.
    pub fn note_window(&mut self, span: &Span, frames: &[(&Frame, usize)], config: &Config, now: Duration) {
        let weight: usize = frames.iter().map(|(_, weight)| weight).sum();
        // The peer confirms no part of a key without the others.
        let counts = weight >= config.batch_bytes_max / WINDOWS_PER_BATCH_MAX
            && !is_inside_key(&span.start)
            && !is_inside_key(&span.end);
        let Some((last, _)) = frames.iter().rfind(|(frame, _)| counts && !frame.keys.is_empty()) else { return };
        let earlier = self.0.iter().position(|range| range.span == *span).map(|index| self.0.swap_remove(index));
        self.forget(span);
        let mut range = earlier.unwrap_or_else(|| Range::new(span.clone()));
        range.unconfirmed.push_back(Closed { at: now, span: last.span.clone(), upto: last.upto.clone() });
        if range.lags(WATCHED_AFTER, now) {
            range.note_units(frames);
        }
        self.0.push(range);
    }

    /// What was queued of the span may never be sent.
    pub fn forget(&mut self, span: &Span) {
        self.0.retain(|range| overlap(&range.span, span).is_none());
    }
}

impl Range {
    fn new(span: Span) -> Self {
        Self { span, unconfirmed: VecDeque::new(), was_late: false, units: HashSet::default(), repeats: false }
    }

    fn lags(&self, patience: Duration, now: Duration) -> bool {
        self.was_late || self.unconfirmed.front().is_some_and(|oldest| now > oldest.at + patience)
    }

    fn note_units(&mut self, frames: &[(&Frame, usize)]) {
        let (before, mut count) = (self.units.len(), 0);
        for delta in frames.iter().flat_map(|(frame, _)| &frame.keys) {
            let key = xxh3_64_with_seed(&delta.key, 0);
            for unit in &delta.units {
                self.units.insert(xxh3_64_with_seed(&unit.name, key));
                count += 1;
                if self.units.len() > UNITS_MAX {
                    self.repeats = false;
                    return self.units.clear();
                }
            }
        }
        self.repeats = 2 * (self.units.len() - before) < count;
    }
}
