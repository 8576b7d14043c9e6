//! Passes the records of a courier file from the core cell where it is unpacked to the homes of its ranges.
//!
//! One record is under way on a link at a time, and the home answers once it has the record on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use cellmesh_courier::Record;
use cellmesh_crdt::{CellId, Spans, Tier};
use cellmesh_map::Map;
use cellmesh_net::{Handler, Lane, Link, LinkId, Network, Want};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::intake::{Intake, Merged, Share};

/// A record holds a value of any size, so it crosses in pieces.
const PIECE_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    /// More of a share and its record.
    Piece {
        bytes: &'a [u8],
        is_last: bool,
    },
    Answer(Result<Merged, String>),
}

#[derive(Clone)]
pub(crate) struct Passing {
    network: Network,
    exchange: Arc<Exchange>,
}

struct Exchange {
    intake: Intake,
    /// The pieces that have come over each link.
    arriving: Mutex<BTreeMap<LinkId, Vec<u8>>>,
    /// Who waits for an answer over each link.
    asked: Mutex<BTreeMap<LinkId, oneshot::Sender<Result<Merged, String>>>>,
    /// Who waits to hear that a dial failed, which dropping the sender tells.
    dialing: Mutex<BTreeMap<CellId, oneshot::Sender<()>>>,
}

impl Passing {
    pub fn start(network: &Network, intake: Intake) -> Self {
        let (arriving, asked, dialing) = Default::default();
        let exchange = Arc::new(Exchange { intake, arriving, asked, dialing });
        network.add_handler(&[Lane::Courier], exchange.clone());
        Self { network: network.clone(), exchange }
    }

    pub(super) fn is_core(&self) -> bool {
        self.network.identity().tier == Tier::Core
    }

    /// For one file.
    pub(super) fn homes(&self) -> Homes<'_> {
        Homes { passing: self, links: BTreeMap::new(), out_of_reach: BTreeSet::new() }
    }

    /// Has the home at the other end merge a share.
    pub(super) fn pass(&self, link: &Link, share: &Share, record: &Record) -> Result<Merged> {
        let (sender, answer) = oneshot::channel();
        self.exchange.asked.lock().insert(link.id(), sender);
        let whole = postcard::to_stdvec(&(share, record))?;
        let last = whole.len().div_ceil(PIECE_BYTES) - 1;
        let send_piece = |(index, bytes)| send(link, &Message::Piece { bytes, is_last: index == last });
        if !whole.chunks(PIECE_BYTES).enumerate().all(send_piece) {
            self.exchange.asked.lock().remove(&link.id());
        }
        let answer = answer.blocking_recv().with_context(|| format!("the link to {} broke", link.peer()))?;
        answer.map_err(|reason| anyhow!("{} refused the data: {reason}", link.peer()))
    }

    /// The link to a cell, unless a dial fails first.
    fn dial(&self, cell: &CellId) -> Option<(Link, Want)> {
        let (sender, failed) = oneshot::channel();
        self.exchange.dialing.lock().insert(cell.clone(), sender);
        self.exchange.intake.runtime.block_on(async {
            let want = self.network.want(cell);
            tokio::select! {
                link = self.network.connect(cell) => Some((link, want)),
                _ = failed => None,
            }
        })
    }
}

fn send(link: &Link, message: &Message) -> bool {
    link.send(Lane::Courier, postcard::to_stdvec(message).expect("a message always encodes"))
}

/// The homes that one file goes to. Each range keeps to one, so that its receipts arrive ahead of its writes.
pub(super) struct Homes<'a> {
    passing: &'a Passing,
    /// Each with the ranges that go over it.
    links: BTreeMap<CellId, (Link, Want, Spans)>,
    out_of_reach: BTreeSet<CellId>,
}

impl Homes<'_> {
    pub fn used(self) -> Vec<CellId> {
        self.links.into_keys().collect()
    }

    /// The links that the spans go over, and what is left because no home is in reach.
    pub fn share_out(&mut self, map: &Map, spans: &Spans) -> (Vec<(Link, Spans)>, Spans) {
        let (me, mut unreached) = (self.passing.network.identity().name, Spans::new());
        for range in map.ranges_over(spans) {
            if !self.links.values().any(|(.., taken)| taken.overlaps(&range.span())) {
                let mut homes = Vec::from_iter(range.active_homes().filter(|home| **home != me));
                homes.sort_by_key(|home| self.passing.network.link(home).is_none());
                match homes.into_iter().find(|home| self.reach(home)).and_then(|home| self.links.get_mut(home)) {
                    Some((.., taken)) => taken.insert(range.span()),
                    None => unreached.insert(range.span()),
                }
            }
        }
        let shares = self.links.values().map(|(link, _, taken)| (link.clone(), taken & spans));
        (shares.filter(|(_, spans)| !spans.is_empty()).collect(), unreached)
    }

    /// Returns whether there is a link to the home. Each is dialed once.
    fn reach(&mut self, home: &CellId) -> bool {
        if !self.links.contains_key(home) && !self.out_of_reach.contains(home) {
            match self.passing.dial(home) {
                Some((link, want)) => _ = self.links.insert(home.clone(), (link, want, Spans::new())),
                None => _ = self.out_of_reach.insert(home.clone()),
            }
        }
        self.links.contains_key(home)
    }
}

impl Exchange {
    fn merge(&self, link: &Link, whole: Vec<u8>) {
        let (intake, link) = (self.intake.clone(), link.clone());
        self.intake.runtime.spawn_blocking(move || {
            let merge = || {
                let (share, record): (Share, Record) = postcard::from_bytes(&whole)?;
                intake.merge(&share, &record.checked()?)
            };
            send(&link, &Message::Answer(merge().map_err(|error| format!("{error:#}"))));
        });
    }
}

impl Handler for Exchange {
    fn message(&self, link: &Link, _: Lane, message: Bytes) {
        match postcard::from_bytes(&message) {
            _ if link.peer_tier() != Tier::Core => link.close("only a core cell may pass on a courier file"),
            Ok(Message::Piece { bytes, is_last }) => {
                let mut arriving = self.arriving.lock();
                arriving.entry(link.id()).or_default().extend_from_slice(bytes);
                if is_last && let Some(whole) = arriving.remove(&link.id()) {
                    self.merge(link, whole);
                }
            }
            Ok(Message::Answer(answer)) => _ = self.asked.lock().remove(&link.id()).map(|asker| asker.send(answer)),
            Err(error) => link.close(error),
        }
    }

    fn dial_failed(&self, cell: &CellId) {
        self.dialing.lock().remove(cell);
    }

    fn link_down(&self, link: &Link) {
        self.arriving.lock().remove(&link.id());
        self.asked.lock().remove(&link.id());
    }
}

#[cfg(test)]
mod samples {
    use super::*;

    #[test]
    fn the_wire_agrees_with_its_saved_samples() {
        let passing = cellmesh_samples::Samples::default().message::<Message>("passing").message::<Share>("share");
        passing.message::<cellmesh_courier::Label>("label").message::<Record>("record").check("courier");
    }
}
