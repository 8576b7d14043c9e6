//! Reading ahead of a backlog, so that answers are right long before a slow link has carried everything.
//!
//! A link with a backlog announces its pending spans, and cells pass that on. A read in such a span first fetches its
//! key from the peers that announced it, which may fetch it in turn. It also starts a survey, whose filter spares
//! later reads the fetch unless their own key is pending.
//!
//! What comes back is kept in an overlay and not merged, because each key that is merged by itself cuts the knowledge
//! into more pieces. Only a write that replaces something fetched merges its key.

mod announce;
mod channel;
mod delivery;
mod draft;
mod filter;
mod handover;
mod kept;
mod mark;
mod overlay;
mod responder;
mod source;
mod survey;
mod table;
mod tally;
mod turn;
mod wire;
mod worker;
mod written;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Blob, Border, CellId, Key, Knowledge, Now, Position, Span, Spans, probe};
use cellmesh_replica::{Access, Executed, Lsn, Notes, Refusal, Replica, Source};
use itertools::{Either, Itertools};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use self::kept::Kept;
use self::overlay::{Fetched, MergedKey};
use self::table::{Demand, Table};
use self::worker::Worker;
use crate::{Error, Link, Path};

/// No link's source, so that what a write merges is passed on to every peer.
const SOURCE: Source = Source(0);

/// The limits and timings of reading ahead.
#[derive(Clone, Debug)]
pub struct AheadConfig {
    /// A key that the peer wrote again longer ago is fetched again, while reads go on. A refusal holds this long.
    pub recheck_after: Duration,
    /// A key that the peer wrote again longer ago makes reads wait.
    pub trusted_for: Duration,
    /// The same for a peer's fetch.
    pub relayed_for: Duration,
    /// No fetch is started behind this much of others, nor answered if it would take this long.
    pub queue_time_max: Duration,
    /// A read gives up after this long.
    pub wait_max: Duration,
    /// How long the backlog of a link that has ended still counts, since the link may only have flapped.
    pub linger: Duration,
    /// How long reads wait for first announcements at a field cell that has reached the core.
    pub arrival: Duration,
    /// How long a backlog that is between two links still counts. Reads wait for `queue_time_max` of that.
    pub handover_max: Duration,
    /// The usual time between two announcements.
    pub tick: Duration,
    /// The most fetches under way on one link.
    pub fetches_max: usize,
    /// The memory for the overlay. Filters take up to half as much again, and one key at most a quarter.
    pub overlay_bytes_max: usize,
    /// After writes have merged this many keys ahead of the backlog, no new key is fetched while writes go on.
    pub merged_keys_max: usize,
    /// A fetched key that no backlog has held for this long is merged.
    pub orphan_after: Duration,
}

impl AheadConfig {
    /// The defaults for an overlay of this size.
    pub fn for_overlay(overlay_bytes_max: usize) -> Self {
        /// The cell and each of its links have the knowledge of a key that was merged by itself.
        const MERGED_KEY_BYTES: usize = 2048;
        let merged_keys_max = Self::default().merged_keys_max.min(overlay_bytes_max / MERGED_KEY_BYTES);
        Self { overlay_bytes_max, merged_keys_max, ..Self::default() }
    }
}

impl Default for AheadConfig {
    fn default() -> Self {
        Self {
            recheck_after: Duration::from_secs(2),
            trusted_for: Duration::from_secs(5),
            relayed_for: Duration::from_secs(2),
            queue_time_max: Duration::from_secs(8),
            wait_max: Duration::from_millis(9500),
            linger: Duration::from_secs(5),
            arrival: Duration::from_secs(4),
            handover_max: Duration::from_secs(20),
            tick: Duration::from_millis(250),
            fetches_max: 1 << 14,
            overlay_bytes_max: 64 << 20,
            merged_keys_max: 1 << 14,
            orphan_after: Duration::from_secs(10),
        }
    }
}

/// Whether a read would show all that the linked cells are known to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// It would, but for the last few seconds.
    Current,
    /// A backlog may hold more, and its link cannot bring that in time.
    Stale,
}

/// How far one cell's state of a key is behind another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Lag {
    Level,
    /// It lacks only writes that are at most this old.
    Behind(Duration),
    Unknown,
}

impl From<Lag> for Freshness {
    fn from(lag: Lag) -> Self {
        if lag == Lag::Unknown { Self::Stale } else { Self::Current }
    }
}

impl Lag {
    fn since(first_lacked_at: Duration, now: Duration) -> Self {
        Self::Behind(now.saturating_sub(first_lacked_at))
    }
}

/// The position and key of a border that lies inside a position.
fn inner(border: &Border) -> Option<(Position, &[u8])> {
    match border {
        Border::At { position, key, unit } if !key.is_empty() || !unit.is_empty() => Some((*position, key)),
        _ => None,
    }
}

/// A link that is up, as [`ReadAhead::poll`] sees it.
pub struct Neighbor<'a> {
    /// A number that no other link of this cell ever has.
    pub id: u64,
    /// Its data protocol.
    pub link: &'a Link,
    /// Its state, with the queue of the fetch lane.
    pub path: Path,
}

impl Neighbor<'_> {
    /// Whether it hears of what another link has pending. Homes hear of each other without a field cell between them.
    fn hears_of(&self, other: u64, is_uplink: bool) -> bool {
        other != self.id && !(is_uplink && self.link.is_uplink())
    }
}

/// What [`ReadAhead::poll`] did.
#[derive(Debug, Default)]
pub struct AheadStep {
    /// Messages for the fetch lanes of these links, in order.
    pub messages: Vec<(u64, Bytes)>,
    /// Links whose sending half must be polled.
    pub hurried: Vec<u64>,
    /// Links that must end.
    pub failures: Vec<(u64, Error)>,
    /// Poll again at this uptime.
    pub again: Option<Duration>,
    /// Poll again when the log is synced to here.
    pub on_synced: Option<Lsn>,
}

/// What reading ahead has cost since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct AheadTotals {
    /// This cell's own reads that started a fetch.
    pub fetches: u64,
    /// The bytes sent on fetch lanes, filters included.
    pub bytes_sent: u64,
    /// The bytes received on them.
    pub bytes_received: u64,
}

/// One cell's reading ahead. All methods may be called from any thread.
pub struct ReadAhead {
    config: AheadConfig,
    replica: Arc<Replica>,
    /// Whether `watched` holds anything. It is all that a command looks at in calm times.
    is_active: AtomicBool,
    /// Where a peer has something pending, or the overlay has a key.
    watched: RwLock<Spans>,
    table: Mutex<Table>,
    worker: Mutex<Worker>,
}

impl ReadAhead {
    /// Reading ahead for this replica. It does nothing until it is polled with links.
    pub fn new(config: AheadConfig, replica: Arc<Replica>) -> Self {
        let (is_active, watched, worker) = Default::default();
        Self { table: Mutex::new(Table::new(config.clone())), config, replica, is_active, watched, worker }
    }

    /// Follows a new map. `listings` gives the cells that it lists in a span, each with the span of its range.
    pub fn set_listings(&self, listings: impl Fn(&Span) -> Vec<(CellId, Span)> + Send + Sync + 'static) {
        self.table.lock().handovers.listings = Some(Arc::new(listings));
    }

    /// The longest that a read waits for a fetch.
    pub fn wait_max(&self) -> Duration {
        self.config.wait_max
    }

    /// Whether any key may be read ahead now.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active.load(Ordering::Acquire)
    }

    fn watches(&self, keys: &[&[u8]]) -> bool {
        let spans = keys.iter().map(|key| Border::around(Position::of(key)..=Position::of(key)));
        self.is_active() && spans.into_iter().any(|span| self.watched.read().overlaps(&span))
    }

    fn watch(&self, spans: Spans) {
        let mut watched = self.watched.write();
        self.is_active.store(!spans.is_empty(), Ordering::Release);
        *watched = spans;
    }

    fn watch_also(&self, spans: impl Iterator<Item = Span>) {
        let watched = self.watched.read().clone();
        self.watch(watched.into_iter().chain(spans).collect());
    }

    /// Fetches these keys where a backlog may hold something newer. While that takes time, the waker is kept.
    pub fn poll_current(&self, keys: &[&[u8]], waker: &Waker, now: Now) -> Poll<Freshness> {
        self.poll_current_as_of(keys, now.uptime, waker, now)
    }

    /// The same for a read that has waited since this uptime, from which its limits count.
    pub fn poll_current_as_of(&self, keys: &[&[u8]], since: Duration, waker: &Waker, now: Now) -> Poll<Freshness> {
        if !self.watches(keys) {
            return Poll::Ready(Freshness::Current);
        }
        let AheadConfig { trusted_for: lag_max, recheck_after: renewed_after, .. } = self.config;
        let demand =
            Demand { from: None, hops: 0, since: since.min(now.uptime), lag_max, renewed_after, waker: Some(waker) };
        let mut table = self.table.lock();
        let lag = table::worst(keys.iter().map(|key| table.require(key, &demand, now.uptime)));
        lag.map(Freshness::from)
    }

    /// Has links send a span first, for a walk over its keys. Nothing wakes the caller, who must ask again.
    pub fn poll_span(&self, span: &Span, now: Now) -> Poll<Freshness> {
        if !self.is_active() {
            return Poll::Ready(Freshness::Current);
        }
        self.table.lock().require_span(span, None, 0, now.uptime).map(Freshness::from)
    }

    /// The first keys of the overlay in a range, in order. Keys at one position come together.
    pub fn keys(&self, positions: RangeInclusive<Position>, count: usize) -> Vec<(Position, Blob)> {
        let (table, mut keys) = (self.is_active().then(|| self.table.lock()), Vec::<(Position, Blob)>::new());
        for (name, _) in table.iter().flat_map(|table| table.all_kept(positions.clone())) {
            if keys.len() >= count && keys.last().is_none_or(|(last, _)| *last != name.0) {
                break;
            }
            keys.push(name.clone());
        }
        keys
    }

    fn fetched(&self, key: &[u8]) -> Result<Option<(Kept, Arc<Fetched>)>, Refusal> {
        let Some(kept) = self.table.lock().kept(key) else { return Ok(None) };
        Ok(kept.load(key, &self.replica)?.map(|fetched| (kept, fetched)))
    }

    /// [`Replica::execute`], for a client that may read ahead or has done so.
    #[inline]
    pub fn execute<R>(
        &self,
        keys: &[&[u8]],
        access: Access,
        now: Now,
        command: impl FnOnce(&mut [&mut dyn Key], &mut Notes) -> R,
    ) -> Result<Executed<R>, Refusal> {
        if !self.watches(keys) {
            return self.replica.execute(keys, access, now, command);
        }
        if access == Access::Write {
            self.table.lock().note_write(now.uptime);
            for key in keys {
                self.merge(key, now)?.then(|| self.table.lock().note_merged(Position::of(key)));
            }
            return self.replica.execute(keys, access, now, command);
        }
        let fetched: Vec<_> = keys.iter().map(|key| self.fetched(key)).try_collect()?;
        self.replica.execute(keys, access, now, |locked, notes| {
            let pairs = locked.iter_mut().zip(&fetched);
            let views = pairs.map(|(local, fetched)| match fetched {
                Some((_, fetched)) => Either::Left(MergedKey::new(*local, &self.replica, fetched)),
                None => Either::Right(local),
            });
            let mut views = views.collect_vec();
            let keys = views.iter_mut().map(|view| match view {
                Either::Left(merged) => merged as &mut dyn Key,
                Either::Right(local) => &mut ***local,
            });
            command(&mut keys.collect_vec(), notes)
        })
    }

    /// The same for a command that changes nothing but its keys. It may be tried several times, to spare a merge.
    #[inline]
    pub fn execute_plain<R>(
        &self,
        keys: &[&[u8]],
        access: Access,
        now: Now,
        command: impl Fn(&mut [&mut dyn Key]) -> R,
    ) -> Result<Executed<R>, Refusal> {
        if let ([key], Access::Write) = (keys, access)
            && self.watches(keys)
            && let Some((_, fetched)) = self.fetched(key)?
        {
            let beside =
                |local: &mut dyn Key| draft::write_beside(local, &self.replica, &fetched, |key| command(&mut [key]));
            let tried = self.replica.execute(keys, access, now, |locked, _| beside(locked[0]))?;
            if let Executed { value: Some(value), lsn, dot } = tried {
                probe!("sync: a key that was read ahead was written without a merge");
                return Ok(Executed { value, lsn, dot });
            }
        }
        self.execute(keys, access, now, |locked, _| command(locked))
    }

    /// Moves a key from the overlay into the replica. Returns whether it was there.
    fn merge(&self, key: &[u8], now: Now) -> Result<bool, Refusal> {
        let Some((kept, fetched)) = self.fetched(key)? else { return Ok(false) };
        probe!("sync: a key that was read ahead was merged");
        // A cell that has stopped serving the key still takes frames for it, and hands them on when it leaves.
        let frame = self.replica.execute(&[key], Access::Relay, now, |locked, _| fetched.changes_to(locked[0]))?.value;
        // The replica covers the base, so the frame is not rejected.
        self.replica.accept(&frame, SOURCE, now)?;
        self.table.lock().swap(key, &kept, None);
        Ok(true)
    }

    /// What reads in the span may have shown beyond the replica's own knowledge.
    pub fn knowledge(&self, span: &Span) -> Knowledge {
        let (Some(first), true) = (span.start.position(), self.is_active()) else { return Knowledge::default() };
        let (last, table) = (span.end.position().unwrap_or(Position(u64::MAX)), self.table.lock());
        let kept = table.all_kept(first..=last);
        let pieces = kept.map(|((position, key), kept)| (Border::around_key(*position, key), kept.upto().clone()));
        Knowledge::from(pieces.collect_vec()).within(span)
    }

    /// The same for one key.
    pub fn knowledge_of(&self, key: &[u8]) -> Knowledge {
        if self.watches(&[key]) {
            self.knowledge(&Border::around_key(Position::of(key), key))
        } else {
            Knowledge::default()
        }
    }

    /// Handles the fetch lanes' messages, and sends what is due. It may read the disk.
    ///
    /// `neighbors` must be listed after `messages` were taken. Poll again when a message arrives, a link ends, a
    /// link's [`Step::pending_changed`](crate::Step::pending_changed) is set, or the waker is woken.
    pub fn poll(&self, messages: Vec<(u64, Bytes)>, neighbors: &[Neighbor], waker: &Waker, now: Now) -> AheadStep {
        self.table.lock().set_worker(waker);
        let bytes = |messages: &[(u64, Bytes)]| messages.iter().map(|(_, message)| message.len() as u64).sum::<u64>();
        let received = bytes(&messages);
        let step = self.worker.lock().poll(self, messages, neighbors, now);
        let totals = &mut self.table.lock().totals;
        totals.bytes_received += received;
        totals.bytes_sent += bytes(&step.messages);
        step
    }

    /// What it has cost so far.
    pub fn totals(&self) -> AheadTotals {
        self.table.lock().totals
    }
}
