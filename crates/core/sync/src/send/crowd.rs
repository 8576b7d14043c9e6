//! Windows that a home coalesces, encodes and packs once for all the field cells that follow one span.
//!
//! The links that have lately had a heavy window over a span, at the same pace, are its *crowd*. The first of them to close
//! its window in each tick says where in history that ends for all. A shared window leaves out no echo, so it suits any
//! peer that has all that came before it. No link waits for another, and one that is out of step makes its own up to there.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cellmesh_crdt::{Border, Frame, Span, overlap, probe};
use cellmesh_replica::{Record, Source};

use super::outlet::Load;
use super::oversize::has_oversize;
use super::queue::{Cutting, Queue};
use super::swept::Forgotten;
use super::timer::next_tick;
use super::unpacked::is_rich_in_values;
use super::window::Window;
use crate::Config;
use crate::spans::Priorities;
use crate::wire::{Listing, Parcel};

/// A link stays in a crowd, and a window is kept, for so many ticks.
const KEPT_TICKS: u32 = 3;
/// So many more windows may end in a tick, for links that cannot wait. Each costs all the others some bytes.
const EARLY_WINDOWS_MAX: u32 = 2;
/// A shared batch is filled to so many of a link's own. A calm link then sends a window in one go, and has no backlog.
pub(super) const BATCHES_PER_SHARED_BATCH: usize = 2;

/// By the span and the time between windows.
#[derive(Default)]
pub(crate) struct Crowds {
    crowds: BTreeMap<(Border, Border, Duration), Crowd>,
    tidy_at: Duration,
}

#[derive(Default)]
struct Crowd {
    /// Until when each peer counts.
    peers: BTreeMap<Source, Duration>,
    /// Each begins where the last ended, and is kept until the time beside it.
    windows: VecDeque<(Arc<SharedWindow>, Duration)>,
    tick_ends_at: Duration,
    early_windows_left: u32,
}

/// A link's window is about to close.
#[derive(Clone, Copy)]
pub(super) struct Closing {
    pub peer: Source,
    pub gap: Duration,
    /// Whether all must leave now, since somebody waits or the window is full.
    pub is_urgent: bool,
    pub now: Duration,
}

impl Crowds {
    /// Counts a link that has these records of the span to send. Returns the latest windows, if there is a crowd.
    pub(super) fn attend(
        &mut self,
        span: &Span,
        positions: Range<u64>,
        Closing { peer, gap, is_urgent, now }: Closing,
        links_min: usize,
    ) -> Option<Vec<Arc<SharedWindow>>> {
        let crowd = self.crowds.entry((span.start.clone(), span.end.clone(), gap)).or_default();
        let kept_until = now + KEPT_TICKS * gap;
        crowd.peers.insert(peer, kept_until);
        crowd.tidy(now);
        if crowd.peers.len() < links_min {
            return None;
        }
        let start = crowd.windows.back().map_or(positions.start, |(last, _)| last.positions.end);
        let is_due = now >= crowd.tick_ends_at;
        if start < positions.end && (is_due || (is_urgent && crowd.early_windows_left > 0)) {
            crowd.early_windows_left = if is_due { EARLY_WINDOWS_MAX } else { crowd.early_windows_left - 1 };
            crowd.tick_ends_at = crowd.tick_ends_at.max(next_tick(now, gap));
            let window = SharedWindow { positions: start..positions.end, batches: OnceLock::new() };
            crowd.windows.push_back((Arc::new(window), kept_until));
        }
        Some(crowd.windows.iter().map(|(window, _)| window.clone()).collect())
    }

    /// Whether links share windows over just this span, at any pace.
    pub(super) fn has(&self, span: &Span) -> bool {
        let at = |gap| (span.start.clone(), span.end.clone(), gap);
        self.crowds.range(at(Duration::ZERO)..=at(Duration::MAX)).any(|(_, crowd)| !crowd.windows.is_empty())
    }

    /// Frees what no link has come for. Each link is polled again some seconds after its last window.
    pub(super) fn tidy(&mut self, now: Duration, config: &Config) {
        if now >= self.tidy_at {
            self.tidy_at = now + config.pace.sustained;
            self.crowds.values_mut().for_each(|crowd| crowd.tidy(now));
            self.crowds.retain(|_, crowd| !crowd.peers.is_empty());
        }
    }
}

impl Crowd {
    fn tidy(&mut self, now: Duration) {
        self.peers.retain(|_, until| now < *until);
        while self.windows.pop_front_if(|(_, until)| now >= *until).is_some() {}
    }
}

/// All the records at some positions of history that touch a crowd's span.
pub(super) struct SharedWindow {
    pub positions: Range<u64>,
    batches: OnceLock<Option<Vec<Arc<SharedBatch>>>>,
}

/// Frames, and what they list as it goes on every link.
pub(super) struct SharedBatch {
    /// From the start of the first frame to the end of the last.
    pub span: Span,
    pub frames: Vec<Frame>,
    pub weight: usize,
    pub listing: Listing,
}

impl SharedWindow {
    /// The first link to ask makes them from its records. There are none if large values need a way that suits each peer.
    pub fn batches<'a>(
        &self,
        span: &Span,
        records: impl Iterator<Item = &'a Arc<Record>>,
        config: &Config,
    ) -> Option<&[Arc<SharedBatch>]> {
        self.batches.get_or_init(|| pack(coalesce(span, records), config)).as_deref()
    }
}

fn coalesce<'a>(span: &Span, records: impl Iterator<Item = &'a Arc<Record>>) -> Vec<Frame> {
    let (mut window, mut forgotten) = (Window::default(), Forgotten::default());
    for record in records {
        let piece = overlap(span, &record.span).expect("it was deferred for touching the span");
        forgotten.add(record, &piece);
        window.add(record, &piece, None, usize::MAX / 2);
    }
    forgotten.mark(span, window.take(span))
}

fn pack(frames: Vec<Frame>, config: &Config) -> Option<Vec<Arc<SharedBatch>>> {
    if frames.iter().any(|frame| has_oversize(frame, config.oversize_bytes)) {
        probe!("sync: a window was not shared for its oversize value");
        return None;
    }
    let (mut queue, weight_max) = (Queue::default(), BATCHES_PER_SHARED_BATCH * config.batch_bytes_max);
    queue.push_window(frames, Cutting::Allowed, &Priorities::default());
    let mut batches = Vec::new();
    while queue.weight() > 0 {
        let mut load = Load::default();
        while load.weight() < weight_max
            && let Some((frame, weight, _)) = queue.pop(0, weight_max)
        {
            load.add(frame, weight);
        }
        let (weight, parcels): (_, Vec<Parcel>) =
            (load.weight(), load.into_parts().map(|(parcel, _)| parcel).collect());
        if is_rich_in_values(&parcels, weight, config) {
            return None;
        }
        let frames = Vec::from_iter(parcels.into_iter().map(|parcel| parcel.frame));
        let span = frames[0].span.start.clone()..frames[frames.len() - 1].span.end.clone();
        batches.push(Arc::new(SharedBatch { span, weight, listing: Listing::of(&frames), frames }));
    }
    Some(batches)
}
