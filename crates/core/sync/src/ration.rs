//! Keeps a busy range's new writes to a small share of a field cell's line, while backlogs fill that.
//!
//! A tag that hundreds of cells write changes the same items in every window, and so can take a quarter of a thin line for as long as
//! a backlog lasts. Its home mostly has no backlog itself. So the field cell tells all its homes their *ration*, and a span whose
//! windows would exceed that *rests* between them. See `journal/a-full-line.md`.

use std::time::Duration;

use cellmesh_crdt::{Border, Span, Spans};
use rangemap::RangeMap;

use crate::Backlog;
use crate::send::next_tick;
use crate::spans::Priorities;

/// A span with this priority or more never rests.
pub const UNRATIONED_PRIORITY: i64 = 32;

/// When a line is rationed, and how.
#[derive(Clone, Copy, Debug)]
pub struct Rationing {
    /// It begins once a download is expected to take this long.
    pub backlog_min: Duration,
    /// Each span then gets one part in so many.
    pub parts: u64,
    /// The times between a resting span's windows, shortest first. A read begins to fetch what has waited for 44 s.
    pub gaps: [Duration; 3],
}

impl Default for Rationing {
    fn default() -> Self {
        Self { backlog_min: Duration::from_secs(10), parts: 32, gaps: [3, 6, 15].map(Duration::from_secs) }
    }
}

impl Rationing {
    /// The bytes a second that a field cell with these downloads grants, or 0 for no limit. `told` is what it last did.
    pub(crate) fn grant(&self, downloads: &[Backlog], told: u64) -> u64 {
        let Some(longest) = downloads.iter().max_by_key(|backlog| backlog.milliseconds) else { return 0 };
        // A backlog comes in waves, and estimates sway.
        let time_min = if told == 0 { self.backlog_min } else { self.gaps[0] };
        if Duration::from_millis(longest.milliseconds) <= time_min {
            return 0;
        }
        let rate = |backlog: &Backlog| backlog.bytes.saturating_mul(1000) / backlog.milliseconds.max(1);
        let long = downloads.iter().filter(|backlog| Duration::from_millis(backlog.milliseconds) > self.gaps[0]);
        let ration = (long.map(rate).fold(0, u64::saturating_add) / self.parts).max(1);
        if (told / 2..=told.saturating_mul(2)).contains(&ration) { told } else { ration }
    }
}

/// A sending half's resting spans.
#[derive(Default)]
pub(crate) struct Rests {
    bytes_per_second: u64,
    /// When each span's next window closes, and the time since its last.
    spans: RangeMap<Border, (Duration, Duration)>,
}

impl Rests {
    pub fn set_ration(&mut self, bytes_per_second: u64) {
        self.bytes_per_second = bytes_per_second;
        (bytes_per_second == 0).then(|| self.spans.clear());
    }

    pub fn is_rationed(&self) -> bool {
        self.bytes_per_second > 0
    }

    /// The spans whose windows stay open now.
    pub fn resting(&self, priorities: &Priorities, now: Duration) -> Spans {
        let resting = self.spans.iter().filter(|(_, (until, _))| now < *until).map(|(span, _)| span);
        let may_rest = |span: &&Span| priorities.pieces(span).iter().all(|(_, it)| *it < UNRATIONED_PRIORITY);
        resting.filter(may_rest).cloned().collect()
    }

    /// The time between the span's windows, if it rests between them.
    pub fn gap(&self, span: &Span) -> Option<Duration> {
        self.spans.overlapping(span).map(|(_, (_, gap))| *gap).max()
    }

    /// Takes the bytes of a window that has closed over the span. The link's other windows come every `tick`.
    pub fn note_window(&mut self, span: Span, bytes: usize, tick: Duration, rationing: &Rationing, now: Duration) {
        let fits = |gap: &Duration| bytes as f64 <= self.bytes_per_second as f64 * gap.as_secs_f64();
        let [.., longest] = rationing.gaps;
        match [tick].into_iter().chain(rationing.gaps).find(fits).unwrap_or(longest) {
            gap if gap <= tick => self.spans.remove(span),
            gap => self.spans.insert(span, (next_tick(now, gap), gap)),
        }
    }
}
