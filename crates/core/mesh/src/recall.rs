//! Gets back the receipts of a cell's own clients after it has lost its disk, or some of it.
//!
//! A write that it took may have survived at a single cell. So it asks every core cell and neighbour, and until all
//! those of a range have answered, it cannot tell a new token there from a repeat.

use std::collections::BTreeSet;

use cellmesh_crdt::{CellId, Spans, Tier};
use cellmesh_map::{Cell, Map, Range};
use cellmesh_replica::{Receipt, ReceiptCursor, Taker};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Mesh;
use crate::message::Message;

/// The receipts that one poll reads for a peer, and about the most in one answer.
const PAGE_RECEIPTS: usize = 4096;

/// What a cell notes while it may have forgotten tokens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    heard: BTreeSet<CellId>,
    /// Whether the disk is a copy that has reached nobody yet. It may have lost nothing, and serves without knowing.
    is_untested: bool,
}

impl Doubt {
    pub fn of_copy() -> Self {
        Self { is_untested: true, ..Self::default() }
    }
}

/// A search for a peer's receipts: where it goes on, and what it has found.
pub(crate) struct Search(ReceiptCursor, Vec<Receipt>);

impl Mesh {
    /// The cells that this one's lost writes can have gone to, and that have not answered yet.
    pub(crate) fn unheard_witnesses<'a>(&self, map: &'a Map) -> Vec<&'a CellId> {
        let Some(doubt) = &self.notebook.state.doubt else { return Vec::new() };
        let is_witness = |cell: &&Cell| {
            let is_neighbor =
                cell.spec.neighbors.contains(self.name()) || self.identity.spec.neighbors.contains(cell.name());
            (cell.is_core() || is_neighbor) && cell.announced > 0 && !cell.is_retired()
        };
        let witnesses = map.cells().filter(is_witness).map(Cell::name);
        witnesses.filter(|cell| *cell != self.name() && !doubt.heard.contains(*cell)).collect()
    }

    /// Where a token that this cell does not know may still be a repeat.
    pub(crate) fn doubted(&self) -> Spans {
        let (Some(map), Some(doubt)) = (self.map(), &self.notebook.state.doubt) else { return Spans::new() };
        let unheard = self.unheard_witnesses(map);
        let is_doubted = |range: &&Range| {
            unheard.iter().any(|cell| range.member(cell).is_some())
                && !(doubt.is_untested && self.catch_up.serves(range.stretch))
        };
        map.ranges().filter(is_doubted).map(Range::span).collect()
    }

    /// Starts the doubt, or starts it again.
    pub(crate) fn doubt_tokens(&mut self) {
        if self.notebook.state.doubt.replace(Doubt::default()).is_none_or(|earlier| !earlier.heard.is_empty()) {
            self.peers.values_mut().for_each(|peer| peer.is_asked_for_receipts = false);
        }
    }

    /// Asks every linked cell, since a holder may have a write too, and answers those that ask this one.
    pub(crate) fn recall_receipts(&mut self) {
        let searching = self.peers.iter().filter(|(_, peer)| peer.search.is_some());
        for cell in searching.map(|(cell, _)| cell.clone()).collect_vec() {
            self.search(&cell);
        }
        if self.notebook.state.doubt.is_some() && self.replica.health().is_err() {
            return self.wake_by(self.now.uptime + self.config.retry_pause * 10);
        }
        let (Some(map), Some(doubt)) = (self.own_map(), &mut self.notebook.state.doubt) else { return };
        let linked = self.peers.iter_mut().filter(|(_, peer)| peer.disk.is_some());
        let mut unasked = Vec::new();
        for (cell, peer) in linked {
            doubt.is_untested = false;
            if !doubt.heard.contains(cell) && !std::mem::replace(&mut peer.is_asked_for_receipts, true) {
                unasked.push(cell.clone());
            }
        }
        unasked.iter().for_each(|cell| self.send(cell, &Message::Recall(ReceiptCursor::default())));
        if self.unheard_witnesses(&map).is_empty() && self.peers.values().all(|peer| !peer.is_asked_for_receipts) {
            self.notebook.state.doubt = None;
        }
    }

    pub(crate) fn on_recall(&mut self, from: &CellId, start: ReceiptCursor) {
        self.peer_mut(from).search = Some(Search(start, Vec::new()));
    }

    /// Reads one page, so that a long search holds up nothing else.
    fn search(&mut self, cell: &CellId) {
        let Some(Search(start, mut found)) = self.peer_mut(cell).search.take() else { return };
        let page = match self.replica.receipts_from(start, PAGE_RECEIPTS) {
            Ok(page) => page,
            Err(refusal) => return self.close(cell, refusal.to_string()),
        };
        let next = page.get(PAGE_RECEIPTS - 1).map(ReceiptCursor::after);
        found.extend(page.into_iter().filter(|receipt| receipt.taker() == Taker::of(cell)));
        match next.filter(|_| found.len() < PAGE_RECEIPTS) {
            Some(next) => {
                self.peer_mut(cell).search = Some(Search(next, found));
                self.wake_by(self.now.uptime);
            }
            None => self.send(cell, &Message::Receipts(found, next)),
        }
    }

    pub(crate) fn on_receipts(&mut self, from: &CellId, mut receipts: Vec<Receipt>, next: Option<ReceiptCursor>) {
        let Some(map) = self.map().filter(|_| self.peers[from].is_asked_for_receipts) else { return };
        // A field cell may speak only for its own keys.
        if self.peers[from].tier == Tier::Field {
            receipts.retain(|receipt| map.range_at(receipt.position).member(from).is_some());
        }
        if !receipts.is_empty() && self.replica.add_receipts(&receipts).is_err() {
            // It is asked again once the disk has room.
            self.peer_mut(from).is_asked_for_receipts = false;
            return;
        }
        match next {
            Some(next) => self.send(from, &Message::Recall(next)),
            None => {
                self.peer_mut(from).is_asked_for_receipts = false;
                self.notebook.state.doubt.iter_mut().for_each(|doubt| _ = doubt.heard.insert(from.clone()));
            }
        }
    }
}
