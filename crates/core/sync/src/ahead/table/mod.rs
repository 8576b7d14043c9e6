//! The keys that were fetched or checked, and the reads that wait for others. Nothing here reads the disk.

mod announcements;
mod changes;
mod tidy;
mod walks;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Position, Span, Vector, overlap, probe};

pub(super) use self::tidy::Chores;
pub(super) use self::walks::Haste;
use super::handover::Handovers;
use super::kept::Kept;
use super::source::{Check, Source};
use super::{AheadConfig, AheadTotals, Lag, Neighbor};

/// What an entry takes besides its key and its state.
const ENTRY_BYTES: usize = 256;

/// Writes count as going on for this long after the last.
const WRITES_PAUSE: Duration = Duration::from_secs(2);

type Name = (Position, Blob);

/// Who needs a key, and how fresh.
pub(super) struct Demand<'a> {
    /// The link that asks, which is not asked back.
    pub from: Option<&'a Neighbor<'a>>,
    pub hops: u8,
    /// When it came. Writes that came later are not waited for, or a hot key on a slow link would be for ever.
    pub since: Duration,
    /// A key that was further behind by then is waited for.
    pub lag_max: Duration,
    /// A key that is further behind is fetched, while it is still used.
    pub renewed_after: Duration,
    pub waker: Option<&'a Waker>,
}

/// A fetch to send.
pub(super) struct Ask {
    pub link: u64,
    pub key: Blob,
    pub hops: u8,
}

#[derive(Default)]
struct Entry {
    /// Only if it differed from the replica's. It stays until the replica covers it, since a session may have read it.
    kept: Option<Kept>,
    /// Whether the disk has a note for it, which may be an older one.
    has_note: bool,
    /// Whether it was needed since it was last tidied.
    was_used: bool,
    /// Since when no linked peer has had the key pending.
    stranded_at: Option<Duration>,
    checks: Vec<Check>,
}

#[derive(Default)]
pub(super) struct Table {
    config: AheadConfig,
    pub sources: BTreeMap<u64, Source>,
    pub handovers: Handovers,
    /// When a backlog may last have changed links. What links said of it counts for reads that came before, too.
    handed_over_at: Duration,
    /// Whether what the sources reach has changed since the last tick.
    pub has_new_reach: bool,
    entries: BTreeMap<Name, Entry>,
    /// The memory of the entries.
    bytes: usize,
    kept_count: usize,
    /// The entry that is tidied next.
    cursor: Name,
    waiting: BTreeMap<Name, Vec<Waker>>,
    asks: Vec<Ask>,
    /// The spans to ask for, each with its link and hops.
    pub span_asks: Vec<(u64, Span, u8)>,
    /// The pending keys that writes have merged by themselves, and which so have knowledge of their own.
    merged: BTreeSet<Position>,
    /// Where in those the next tick looks for keys that the backlog has reached.
    merged_cursor: Position,
    written_at: Duration,
    worker: Option<Waker>,
    pub totals: AheadTotals,
}

/// Pending if any is, and else the worst lag. Every item is taken, so that all fetches start together.
pub(super) fn worst(polls: impl Iterator<Item = Poll<Lag>>) -> Poll<Lag> {
    polls.fold(Poll::Ready(Lag::Level), |worst, poll| match (worst, poll) {
        (Poll::Ready(worst), Poll::Ready(lag)) => Poll::Ready(worst.max(lag)),
        _ => Poll::Pending,
    })
}

fn name(key: &[u8]) -> Name {
    (Position::of(key), key.into())
}

impl Entry {
    fn check(&self, link: u64) -> Option<&Check> {
        self.checks.iter().find(|check| check.link == link)
    }

    fn check_mut(&mut self, link: u64) -> &mut Check {
        if self.check(link).is_none() {
            self.checks.reserve_exact(1);
            self.checks.push(Check { link, ..Check::default() });
        }
        self.checks.iter_mut().find(|check| check.link == link).expect("it was just added")
    }
}

impl Table {
    pub fn new(config: AheadConfig) -> Self {
        Self { config, ..Self::default() }
    }

    pub fn set_worker(&mut self, waker: &Waker) {
        self.worker = Some(waker.clone());
    }

    /// Asks each peer that may have something newer of the key. Ends with [`Lag::Unknown`] if one cannot answer in time.
    pub fn require(&mut self, key: &[u8], demand: &Demand, now: Duration) -> Poll<Lag> {
        let (name, mut poll, mut has_work) = (name(key), Poll::Ready(Lag::Level), false);
        let (border, asked_before) = (Border::before(name.0), self.asks.len());
        let is_heard =
            |link: u64, source: &Source| demand.from.is_none_or(|from| from.hears_of(link, source.is_uplink));
        let pending = self.sources.iter().filter(|(_, source)| source.pending.contains_key(&border));
        for link in Vec::from_iter(pending.filter(|(link, source)| is_heard(**link, source)).map(|(link, _)| *link)) {
            has_work |= self.sources.get_mut(&link).is_some_and(|source| source.note_miss(name.0, now));
            poll = worst([poll, self.require_of(link, &name, demand, now)].into_iter());
        }
        if let Some(until) = self.handovers.waits_until(&border, demand.from.map(|from| from.link), &self.config) {
            let waits = now < until.min(demand.since + self.config.wait_max);
            poll = if waits { Poll::Pending } else { Poll::Ready(Lag::Unknown) };
        }
        if let Some(waker) = demand.waker {
            if poll.is_pending() {
                let wakers = self.waiting.entry(name).or_default();
                wakers.extend((!wakers.iter().any(|known| known.will_wake(waker))).then(|| waker.clone()));
            }
            self.totals.fetches += u64::from(self.asks.len() > asked_before);
            self.worker.take_if(|_| has_work || self.asks.len() > asked_before).into_iter().for_each(Waker::wake);
        }
        poll
    }

    fn require_of(&mut self, link: u64, name: &Name, demand: &Demand, now: Duration) -> Poll<Lag> {
        let (source, entry) = (&self.sources[&link], self.entries.get_mut(name));
        let entry = entry.map(|entry| {
            entry.was_used = true;
            &*entry
        });
        let unchecked = Check::default();
        let check = entry.and_then(|entry| entry.check(link)).unwrap_or(&unchecked);
        // Renewals can follow each other faster than fetches end. But a peer takes an answer to know of all of them.
        let came_at = demand.since.max(self.handed_over_at).max(now.saturating_sub(self.config.wait_max));
        let as_of = if demand.from.is_some() { Duration::MAX } else { came_at };
        let lag = source.lag(name.0, check, as_of, now).min(source.filter.lag(name.0, &name.1, now));
        let was_refused = source.refused_at(name.0, check).is_some_and(|at| now < at + self.config.recheck_after);
        let (mut asked_at, is_lost) = (check.asked_at, source.lost_at.is_some());
        if lag > Lag::Behind(demand.renewed_after) && asked_at.is_none() && !was_refused && !is_lost {
            asked_at = self.ask(link, name, demand.hops, now).then_some(now);
        }
        match asked_at {
            _ if lag <= Lag::Behind(demand.lag_max + (now - demand.since)) => Poll::Ready(lag),
            Some(asked_at) if !is_lost && now < asked_at.min(demand.since) + self.config.wait_max => Poll::Pending,
            _ => Poll::Ready(Lag::Unknown),
        }
    }

    /// Starts a fetch, if the link and this cell have room for it.
    fn ask(&mut self, link: u64, name: &Name, hops: u8, now: Duration) -> bool {
        let (config, entry) = (&self.config, self.entries.get(name));
        let is_new = entry.is_none_or(|entry| entry.kept.is_none()) && !self.merged.contains(&name.0);
        let is_shattered = self.merged.len() >= config.merged_keys_max && now < self.written_at + WRITES_PAUSE;
        if (is_new && is_shattered) || (entry.is_none() && self.bytes >= config.overlay_bytes_max) {
            probe!("sync: no new key was read ahead");
            return false;
        }
        let Some(source) = self.sources.get_mut(&link) else { return false };
        let is_slow = source.asked_at.front().is_some_and(|asked_at| now >= *asked_at + config.queue_time_max);
        if is_slow || source.fetches_under_way >= config.fetches_max {
            return false;
        }
        self.bytes += if entry.is_none() { ENTRY_BYTES + name.1.len() } else { 0 };
        let check = self.entries.entry(name.clone()).or_default().check_mut(link);
        check.asked_at = Some(now);
        source.asked_at.push_back(now);
        source.fetches_under_way += 1;
        self.asks.push(Ask { link, key: name.1.clone(), hops });
        true
    }

    pub fn take_asks(&mut self) -> Vec<Ask> {
        std::mem::take(&mut self.asks)
    }

    /// The peer has got as far as this fetch, so the link no longer holds it or those before it.
    pub fn note_taken_up(&mut self, link: u64, key: &[u8]) {
        let asked_at = self.entries.get(&name(key)).and_then(|entry| entry.check(link)?.asked_at);
        if let Some(source) = self.sources.get_mut(&link) {
            while source.asked_at.pop_front_if(|at| Some(*at) <= asked_at).is_some() {}
        }
    }

    /// Ends a fetch. `upto` is what the peer knew of the key beyond this cell.
    pub fn answer(&mut self, link: u64, key: &[u8], lag: Lag, upto: Vector, now: Duration) {
        self.note_taken_up(link, key);
        let (name, Some(source)) = (name(key), self.sources.get_mut(&link)) else { return };
        source.fetches_under_way -= 1;
        if let Some(entry) = self.entries.get_mut(&name) {
            let check = entry.check_mut(link);
            let upto = upto.join(&check.upto);
            self.bytes += upto.memory_bytes() - check.memory_bytes();
            (check.asked_at, check.upto) = (None, upto);
            source.note_answer(check, lag, now);
        }
        self.waiting.remove(&name).into_iter().flatten().for_each(Waker::wake);
    }

    /// Whether anything is known of single keys.
    pub fn has_answers(&self) -> bool {
        !self.entries.is_empty() || self.sources.values().any(|source| !source.filter.opened().is_empty())
    }

    pub fn wake_all(&mut self) {
        std::mem::take(&mut self.waiting).into_values().flatten().for_each(Waker::wake);
    }

    pub fn is_pending(&self, span: &Span) -> bool {
        self.sources.values().any(|source| source.pending.overlaps(span))
            || self.handovers.spans().any(|awaited| overlap(awaited, span).is_some())
    }

    /// Whether the filters may take more memory.
    pub fn has_room_for_marks(&self) -> bool {
        self.filter_bytes() < self.config.overlay_bytes_max / 8 * 3
    }

    fn filter_bytes(&self) -> usize {
        self.sources.values().map(|source| source.filter.memory_bytes()).sum()
    }

    pub fn kept(&self, key: &[u8]) -> Option<Kept> {
        self.entries.get(&name(key))?.kept.clone()
    }

    /// The keys in the overlay, in order.
    pub fn all_kept(&self, positions: RangeInclusive<Position>) -> impl Iterator<Item = (&Name, &Kept)> {
        let entries = self.entries.range((*positions.start(), Blob::default())..);
        let entries = entries.take_while(move |((position, _), _)| position <= positions.end());
        entries.filter_map(|(name, entry)| Some((name, entry.kept.as_ref()?)))
    }

    /// Replaces the state of a key that has an entry. Returns false if there is no room.
    pub fn keep(&mut self, key: &[u8], kept: Option<Kept>) -> bool {
        let Some(entry) = self.entries.get_mut(&name(key)) else { return false };
        let [old_bytes, new_bytes] = [&entry.kept, &kept].map(|kept| kept.as_ref().map_or(0, Kept::memory_bytes));
        let fits = new_bytes <= old_bytes || self.bytes < self.config.overlay_bytes_max;
        if fits {
            self.kept_count = self.kept_count + usize::from(kept.is_some()) - usize::from(entry.kept.is_some());
            entry.has_note |= matches!(kept, Some(Kept::OnDisk(_)));
            (entry.kept, self.bytes) = (kept, self.bytes - old_bytes + new_bytes);
        }
        fits
    }

    /// Replaces the state of a key, unless a fetch has changed it since it was `old`.
    pub fn swap(&mut self, key: &[u8], old: &Kept, new: Option<Kept>) {
        if self.kept(key).is_some_and(|kept| kept.is(old)) {
            self.keep(key, new);
        }
    }

    pub fn note_write(&mut self, now: Duration) {
        self.written_at = now;
    }

    pub fn note_merged(&mut self, position: Position) {
        self.merged.insert(position);
    }
}
