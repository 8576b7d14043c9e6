//! What this cell has for homes that it has no link to. A link reports its own backlog, but in the dark there is none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cellmesh_crdt::{CellId, Knowledge, Packed, Span, Spans, Tier, Vector};
use cellmesh_map::{Member, Range, Status};
use cellmesh_mesh::View;
use cellmesh_net::Network;
use cellmesh_replica::{Note, Refusal, Replica, Snapshot};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{MeshHandle, Storage, Syncer};

/// The note with what core cells have confirmed, so that a restart in the dark keeps the count.
const COPIED: &[u8] = b"server/copied";
/// The least time between two looks, and so about how far the count may be behind.
const LOOK_GAP: Duration = Duration::from_secs(1);
/// How far the note may be behind while confirmations keep coming. Each takes a commit.
const NOTE_GAP: Duration = Duration::from_secs(10);
/// A note of over so many bytes, as after many restarts, is followed by no other for this long for each further one.
const FREE_NOTE_BYTES: usize = 16 << 10;
const REST_PER_NOTE_BYTE: Duration = Duration::from_millis(2);
/// After each look it rests this many times as long, since a look may read the journals of all that the cell holds.
const REST_PER_LOOK: u32 = 10;
/// Up to this long it rests far more. A look in the dark packs samples, and only a gauge depends on it.
const CHEAP_REST_MAX: Duration = Duration::from_secs(4);
const CHEAP_REST_PER_LOOK: u32 = 300;
/// The homes of a backlog up to this size are dialed first, as far as this many. Beside a larger one, handshakes cost little.
const SMALL_BACKLOG_BYTES: u64 = 256 << 10;
const FIRST_HOMES_MAX: usize = 8;

#[derive(Serialize, Deserialize)]
struct Copied(#[serde(with = "Packed")] Knowledge);

/// What core cells have confirmed, as last saved.
pub(crate) fn copied(replica: &Replica) -> Result<Option<Knowledge>, Refusal> {
    Ok(replica.note(COPIED)?.and_then(|note| postcard::from_bytes(&note).ok()).map(|Copied(copied)| copied))
}

/// Tells a field cell's replica what release 0.7 knew of homes, before it lists its unsent removals from its journal.
///
/// Only the cell's own writes are taken from the note. What that says of others' may be [a guess](Counter::update_copied).
pub(crate) fn recall_homed(replica: &Replica, view: &View) -> Result<(), Refusal> {
    view.map.iter().for_each(|map| replica.set_core_cells(map.cells().map(|cell| (cell.name(), cell.is_core()))));
    let own = |(span, known): (&Span, &Vector)| (span.clone(), known.dots_of(&view.cell).collect());
    replica.note_homed(&Vec::from_iter(copied(replica)?.unwrap_or_default().iter().map(own)).into());
    Ok(())
}

/// A handle to the count.
#[derive(Clone)]
pub(crate) struct Unsent {
    /// The spans that were dark at the last look, each with its bytes.
    counts: Arc<Mutex<Vec<(Span, u64)>>>,
    view: watch::Receiver<Arc<View>>,
}

struct Counter {
    network: Network,
    storage: Storage,
    syncer: Syncer,
    /// What any core cell has confirmed.
    copied: Option<Knowledge>,
    /// Whether the last look missed writes that had yet to reach the store.
    is_store_behind: bool,
    /// When the note was last saved, and whether more has been confirmed since.
    noted_at: Option<Instant>,
    is_note_behind: bool,
    note_from: Instant,
    /// The last view, with its dark spans.
    dark: Option<(Arc<View>, Spans)>,
}

impl Unsent {
    pub fn start(network: &Network, storage: &Storage, syncer: &Syncer, mesh: &MeshHandle) -> Self {
        let unsent = Self { counts: Arc::default(), view: mesh.view() };
        let counter = Counter {
            network: network.clone(),
            storage: storage.clone(),
            syncer: syncer.clone(),
            copied: None,
            is_store_behind: false,
            noted_at: None,
            is_note_behind: false,
            note_from: Instant::now(),
            dark: None,
        };
        tokio::spawn(unsent.clone().keep_up(counter, mesh.clone()));
        unsent
    }

    /// About the bytes that it will take on a link. What has a link again is left to that link.
    pub fn bytes(&self) -> u64 {
        let counts = self.counts.lock().clone();
        let dark = if counts.is_empty() { Spans::new() } else { dark_spans(&self.view.borrow().clone()) };
        counts.iter().filter(|(span, _)| dark.overlaps(span)).map(|(_, bytes)| bytes).sum()
    }

    async fn keep_up(self, mut counter: Counter, mesh: MeshHandle) -> Option<()> {
        let mut view = self.view.clone();
        let (mut published, mut confirmed) = (counter.storage.watch_published(), counter.syncer.changed());
        loop {
            let (started, seen) = (Instant::now(), view.borrow_and_update().clone());
            let is_at_quota = seen.is_at_quota;
            let counts;
            (counts, counter) = tokio::task::spawn_blocking(move || (counter.look(&seen), counter)).await.ok()?;
            // A disk that fails says so itself, and the last count stands.
            counts.into_iter().for_each(|counts| *self.counts.lock() = counts);
            is_at_quota.then(|| mesh.note_unsent_bytes(self.bytes()));
            let took = started.elapsed();
            let rested = Instant::now() + (took * REST_PER_LOOK).max(CHEAP_REST_MAX.min(took * CHEAP_REST_PER_LOOK));
            if !counter.is_store_behind && !counter.is_note_behind {
                tokio::select! {
                    changed = published.changed() => changed.ok()?,
                    changed = confirmed.changed() => changed.ok()?,
                    changed = view.changed() => changed.ok()?,
                }
            }
            tokio::time::sleep_until(rested.max(Instant::now() + LOOK_GAP).into()).await;
            published.mark_unchanged();
            confirmed.mark_unchanged();
        }
    }
}

/// What the cell holds or is leaving, and other homes keep too, to none of which a link carries it.
fn dark_spans(view: &View) -> Spans {
    let Some(map) = &view.map else { return Spans::new() };
    let is_dark = |(range, own): &(&Range, &Member)| {
        let is_leaving = own.status == Status::Leaving;
        let counts =
            |it: &&Member| it.is_staying_home() && it.cell != view.cell && (is_leaving || it.status == Status::Active);
        let mut homes = range.members().iter().filter(counts).peekable();
        view.paused.overlaps(&range.span())
            || (homes.peek().is_some() && !homes.any(|home| view.linked.contains(&home.cell)))
    };
    map.ranges_of(&view.cell).filter(is_dark).map(|(range, _)| range.span()).collect()
}

/// Finds out which homes a small backlog is for.
struct Search<'a> {
    view: &'a View,
    replica: &'a Replica,
    snapshot: &'a Snapshot,
    copied: &'a Knowledge,
}

impl Search<'_> {
    /// Adds the preferred home of each range that has some of this span's backlog.
    fn add_homes(&self, span: &Span, homes: &mut Vec<CellId>) -> Result<(), Refusal> {
        let Some(map) = &self.view.map else { return Ok(()) };
        let ranges = Vec::from_iter(map.ranges_over(&Spans::from([span.clone()])).map(Range::span).skip(1));
        let Some(middle) = ranges.get(ranges.len() / 2).map(|range| range.start.clone()) else {
            let home = span.start.position().and_then(|start| self.view.homes(start).into_iter().next());
            homes.extend(home.filter(|home| !homes.contains(home)));
            return Ok(());
        };
        for half in [span.start.clone()..middle.clone(), middle..span.end.clone()] {
            if homes.len() < FIRST_HOMES_MAX
                && cellmesh_sync::backlog_bytes(self.replica, self.snapshot, &half, self.copied)? > 0
            {
                self.add_homes(&half, homes)?;
            }
        }
        Ok(())
    }
}

impl Counter {
    fn look(&mut self, view: &Arc<View>) -> Result<Vec<(Span, u64)>, Refusal> {
        let dark = self.update_dark(view);
        // A link that has just ended may have left this undone.
        (!dark.is_empty()).then(|| self.storage.replica().save_homed());
        let (copied, replica) = (self.update_copied(view)?, self.storage.replica());
        let (known, mut counts) = (replica.published().knowledge, Vec::new());
        self.is_store_behind = false;
        let (mut first_homes, is_field) = (Vec::new(), self.network.identity().tier == Tier::Field);
        for span in dark {
            let snapshot = replica.stored_snapshot(&span)?;
            self.is_store_behind |= !snapshot.knowledge().covers_all(&known.within(&span));
            let bytes = cellmesh_sync::backlog_bytes(replica, &snapshot, &span, &copied)?;
            if is_field && (1..=SMALL_BACKLOG_BYTES).contains(&bytes) {
                Search { view, replica, snapshot: &snapshot, copied: &copied }.add_homes(&span, &mut first_homes)?;
            }
            counts.push((span, bytes));
        }
        self.network.set_dial_order(first_homes);
        Ok(counts)
    }

    fn update_dark(&mut self, view: &Arc<View>) -> Spans {
        let earlier = self.dark.take_if(|(seen, _)| !Arc::ptr_eq(seen, view));
        let (_, dark) = self.dark.get_or_insert_with(|| (view.clone(), dark_spans(view)));
        // A count that was shown in the dark must not jump after a restart, so its note does not wait.
        if earlier.is_some_and(|(_, earlier)| earlier != *dark) {
            self.noted_at = None;
        }
        dark.clone()
    }

    fn update_copied(&mut self, view: &View) -> Result<Knowledge, Refusal> {
        let replica = self.storage.replica();
        let mut copied: Knowledge = match &self.copied {
            Some(copied) => copied.clone(),
            None => match copied(replica)? {
                Some(copied) => copied,
                // Until a first link says more, the core is taken to have all but this cell's own writes.
                None => {
                    let of_others = |known: &Vector| known.dots().filter(|dot| !dot.actor.is_of(&view.cell)).collect();
                    let known = replica.published().knowledge;
                    Vec::from_iter(known.iter().map(|(span, known)| (span.clone(), of_others(known)))).into()
                }
            },
        };
        let before = copied.clone();
        copied.join(&self.syncer.confirmed_by_core());
        let has_risen = copied != before;
        self.is_note_behind |= has_risen;
        let is_due = !has_risen || self.noted_at.is_none_or(|at| at.elapsed() >= NOTE_GAP);
        if self.is_note_behind && is_due && Instant::now() >= self.note_from {
            (self.noted_at, self.is_note_behind) = (has_risen.then(Instant::now), false);
            let value = postcard::to_stdvec(&Copied(copied.clone())).expect("knowledge always encodes");
            self.note_from = Instant::now() + REST_PER_NOTE_BYTE * value.len().saturating_sub(FREE_NOTE_BYTES) as u32;
            // A full disk refuses it. The next start then counts a little too much.
            let _ = replica.put_notes(vec![Note { name: COPIED.into(), value: Some(value.into()) }]);
        }
        Ok(self.copied.insert(copied).clone())
    }
}
