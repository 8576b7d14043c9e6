//! Core cells in one process, joined by calls in memory, with the map passed on as the links would pass it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_consensus::{Consensus, Options, ProposeError, Transport};
use cellmesh_crdt::{CellId, Position, Tier};
use cellmesh_map::{CellSpec, Change, ClusterId, Map, Stretch};
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::watch;

#[derive(Default)]
struct Switchboard {
    running: Mutex<BTreeMap<CellId, Weak<Consensus>>>,
    calls: AtomicU64,
    round_trip: Mutex<Duration>,
    /// The callers and callees that have no link.
    cuts: Mutex<BTreeSet<(CellId, CellId)>>,
}

/// One cell's way to the others.
struct Extension(CellId, Arc<Switchboard>);

impl Transport for Extension {
    fn call(&self, cell: &CellId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let Self(caller, board) = self;
        board.calls.fetch_add(1, Ordering::Relaxed);
        let is_cut = board.cuts.lock().contains(&(caller.clone(), cell.clone()));
        let callee = board.running.lock().get(cell).and_then(Weak::upgrade).filter(|_| !is_cut);
        let round_trip = *board.round_trip.lock();
        Box::pin(async move {
            if !round_trip.is_zero() {
                tokio::time::sleep(round_trip).await;
            }
            callee?.answer(&request).await
        })
    }
}

pub struct Cluster {
    folder: TempDir,
    specs: Vec<CellSpec>,
    switchboard: Arc<Switchboard>,
    known: watch::Sender<Option<Arc<Map>>>,
    pub canvassed: watch::Sender<BTreeSet<CellId>>,
    /// Whether the cells know that they had a map, though they have none.
    pub has_run: bool,
    /// Whether `first-start` is copied in at each start.
    pub renews_first_start: bool,
    pub places: Vec<u64>,
    /// The time of the cells that start next.
    pub unix_seconds: u64,
    cells: Vec<Option<Arc<Consensus>>>,
}

impl Cluster {
    pub fn new(cells: usize) -> Self {
        Self {
            folder: TempDir::new().unwrap(),
            specs: (0..cells).map(|cell| CellSpec::new(&format!("core-{cell}"), Tier::Core)).collect(),
            switchboard: Arc::default(),
            known: watch::Sender::new(None),
            canvassed: watch::Sender::default(),
            has_run: false,
            renews_first_start: false,
            places: vec![0; cells],
            unix_seconds: 1_800_000_000,
            cells: vec![None; cells],
        }
    }

    pub async fn formed(cells: usize) -> Self {
        let mut cluster = Self::new(cells);
        (0..cells).for_each(|cell| cluster.start(cell));
        cluster.until(|cluster| (0..cells.min(5)).all(|cell| cluster.map_at(cell).is_some())).await;
        cluster
    }

    pub fn file(&self, cell: usize) -> PathBuf {
        self.folder.path().join(cell.to_string())
    }

    pub fn start(&mut self, cell: usize) {
        self.start_knowing(cell, self.known.subscribe());
    }

    /// Starts the cell with these maps, instead of those that the links would bring.
    pub fn start_knowing(&mut self, cell: usize, known: watch::Receiver<Option<Arc<Map>>>) {
        let (specs, me) = (self.specs.clone(), self.specs[cell].name.clone());
        let founders: Vec<CellId> = specs.iter().take(5).map(|spec| spec.name.clone()).collect();
        let (voters, unix_seconds) = (founders.clone(), self.unix_seconds);
        let first_map = Box::new(move || Map::first(ClusterId(rand::random()), 3, &specs, &voters));
        let options = Options {
            me: me.clone(),
            file: self.file(cell),
            place: self.places[cell],
            founders,
            cells: self.specs.iter().map(|spec| (spec.name.clone(), spec.tier)).collect(),
            is_first_start: self.renews_first_start || (self.known.borrow().is_none() && !self.has_run),
            canvassed: self.canvassed.subscribe(),
            unix_seconds: Box::new(move || unix_seconds),
            first_map,
            known,
        };
        let extension = Arc::new(Extension(me.clone(), self.switchboard.clone()));
        let consensus = Arc::new(Consensus::start(options, extension).unwrap());
        let (mut committed, known) = (consensus.committed(), self.known.clone());
        tokio::spawn(async move {
            while committed.changed().await.is_ok() {
                let map = committed.borrow().clone();
                let version = |map: &Option<Arc<Map>>| map.as_ref().map(|map| map.version());
                known.send_if_modified(|known| (version(&map) > version(known)).then(|| *known = map).is_some());
            }
        });
        self.switchboard.running.lock().insert(me, Arc::downgrade(&consensus));
        self.cells[cell] = Some(consensus);
    }

    pub async fn stop(&mut self, cell: usize) {
        self.switchboard.running.lock().remove(&self.specs[cell].name);
        let consensus = self.cells[cell].take().unwrap();
        self.until(|_| Arc::strong_count(&consensus) == 1).await;
    }

    pub async fn wipe(&mut self, cell: usize) {
        self.stop(cell).await;
        std::fs::remove_file(self.file(cell)).unwrap();
    }

    pub fn cell(&self, cell: usize) -> &Consensus {
        self.cells[cell].as_ref().unwrap()
    }

    pub fn names(&self, cells: &[usize]) -> Vec<CellId> {
        cells.iter().map(|cell| self.specs[*cell].name.clone()).collect()
    }

    pub fn map_at(&self, cell: usize) -> Option<Arc<Map>> {
        self.cell(cell).committed().borrow().clone()
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        *self.switchboard.round_trip.lock() = round_trip;
    }

    pub fn separate(&self, one: usize, other: usize) {
        let [one, other] = [one, other].map(|cell| self.specs[cell].name.clone());
        self.switchboard.cuts.lock().extend([(one.clone(), other.clone()), (other, one)]);
    }

    pub fn heal(&self) {
        self.switchboard.cuts.lock().clear();
    }

    pub fn calls(&self) -> u64 {
        self.switchboard.calls.load(Ordering::Relaxed)
    }

    /// Makes a change that leaves a mark of its own in the map.
    pub async fn mark(&self, cell: usize, mark: u64) -> Result<u64, ProposeError> {
        let stretch = Stretch { start: Position(mark * 2), end: Position(mark * 2) };
        self.cell(cell).propose(Change::Priority(stretch, mark as i64)).await
    }

    /// Waits until the cell's own Raft state holds exactly the marks from 1 to this one.
    pub async fn until_marked(&self, cell: usize, last: i64) {
        let marked = |map: Arc<Map>| map.priorities().map(|(_, mark)| mark).eq(1..=last);
        self.until(|cluster| cluster.map_at(cell).is_some_and(marked)).await;
    }

    pub async fn until(&self, done: impl Fn(&Self) -> bool) {
        let wait = async {
            while !done(self) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait).await.expect("the cluster never got there");
    }
}
