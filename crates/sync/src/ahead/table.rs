//! The keys that were fetched or checked lately, and the reads that wait for others. Nothing here reads the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Knowledge, Position, Span, Spans, probe};

use super::announce::{Announced, Pending};
use super::overlay::Fetched;
use super::{AheadConfig, AheadTotals, Freshness};

/// What an entry takes besides its key and its state.
const ENTRY_BYTES: usize = 512;

/// Writes count as going on for this long after the last.
const WRITES_PAUSE: Duration = Duration::from_secs(2);

/// Who needs a key, and how fresh.
pub(super) struct Demand<'a> {
    /// The link that asks, which is not asked back.
    pub from: Option<u64>,
    pub hops: u8,
    /// Answers from this time on will do.
    pub answered_since: Duration,
    /// An answer from before this time is renewed.
    pub renewed_before: Duration,
    pub waker: Option<&'a Waker>,
}

impl<'a> Demand<'a> {
    pub fn of_read(config: &AheadConfig, waker: &'a Waker, now: Duration) -> Self {
        let [answered_since, renewed_before] =
            [config.trusted_for, config.recheck_after].map(|age| now.saturating_sub(age));
        Self { from: None, hops: 0, answered_since, renewed_before, waker: Some(waker) }
    }
}

/// A fetch to send.
pub(super) struct Ask {
    pub link: u64,
    pub key: Blob,
    pub hops: u8,
    /// The digest of that peer's last answer.
    pub their_digest: Option<u64>,
}

/// A peer that has announced pending spans.
#[derive(Default)]
struct Source {
    announced: Announced,
    /// The fetches under way, oldest first. Those that have ended go when they reach the front.
    asked: VecDeque<(Duration, Blob)>,
}

#[derive(Default)]
struct Entry {
    /// Only if it differed from the replica's. It stays until the replica covers it, since a session may have read it.
    fetched: Option<Arc<Fetched>>,
    /// When a peer last had the key pending.
    pending_at: Duration,
    checks: BTreeMap<u64, Check>,
    wakers: Vec<Waker>,
}

/// One key at one peer.
#[derive(Default)]
struct Check {
    asked_at: Option<Duration>,
    answer: Option<(Duration, Freshness)>,
    digest: Option<u64>,
}

pub(super) struct Table {
    config: AheadConfig,
    sources: BTreeMap<u64, Source>,
    entries: BTreeMap<Blob, Entry>,
    bytes: usize,
    asks: Vec<Ask>,
    /// The keys that were merged by themselves, and so have knowledge of their own.
    merged: BTreeSet<Position>,
    written_at: Duration,
    worker: Option<Waker>,
    pub totals: AheadTotals,
}

/// Pending if any is, and else the least fresh. Every item is taken, so that all fetches start together.
pub(super) fn worst(polls: impl Iterator<Item = Poll<Freshness>>) -> Poll<Freshness> {
    polls.fold(Poll::Ready(Freshness::Current), |worst, poll| match (worst, poll) {
        (Poll::Ready(worst), Poll::Ready(freshness)) => Poll::Ready(worst.max(freshness)),
        _ => Poll::Pending,
    })
}

impl Table {
    pub fn new(config: AheadConfig) -> Self {
        let (sources, entries, asks, merged, totals) = Default::default();
        Self { config, sources, entries, bytes: 0, asks, merged, written_at: Duration::ZERO, worker: None, totals }
    }

    pub fn set_worker(&mut self, waker: &Waker) {
        self.worker = Some(waker.clone());
    }

    /// Asks each peer that has the key pending, unless it has answered lately.
    pub fn require(&mut self, key: &[u8], demand: &Demand, now: Duration) -> Poll<Freshness> {
        let (position, config) = (Position::of(key), &self.config);
        let (key, span) = (Blob::from(key), Border::around_key(position, key));
        let has_pending =
            |link: u64, source: &Source| Some(link) != demand.from && source.announced.pending().overlaps(&span);
        if !self.sources.iter().any(|(link, source)| has_pending(*link, source)) {
            return Poll::Ready(Freshness::Current);
        }
        if !self.entries.contains_key(&key) {
            let shattered = self.merged.len() >= config.merged_keys_max && now < self.written_at + WRITES_PAUSE;
            if self.bytes >= config.overlay_bytes_max || (shattered && !self.merged.contains(&position)) {
                probe!("sync: no new key was read ahead");
                return Poll::Ready(Freshness::Stale);
            }
            self.bytes += ENTRY_BYTES + key.len();
        }
        let entry = self.entries.entry(key.clone()).or_default();
        entry.pending_at = now;
        let asked_before = self.asks.len();
        let poll = worst(self.sources.iter_mut().filter(|(link, source)| has_pending(**link, source)).map(
            |(link, source)| {
                let check = entry.checks.entry(*link).or_default();
                let has_room = source.asked.len() < config.fetches_max
                    && source.asked.front().is_none_or(|(asked_at, _)| now < *asked_at + config.queue_time_max);
                if has_room && check.asked_at.is_none() && check.answer.is_none_or(|(at, _)| at < demand.renewed_before)
                {
                    check.asked_at = Some(now);
                    source.asked.push_back((now, key.clone()));
                    self.asks.push(Ask {
                        link: *link,
                        key: key.clone(),
                        hops: demand.hops,
                        their_digest: check.digest,
                    });
                }
                match (check.answer, check.asked_at) {
                    (Some((at, freshness)), _) if at >= demand.answered_since => Poll::Ready(freshness),
                    (_, Some(asked_at)) if now < asked_at + config.wait_max => Poll::Pending,
                    _ => Poll::Ready(Freshness::Stale),
                }
            },
        ));
        if let Some(waker) = demand.waker {
            if poll.is_pending() && !entry.wakers.iter().any(|known| known.will_wake(waker)) {
                entry.wakers.push(waker.clone());
            }
            self.totals.fetches += (self.asks.len() - asked_before) as u64;
            self.worker.take_if(|_| self.asks.len() > asked_before).into_iter().for_each(Waker::wake);
        }
        poll
    }

    pub fn take_asks(&mut self) -> Vec<Ask> {
        std::mem::take(&mut self.asks)
    }

    pub fn is_asked(&self, link: u64, key: &Blob) -> bool {
        self.asked_at(link, key).is_some()
    }

    fn asked_at(&self, link: u64, key: &Blob) -> Option<Duration> {
        self.entries.get(key)?.checks.get(&link)?.asked_at
    }

    /// Ends a fetch. `digest` is the peer's, if its state is now all here.
    pub fn answer(&mut self, link: u64, key: &Blob, freshness: Freshness, digest: Option<u64>, now: Duration) {
        if let Some(entry) = self.entries.get_mut(key) {
            entry.checks.insert(link, Check { asked_at: None, answer: Some((now, freshness)), digest });
            entry.wakers.drain(..).for_each(Waker::wake);
        }
        let Some(mut source) = self.sources.remove(&link) else { return };
        while source.asked.pop_front_if(|(at, key)| self.asked_at(link, key) != Some(*at)).is_some() {}
        self.sources.insert(link, source);
    }

    pub fn fetched(&self, key: &[u8]) -> Option<Arc<Fetched>> {
        self.entries.get(&Blob::from(key))?.fetched.clone()
    }

    pub fn all_fetched(&self) -> Vec<Arc<Fetched>> {
        self.entries.values().filter_map(|entry| entry.fetched.clone()).collect()
    }

    /// Replaces the state of a key that has an entry. Returns false if there is no room.
    pub fn keep(&mut self, key: &Blob, fetched: Option<Arc<Fetched>>) -> bool {
        let Some(entry) = self.entries.get_mut(key) else { return false };
        let weigh = |fetched: &Option<Arc<Fetched>>| fetched.as_ref().map_or(0, |fetched| fetched.weight());
        let (old_bytes, new_bytes) = (weigh(&entry.fetched), weigh(&fetched));
        let fits = new_bytes <= old_bytes || self.bytes < self.config.overlay_bytes_max;
        if fits {
            (entry.fetched, self.bytes) = (fetched, self.bytes - old_bytes + new_bytes);
        }
        fits
    }

    pub fn note_write(&mut self, now: Duration) {
        self.written_at = now;
    }

    pub fn note_merged(&mut self, key: &[u8], merged: &Arc<Fetched>) {
        self.merged.insert(merged.delta().position);
        if self.fetched(key).is_some_and(|fetched| Arc::ptr_eq(&fetched, merged)) {
            self.keep(&key.into(), None);
        }
    }

    pub fn set_pending(&mut self, link: u64, pending: Pending, now: Duration) {
        self.sources.entry(link).or_default().announced.replace(pending, now + self.config.linger);
    }

    pub fn pending(&self) -> BTreeMap<u64, Pending> {
        self.sources.iter().map(|(link, source)| (*link, source.announced.pending().clone())).collect()
    }

    /// Forgets links that have ended and keys that need no more care. Returns the spans to watch from now on.
    pub fn tidy(&mut self, is_up: impl Fn(u64) -> bool, known: &Knowledge, now: Duration) -> Spans {
        self.sources.retain(|link, _| is_up(*link));
        self.sources.values_mut().for_each(|source| source.announced.expire(now));
        let pending = self.sources.values().flat_map(|source| source.announced.pending().iter());
        let mut watched: Spans = pending.map(|(span, _)| span.clone()).collect();
        let inside = |border: &Border| matches!(border, Border::At { key, .. } if !key.is_empty());
        let borders = known.iter().flat_map(|(span, _)| [&span.start, &span.end]);
        self.merged = borders.filter(|border| inside(border)).filter_map(Border::position).collect();
        self.bytes = 0;
        let mut strays = Vec::new();
        self.entries.retain(|key, entry| {
            entry.wakers.drain(..).for_each(Waker::wake);
            entry.fetched.take_if(|fetched| known.covers(&fetched.frame.span, &fetched.frame.upto));
            let is_recent = |check: &Check| check.answer.is_some_and(|(at, _)| now <= at + self.config.trusted_for);
            let has_state = entry.fetched.is_some();
            entry
                .checks
                .retain(|link, check| is_up(*link) && (has_state || check.asked_at.is_some() || is_recent(check)));
            let stays = has_state || !entry.checks.is_empty();
            if stays {
                self.bytes += ENTRY_BYTES + key.len() + entry.fetched.as_ref().map_or(0, |fetched| fetched.weight());
                let span = around(Position::of(key));
                if watched.overlaps(&span) { entry.pending_at = now } else { strays.push(span) }
            }
            stays
        });
        watched.extend(strays);
        watched
    }

    /// Keys whose backlog has ended or gone dark without bringing them. This cell may have their only copy, so they
    /// must be merged if all replicas are to agree. But only so many, since their knowledge may never join up again.
    pub fn orphans(&self, now: Duration) -> Vec<Blob> {
        let is_orphan = |entry: &Entry| entry.fetched.is_some() && now >= entry.pending_at + self.config.orphan_after;
        let orphans = self.entries.iter().filter(|(_, entry)| is_orphan(entry)).map(|(key, _)| key.clone());
        orphans.take(self.config.orphans_max.saturating_sub(self.merged.len())).collect()
    }
}

fn around(position: Position) -> Span {
    Border::around(position..=position)
}
