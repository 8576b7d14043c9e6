//! Reading ahead of a backlog, so that answers are right long before a slow link has carried everything.
//!
//! A link with a long backlog announces its pending spans, and cells pass that on. A read in such a span first
//! fetches its key from the peers that announced it, which may fetch it in turn. What comes back is kept in an
//! overlay and not merged, because each key that is merged by itself cuts the knowledge into more pieces. Only a
//! write to the key merges it, so that the write replaces what its client has read.

mod announce;
mod overlay;
mod table;
mod wire;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Border, Key, Knowledge, Now, Position, Span, Spans, probe};
use cellmesh_replica::{Access, Executed, Lsn, Notes, Refusal, Replica, Source};
use itertools::{Either, Itertools};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use self::overlay::{Fetched, MergedKey};
use self::table::{Demand, Table};
use self::worker::Worker;
use crate::{Error, Link, Path};

/// No link's source, so that what a write merges is passed on to every peer.
const SOURCE: Source = Source(0);

/// The limits and timings of reading ahead.
#[derive(Clone, Debug)]
pub struct AheadConfig {
    /// A key that was checked longer ago is checked again, while reads go on.
    pub recheck_after: Duration,
    /// A key that was checked longer ago makes reads wait.
    pub trusted_for: Duration,
    /// The same for a peer's fetch. It is short because it adds up over the hops.
    pub relayed_for: Duration,
    /// No fetch is started behind this much of others, nor answered if it would take this long.
    pub queue_time_max: Duration,
    /// A read gives up after this long.
    pub wait_max: Duration,
    /// How long a span counts as pending after its sender has let it go.
    pub linger: Duration,
    /// The least time between two announcements.
    pub tick: Duration,
    /// The most fetches under way on one link.
    pub fetches_max: usize,
    /// A key that weighs more is not fetched.
    pub key_bytes_max: usize,
    /// The memory for the overlay. No new key is fetched while it is full.
    pub overlay_bytes_max: usize,
    /// After writes have merged this many keys ahead of the backlog, no new key is fetched while writes go on.
    pub merged_keys_max: usize,
    /// A fetched key that no backlog has held for this long is merged.
    pub orphan_after: Duration,
    /// Such keys wait in the overlay while this many keys have knowledge of their own.
    pub orphans_max: usize,
}

impl Default for AheadConfig {
    fn default() -> Self {
        Self {
            recheck_after: Duration::from_secs(3),
            trusted_for: Duration::from_secs(5),
            relayed_for: Duration::from_secs(1),
            queue_time_max: Duration::from_secs(4),
            wait_max: Duration::from_secs(9),
            linger: Duration::from_secs(3),
            tick: Duration::from_millis(250),
            fetches_max: 4096,
            key_bytes_max: 2 << 20,
            overlay_bytes_max: 64 << 20,
            merged_keys_max: 64,
            orphan_after: Duration::from_secs(10),
            orphans_max: 256,
        }
    }
}

/// Whether a read would show all that the linked cells are known to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Freshness {
    /// It would, but for the last few seconds.
    Current,
    /// A backlog may hold more, and its link cannot bring that in time.
    Stale,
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

/// What [`ReadAhead::poll`] did.
#[derive(Debug, Default)]
pub struct AheadStep {
    /// Messages for the fetch lanes of these links, in order.
    pub messages: Vec<(u64, Bytes)>,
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
    /// The fetches that this cell's own reads started.
    pub fetches: u64,
    /// The bytes sent on fetch lanes.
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

    /// Fetches these keys where a backlog may hold something newer. While that takes time, the waker is kept.
    pub fn poll_current(&self, keys: &[&[u8]], waker: &Waker, now: Now) -> Poll<Freshness> {
        if !self.watches(keys) {
            return Poll::Ready(Freshness::Current);
        }
        let (mut table, demand) = (self.table.lock(), Demand::of_read(&self.config, waker, now.uptime));
        table::worst(keys.iter().map(|key| table.require(key, &demand, now.uptime)))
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
            keys.iter().try_for_each(|key| self.merge(key, now))?;
            return self.replica.execute(keys, access, now, command);
        }
        let fetched = keys.iter().map(|key| self.table.lock().fetched(key)).collect_vec();
        self.replica.execute(keys, access, now, |locked, notes| {
            let pairs = locked.iter_mut().zip(&fetched);
            let views = pairs.map(|(local, fetched)| match fetched {
                Some(fetched) => Either::Left(MergedKey::new(*local, &self.replica, fetched)),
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

    /// Moves a key from the overlay into the replica.
    fn merge(&self, key: &[u8], now: Now) -> Result<(), Refusal> {
        let Some(fetched) = self.table.lock().fetched(key) else { return Ok(()) };
        probe!("sync: a key that was read ahead was merged");
        fetched.merge_into(&self.replica, SOURCE, now)?;
        self.table.lock().note_merged(key, &fetched);
        Ok(())
    }

    /// What reads in the span may have shown beyond the replica's own knowledge.
    pub fn knowledge(&self, span: &Span) -> Knowledge {
        let fetched: Vec<Arc<Fetched>> = if self.is_active() { self.table.lock().all_fetched() } else { Vec::new() };
        let pieces = fetched.iter().map(|fetched| fetched.knowledge());
        Knowledge::from(pieces.collect_vec()).within(span)
    }

    /// The same for one key.
    pub fn knowledge_of(&self, key: &[u8]) -> Knowledge {
        let fetched = self.watches(&[key]).then(|| self.table.lock().fetched(key)).flatten();
        Vec::from_iter(fetched.as_deref().map(Fetched::knowledge)).into()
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
