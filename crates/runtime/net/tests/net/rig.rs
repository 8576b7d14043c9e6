//! Cells that have only a network.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{CellId, Tier};
use cellmesh_net::{Handler, Lane, Link, LinkId, Loan, Network};
use cellmesh_settings::{CellEntry, CellFolder, ClusterFile, Credentials, provision};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq)]
pub enum Event {
    Up(LinkId),
    Message(Lane, Bytes),
    Ready(Lane),
    Stalled(bool),
    Down(LinkId),
}

struct Recorder(mpsc::UnboundedSender<Event>, mpsc::UnboundedSender<Loan>);

impl Handler for Recorder {
    fn link_up(&self, link: &Link) {
        _ = self.0.send(Event::Up(link.id()));
    }

    fn message(&self, _: &Link, lane: Lane, message: Bytes) {
        _ = self.0.send(Event::Message(lane, message));
    }

    fn borrow(&self, loan: Loan) {
        _ = self.1.send(loan);
    }

    fn lane_ready(&self, _: &Link, lane: Lane) {
        _ = self.0.send(Event::Ready(lane));
    }

    fn stall_changed(&self, link: &Link) {
        _ = self.0.send(Event::Stalled(link.is_stalled()));
    }

    fn link_down(&self, link: &Link) {
        _ = self.0.send(Event::Down(link.id()));
    }
}

/// The folders of the core cells `a` and `b` and the field cell `ship`.
pub struct Cluster(pub TempDir);

impl Cluster {
    pub fn new() -> Self {
        let cell = |(number, (name, tier)): (usize, (&str, Tier))| CellEntry {
            peer: format!("127.0.1.{number}:1").parse().ok(),
            ..CellEntry::new(name.into(), tier, format!("127.0.1.{number}:2").parse().unwrap())
        };
        let cells = [("a", Tier::Core), ("b", Tier::Core), ("ship", Tier::Field), ("truck", Tier::Field)]
            .into_iter()
            .enumerate()
            .map(cell);
        let out = tempfile::tempdir().unwrap();
        provision(&ClusterFile { cells: cells.collect(), ..ClusterFile::default() }, out.path()).unwrap();
        Self(out)
    }

    pub fn credentials(&self, name: &str) -> Credentials {
        CellFolder::new(self.0.path().join(name)).credentials().unwrap()
    }

    pub async fn start(&self, name: &str) -> Node {
        let network = Network::new(&self.credentials(name), Default::default()).unwrap();
        let (sender, events) = mpsc::unbounded_channel();
        let (lender, loans) = mpsc::unbounded_channel();
        network.add_handler(&Lane::ALL, Arc::new(Recorder(sender, lender)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        network.start(Some(Box::pin(async { listener })));
        Node { name: name.into(), network, address, events, loans }
    }
}

pub struct Node {
    pub name: CellId,
    pub network: Network,
    pub address: SocketAddr,
    events: mpsc::UnboundedReceiver<Event>,
    /// They get no turn unless a test gives them one.
    pub loans: mpsc::UnboundedReceiver<Loan>,
}

impl Node {
    pub async fn next(&mut self) -> Event {
        tokio::time::timeout(PATIENCE, self.events.recv()).await.expect("no event came").unwrap()
    }

    pub async fn next_message(&mut self) -> (Lane, Bytes) {
        loop {
            if let Event::Message(lane, message) = self.next().await {
                return (lane, message);
            }
        }
    }

    pub async fn connect(&self, other: &Node) -> Link {
        self.network.set_address(&other.name, other.address);
        tokio::time::timeout(PATIENCE, self.network.connect(&other.name)).await.expect("no link came")
    }

    /// Waits until a dial has failed with these words.
    pub async fn fails_with(&self, words: &str) {
        let failed = async {
            while !self.network.peers().into_iter().flat_map(|peer| peer.failure).any(|failure| failure.contains(words))
            {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let result = tokio::time::timeout(PATIENCE, failed).await;
        assert!(result.is_ok(), "expected `{words}`, but found {:?}", self.network.peers());
    }
}
