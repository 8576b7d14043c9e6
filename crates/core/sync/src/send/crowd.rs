//! Windows that a home coalesces, encodes and packs once for all the field cells that follow one span.
//!
//! The links that have lately had a heavy window over a span are its *crowd*. Of those with one pace, the first to close its window
//! in each tick says where in history that ends for all. A shared window leaves out no echo, so it suits any peer that has all
//! that came before it. No link waits for another. One that is late takes the windows that it has missed, and one that is out of
//! step takes all of the window that it is in. See `journal/a-late-crowd.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cellmesh_crdt::{Border, Frame, Span, overlap, probe};
use cellmesh_replica::{Record, Source};
use itertools::Itertools;

use super::deferred::Waiting;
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

/// A link stays in a crowd for so long after its last heavy window, and for two ticks. A late home may poll it no sooner.
const MEMBERSHIP: Duration = Duration::from_secs(30);
/// So many of the last windows are kept though no member needs them, for links that join.
const WINDOWS_MIN: usize = 2;
/// So many more windows may end in a tick, for links that cannot wait. Each costs all the others some bytes.
const EARLY_WINDOWS_MAX: u32 = 2;
/// A shared batch is filled to so many of a link's own. A calm link then sends a window in one go, and has no backlog.
pub(super) const BATCHES_PER_SHARED_BATCH: usize = 2;

/// By the span.
pub(crate) struct Crowds {
    crowds: BTreeMap<(Border, Border), Crowd>,
    /// What each may keep of its windows at one pace, for links that are late.
    kept_weight_max: usize,
    tidy_at: Duration,
}

#[derive(Default)]
struct Crowd {
    members: BTreeMap<Source, Member>,
    /// By the time between windows.
    paces: BTreeMap<Duration, Series>,
}

struct Member {
    gap: Duration,
    until: Duration,
    /// It needs no window that ends here or sooner.
    position: u64,
}

#[derive(Default)]
struct Series {
    /// Each begins where the last ended.
    windows: VecDeque<Arc<SharedWindow>>,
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
    pub fn new(kept_weight_max: usize) -> Self {
        Self { crowds: BTreeMap::new(), kept_weight_max, tidy_at: Duration::ZERO }
    }

    /// Counts a link that has these records of the span to send. Returns the windows that end among them, if enough links
    /// have its pace.
    pub(super) fn attend(
        &mut self,
        span: &Span,
        positions: Range<u64>,
        Closing { peer, gap, is_urgent, now }: Closing,
        links_min: usize,
    ) -> Option<Vec<Arc<SharedWindow>>> {
        let crowd = self.crowds.entry((span.start.clone(), span.end.clone())).or_default();
        crowd.members.insert(peer, Member { gap, until: now + MEMBERSHIP + 2 * gap, position: positions.end });
        let alike_count = crowd.members.values().filter(|member| member.gap == gap).count();
        if crowd.members.len() < links_min || alike_count < links_min / 2 {
            crowd.paces.remove(&gap);
            return None;
        }
        let Series { windows, tick_ends_at, early_windows_left } = crowd.paces.entry(gap).or_default();
        if let Some(first) = windows.front().map(|it| it.positions.start).filter(|first| positions.start < *first) {
            windows.push_front(SharedWindow::new(positions.start..first));
        }
        let (start, is_due) = (windows.back().map_or(positions.start, |last| last.positions.end), now >= *tick_ends_at);
        if start < positions.end && (is_due || (is_urgent && *early_windows_left > 0)) {
            *early_windows_left = if is_due { EARLY_WINDOWS_MAX } else { *early_windows_left - 1 };
            *tick_ends_at = next_tick(now, gap).max(*tick_ends_at);
            // Only a link that has all of a window's records can make it, and the others may lack the same as this one.
            let borders = [start, start.max(positions.start), positions.end].into_iter().dedup();
            windows.extend(borders.tuple_windows().map(|(start, end)| SharedWindow::new(start..end)));
        }
        let ends = positions.start + 1..=positions.end;
        let windows = windows.iter().filter(|window| ends.contains(&window.positions.end)).cloned().collect();
        crowd.tidy(self.kept_weight_max, now);
        Some(windows)
    }

    /// If links share windows over just this span: how many times a window's weight its records had, or how many links there
    /// are if that is less. They all hold the same records, which therefore count so many times less for each.
    pub(super) fn gain(&self, span: &Span) -> Option<usize> {
        let crowd = self.crowds.get(&(span.start.clone(), span.end.clone()))?;
        let gain = |series: &Series| {
            let made = series.windows.iter().rev().find_map(|window| window.made());
            made.map_or(1, |made| (made.record_weight / made.weight.max(1)).min(crowd.members.len()).max(1))
        };
        crowd.paces.values().map(gain).max()
    }

    /// Frees what no link has come for. Returns when to call it again, should no window come.
    pub(super) fn tidy(&mut self, now: Duration, config: &Config) -> Option<Duration> {
        if now >= self.tidy_at {
            self.tidy_at = now + config.pace.sustained;
            self.crowds.values_mut().for_each(|crowd| crowd.tidy(self.kept_weight_max, now));
            self.crowds.retain(|_, crowd| !crowd.members.is_empty());
        }
        (!self.crowds.is_empty()).then_some(now + MEMBERSHIP)
    }
}

impl Crowd {
    /// Any member may change to any pace, and then needs that one's windows from where it is.
    fn tidy(&mut self, kept_weight_max: usize, now: Duration) {
        self.members.retain(|_, member| now < member.until);
        self.paces.retain(|gap, _| self.members.values().any(|member| member.gap == *gap));
        let needed_from = self.members.values().map(|member| member.position).min().unwrap_or(u64::MAX);
        for Series { windows, .. } in self.paces.values_mut() {
            let mut weight: usize = windows.iter().map(|window| window.weight()).sum();
            while windows.len() > WINDOWS_MIN
                && let Some(old) =
                    windows.pop_front_if(|it| it.positions.end <= needed_from || weight > kept_weight_max)
            {
                weight = weight.saturating_sub(old.weight());
            }
        }
    }
}

/// All the records at some positions of history that touch a crowd's span.
pub(super) struct SharedWindow {
    pub positions: Range<u64>,
    /// None if large values need a way that suits each peer.
    made: OnceLock<Option<Made>>,
}

/// What a shared window has been made into.
pub(super) struct Made {
    pub batches: Vec<Arc<SharedBatch>>,
    pub weight: usize,
    record_weight: usize,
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
    fn new(positions: Range<u64>) -> Arc<Self> {
        Arc::new(Self { positions, made: OnceLock::new() })
    }

    /// The first link to ask makes it from its records, which must be all.
    pub fn make(&self, span: &Span, records: &[Waiting], config: &Config) -> Option<&Made> {
        let make = || {
            let batches = pack(coalesce(span, records.iter().map(|waiting| &waiting.record)), config)?;
            let weight = batches.iter().map(|batch| batch.weight).sum();
            Some(Made { batches, weight, record_weight: records.iter().map(|waiting| waiting.weight).sum() })
        };
        self.made.get_or_init(make).as_ref()
    }

    /// What another link has made it into.
    pub fn made(&self) -> Option<&Made> {
        self.made.get()?.as_ref()
    }

    fn weight(&self) -> usize {
        self.made().map_or(0, |made| made.weight)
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
