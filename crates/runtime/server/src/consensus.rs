//! Runs a core cell's part in Raft over the Raft lane.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::{Buf, Bytes};
use cellmesh_consensus::{Consensus, Options, Transport};
use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::{ClusterId, Map, first_voters};
use cellmesh_net::{HANDSHAKE_TIME_MAX, Handler, Lane, Link, LinkId, Network};
use cellmesh_settings::{CellFolder, CellSettings};
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use crate::spec::spec_of;

/// A call gives up on a cell with no link this soon, so that a proposal moves on to the next voter.
const LINK_WAIT_MAX: Duration = Duration::from_millis(500);

/// A message is one of these bytes, a call's number, and the payload. An empty answer is a refusal.
const REQUEST: u8 = 0;
const ANSWER: u8 = 1;

/// Starts Raft on a core cell. `known` must already hold the map from the cell's disk, if there is one.
pub fn start(
    settings: &CellSettings,
    folder: &CellFolder,
    place: u64,
    network: &Network,
    known: watch::Receiver<Option<Arc<Map>>>,
    canvassed: watch::Receiver<BTreeSet<CellId>>,
) -> Result<Arc<Consensus>> {
    let cells = &settings.cluster.cells;
    let mut first_cells = Vec::from_iter(settings.founders.iter().filter_map(|name| settings.cluster.cell(name)));
    // The first core cells may all have been replaced since.
    if first_cells.iter().all(|cell| cell.tier == Tier::Field) {
        first_cells.extend(cells.iter().filter(|cell| cell.tier == Tier::Core));
    }
    let specs = first_cells.into_iter().map(spec_of).collect::<Result<Vec<_>>>()?;
    let (copies, founders) = (settings.cluster.copies, first_voters(&specs));
    // Voters that all start on empty disks form the same cluster again, so the other cells' data can refill them.
    let cluster = ClusterId(xxh3_64(folder.credentials()?.authority_pem.trim().as_bytes()));
    let is_first_start = known.borrow().is_none() && is_first_start(folder);
    let options = Options {
        me: settings.name.clone(),
        file: folder.data_path().join("raft"),
        place,
        founders: founders.clone(),
        unix_seconds: Box::new(|| std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())),
        first_map: Box::new(move || {
            let map = Map::first(cluster, copies, &specs, &founders);
            if is_first_start { map.finished() } else { map }
        }),
        cells: cells.iter().map(|cell| (cell.name.clone(), cell.tier)).collect(),
        is_first_start,
        canvassed,
        known,
    };
    let calls = Arc::new(Calls {
        network: network.clone(),
        consensus: OnceLock::new(),
        next_number: AtomicU64::new(0),
        waiting: Arc::default(),
    });
    let consensus = Arc::new(Consensus::start(options, calls.clone()).context("reading the Raft file")?);
    calls.consensus.get_or_init(|| Arc::downgrade(&consensus));
    network.add_handler(&[Lane::Raft], calls);
    Ok(consensus)
}

fn is_first_start(folder: &CellFolder) -> bool {
    folder.is_first_start().unwrap_or_else(|error| {
        tracing::warn!(
            %error,
            "this cell could not delete `first-start`, so it cannot tell a new cluster from one that has lost its disks; \
             if the cluster is new, send MESH RESTOREVOTERS once"
        );
        false
    })
}

type Waiting = HashMap<(LinkId, u64), oneshot::Sender<Bytes>>;

struct Calls {
    network: Network,
    consensus: OnceLock<Weak<Consensus>>,
    next_number: AtomicU64,
    waiting: Arc<Mutex<Waiting>>,
}

fn message(kind: u8, number: u64, payload: &[u8]) -> Vec<u8> {
    [&[kind], &number.to_be_bytes()[..], payload].concat()
}

impl Transport for Calls {
    fn call(&self, cell: &CellId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let (network, cell, waiting) = (self.network.clone(), cell.clone(), self.waiting.clone());
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        Box::pin(async move {
            // The dial outlasts this call, for those that follow.
            let dial = tokio::spawn(async move { timeout(HANDSHAKE_TIME_MAX, network.connect(&cell)).await });
            let link = timeout(LINK_WAIT_MAX, dial).await.ok()?.ok()?.ok()?;
            let (sender, answer) = oneshot::channel();
            {
                let mut waiting = waiting.lock();
                waiting.retain(|_, caller| !caller.is_closed());
                waiting.insert((link.id(), number), sender);
            }
            link.send(Lane::Raft, message(REQUEST, number, &request)).then_some(())?;
            answer.await.ok()
        })
    }
}

impl Handler for Calls {
    fn message(&self, link: &Link, _: Lane, mut payload: Bytes) {
        match (link.peer_tier(), payload.try_get_u8(), payload.try_get_u64()) {
            (Tier::Core, Ok(REQUEST), Ok(number)) => {
                let (link, consensus) = (link.clone(), self.consensus.get().and_then(Weak::upgrade));
                tokio::spawn(async move {
                    let answer = consensus?.answer(&payload).await.unwrap_or_default();
                    Some(link.send(Lane::Raft, message(ANSWER, number, &answer)))
                });
            }
            (Tier::Core, Ok(ANSWER), Ok(number)) => {
                if let Some(caller) = self.waiting.lock().remove(&(link.id(), number)) {
                    caller.send(payload).ok();
                }
            }
            _ => link.close("only core cells may use the Raft lane, with whole messages"),
        }
    }

    fn link_down(&self, link: &Link) {
        self.waiting.lock().retain(|(id, _), _| *id != link.id());
    }
}
