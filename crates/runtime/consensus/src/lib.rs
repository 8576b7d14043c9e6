//! Raft among the map's voters, on openraft.
//!
//! No read, write or merge waits for this crate. It is silent while the map does not change: there are no
//! heartbeats, and an election is held only when a proposal finds no leader.

mod duties;
mod founding;
mod ledger;
mod log;
mod machine;
mod message;
mod node;
mod pace;
mod propose;
mod remote_voter;
#[cfg(test)]
mod samples;
mod types;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::{Change, Map, Refusal};
use futures_util::future::BoxFuture;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::node::Node;
use crate::types::Command;

/// Carries requests to other core cells, which hand them to [`Consensus::answer`].
pub trait Transport: Send + Sync + 'static {
    /// The cell's answer, or nothing if the link failed. The caller sets the time limit.
    fn call(&self, cell: &CellId, request: Bytes) -> BoxFuture<'static, Option<Bytes>>;
}

/// What a core cell needs to take part.
pub struct Options {
    /// This cell.
    pub me: CellId,
    /// The file that holds this cell's vote and log.
    pub file: PathBuf,
    /// Names the files that the cell runs on: a copy of them has another.
    pub place: u64,
    /// The first voters. The cluster forms when they all meet and no cell turns up with a map.
    pub founders: Vec<CellId>,
    /// Every cell that this one's settings name.
    pub cells: BTreeMap<CellId, Tier>,
    /// Whether this cell is sure that it has never had a map.
    pub is_first_start: bool,
    /// The linked cells that have said that they have no later map than this one.
    pub canvassed: watch::Receiver<BTreeSet<CellId>>,
    /// The time, by which a founding of the voters is told from another that began with the same map.
    pub unix_seconds: Box<dyn Fn() -> u64 + Send + Sync>,
    /// Makes the first map.
    pub first_map: Box<dyn Fn() -> Map + Send + Sync>,
    /// The newest map that this cell has from its disk or its links.
    pub known: watch::Receiver<Option<Arc<Map>>>,
}

/// Why a change was not made.
#[derive(Debug, thiserror::Error)]
pub enum ProposeError {
    /// The map does not allow it.
    #[error(transparent)]
    Refused(Refusal),
    /// It may still be made, if a majority had it before the time ran out.
    #[error("no majority of the map's voters is in reach")]
    NoMajority,
}

/// One core cell's part in Raft. Dropping it ends that part.
pub struct Consensus {
    node: Arc<Node>,
    duties: JoinHandle<()>,
}

impl Consensus {
    /// Reads the file and starts the background duties on the current tokio runtime.
    pub fn start(options: Options, transport: Arc<dyn Transport>) -> io::Result<Self> {
        let node = Arc::new(Node::open(options, transport)?);
        Ok(Self { duties: tokio::spawn(duties::run(node.clone())), node })
    }

    /// The latest map that Raft has applied here. After a restart it may lag behind the map that the cell knows.
    pub fn committed(&self) -> watch::Receiver<Option<Arc<Map>>> {
        self.node.committed.subscribe()
    }

    /// If this cell votes just now: the voters of which it needs a majority, in two sets while those are changing.
    pub fn electorate(&self) -> Vec<Vec<CellId>> {
        let greeting = self.node.greeting();
        let votes = greeting.is_voter() && self.node.raft().is_some() && !self.node.ledger().has_failed();
        let sets = greeting.voters.iter().filter(|_| votes);
        sets.map(|set| set.iter().map(|id| id.cell.clone()).collect()).collect()
    }

    /// The generation, term and index at which this cell's log ends. It votes for no cell whose log ends earlier.
    pub fn log_end(&self) -> [u64; 3] {
        let (group, last) = machine::log_end(&self.node.ledger().saved());
        let (term, index) = last.map(|last| (last.leader_id.term, last.index)).unwrap_or_default();
        [group.map_or(0, |group| group.generation), term, index]
    }

    /// Has a voter find out whether its disk still takes a vote. Until it does, the [electorate](Self::electorate) is empty.
    pub fn doubt_disk(&self) {
        self.node.doubts_disk.store(true, Ordering::Relaxed);
    }

    /// Has the voters make a change, and returns the map's version after it. A retry inside may apply it twice.
    pub async fn propose(&self, change: Change) -> Result<u64, ProposeError> {
        self.node.submit(Command::Change(change)).await
    }

    /// After the loss of a majority or of every map, makes the core cells in reach the voters, and returns them.
    pub async fn restore_voters(&self) -> Result<Vec<CellId>, &'static str> {
        self.node.restore_voters().await
    }

    /// Answers another core cell's request. Returns nothing for one that cannot be read.
    pub async fn answer(&self, request: &[u8]) -> Option<Bytes> {
        self.node.answer(request).await
    }
}

impl Drop for Consensus {
    fn drop(&mut self) {
        self.duties.abort();
        self.node.end_life();
    }
}
