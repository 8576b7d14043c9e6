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
    /// It begins once a download is expected to take this long, or has taken half of that.
    pub backlog_min: Duration,
    /// Each span then gets one part in so many.
    pub parts: u64,
    /// A span that takes less never rests.
    pub bytes_per_second_min: u64,
    /// The times between a resting span's windows, shortest first. A read begins to fetch what has waited for 44 s.
    pub gaps: [Duration; 3],
}

impl Default for Rationing {
    fn default() -> Self {
        Self {
            backlog_min: Duration::from_secs(10),
            parts: 32,
            bytes_per_second_min: 1000,
            gaps: [3, 6, 15].map(Duration::from_secs),
        }
    }
}

/// A backlog that one of a field cell's links brings.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Download {
    began_at: Duration,
    /// It stays so, since a busy home's estimate can miss a new sweep for minutes.
    is_long: bool,
    bytes_per_second: u64,
}

impl Rationing {
    /// A link's download after its peer's next report.
    pub(crate) fn follow(&self, last: Option<Download>, backlog: Backlog, now: Duration) -> Option<Download> {
        let last = last.unwrap_or(Download { began_at: now, is_long: false, bytes_per_second: 0 });
        let time = Duration::from_millis(backlog.milliseconds).max(2 * (now - last.began_at));
        let rate = backlog.bytes.saturating_mul(1000).checked_div(backlog.milliseconds);
        let (is_long, bytes_per_second) =
            (last.is_long || time >= self.backlog_min, rate.unwrap_or(last.bytes_per_second));
        (backlog.bytes > 0).then_some(Download { is_long, bytes_per_second, ..last })
    }

    /// The bytes a second that a field cell with these downloads grants, or 0 for no limit. `told` is what it last did.
    pub(crate) fn grant(&self, downloads: &[Download], told: u64) -> u64 {
        let rates = downloads.iter().filter(|it| it.is_long).map(|it| it.bytes_per_second);
        let ration =
            rates.reduce(u64::saturating_add).map_or(0, |line| (line / self.parts).max(self.bytes_per_second_min));
        if (told.div_ceil(2)..=told.saturating_mul(2)).contains(&ration) { told } else { ration }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ration_lasts_as_long_as_its_backlog_whatever_the_estimates() {
        let grants = |reports: [(u64, u64); 4]| {
            let (rationing, mut download, mut told) = (Rationing::default(), None, 0);
            reports.map(|(seconds, bytes)| {
                let backlog = Backlog { bytes, milliseconds: bytes / 320 };
                download = rationing.follow(download, backlog, Duration::from_secs(seconds));
                told = rationing.grant(download.as_slice(), told);
                told
            })
        };
        assert_eq!(grants([(0, 32_000_000), (1, 1), (2, 64_000), (3, 0)]), [10_000, 10_000, 10_000, 0]);
        assert_eq!(grants([(0, 64_000), (4, 64_000), (5, 1), (6, 0)]), [0, 0, 10_000, 0]);
    }
}
