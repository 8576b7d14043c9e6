//! The mesh's part in stock: it says who may take from which purse, and fetches stock from other cells.

mod errands;
mod lost_homes;
mod proofs;
mod site;

use std::collections::BTreeSet;
use std::sync::Arc;

use cellmesh_crdt::{CellId, Vector};
use cellmesh_map::{Change, Claim, Map, Range};
use cellmesh_replica::Replica;
use serde::{Deserialize, Serialize};

pub use self::errands::Shortage;
use self::errands::{Errand, Shortages};
use self::lost_homes::{Statement, Statements};
pub use self::proofs::Proofs;
use self::proofs::Prover;
use crate::message::{self, Bundle};
use crate::proposals::Origin;
use crate::{Mesh, NotebookError};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// What do you know of these ranges? You have a map of at least these versions.
    Ask(Vec<Claim>),
    /// The answer.
    Known(Bundle<Claim>),
    /// Say what you could spare, and pass this on.
    Seek(Errand),
    /// Hand over what you offered, and pass this back.
    Bring(Errand),
    /// Pass these on to a home or, if you are one, tell the map once you know as much.
    State(Vec<Statement>),
}

pub(crate) struct Stock {
    prover: Prover,
    shortages: Shortages,
    statements: Statements,
}

impl Stock {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        Ok(Self { prover: Prover::open(replica)?, shortages: Shortages::default(), statements: Statements::default() })
    }

    pub fn proofs(&self) -> Arc<Proofs> {
        self.prover.proofs.clone()
    }

    pub fn watches_replica(&self) -> bool {
        self.prover.is_waiting() || !self.shortages.urgent.is_empty() || !self.statements.is_empty()
    }

    /// Whether this cell must not leave the range yet, because the map does not know that its disk is a copy.
    pub fn must_relist(&self, range: &Range) -> bool {
        self.prover.is_unproven(range)
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.prover.forget(cell);
        self.shortages.forget(cell);
        self.statements.forget(cell);
    }
}

impl Mesh {
    /// Begins to fetch stock for a client, and returns the number that [`Self::ended_shortages`] will name it by.
    pub fn handle_shortage(&mut self, shortage: Shortage) -> u64 {
        self.stock.shortages.add(shortage)
    }

    /// The shortages that have ended since the last call, each with the writes that bring the stock, if any do.
    pub fn ended_shortages(&mut self) -> Vec<(u64, Option<Vector>)> {
        std::mem::take(&mut self.stock.shortages.ended)
    }

    /// Whether writes that a client waits for have been saved since the last call, and should be sent at once.
    pub fn take_urgency(&mut self) -> bool {
        let (known, urgent) = (self.replica.published().knowledge, &mut self.stock.shortages.urgent);
        urgent.extract_if(.., |(span, grants, _)| known.covers(span, grants)).count() > 0
    }

    pub(crate) fn tend_stock(&mut self) {
        self.stock.shortages.urgent.retain(|(.., until)| *until > self.now.uptime);
        if let Some(map) = self.own_map() {
            self.prove(&map);
            self.account_for_lost_homes(&map);
        }
        if let Some(map) = self.map().cloned() {
            self.tend_shortages(&map);
        }
    }

    fn account_for_lost_homes(&mut self, map: &Map) {
        let (name, mut statements) = (self.name().clone(), std::mem::take(&mut self.stock.statements));
        statements.follow(map, &name, &self.replica);
        let is_in_reach = |cell: &CellId, version| self.is_trusted(map, cell) && self.peers[cell].version() >= version;
        for (cell, mail) in statements.route(map, &name, is_in_reach) {
            self.send_stock(&cell, Message::State(mail));
        }
        if self.is_core() && !self.proposals.has_open(&Origin::Duty) {
            let restored = self.stock.prover.terms_to_end(map, &name);
            let heard = statements.covered(map, &name, &self.replica.published().knowledge);
            let change = match (restored.is_empty(), heard.is_empty()) {
                (false, _) => Some(Change::Restored(name, restored)),
                (true, is_idle) => (!is_idle).then_some(Change::HeardOut(heard)),
            };
            change.map(|change| self.open_proposal(change, Origin::Duty));
        }
        self.stock.statements = statements;
    }

    /// The core cells that this one must reach for the sake of stock.
    pub(crate) fn stock_witnesses<'a>(&'a self, map: &'a Map) -> impl Iterator<Item = &'a CellId> {
        let awaited =
            self.stock.prover.proofs.awaited.iter().filter(|cell| map.cell(cell).is_some_and(|cell| cell.is_core()));
        awaited.chain(self.stock.statements.homes_to_tell(map, self.name()))
    }

    /// Whether the present link to this cell has left something unanswered for a while.
    pub fn handle_link_stall(&mut self, cell: &CellId, is_stalled: bool) {
        self.stock.shortages.note_stall(cell, is_stalled);
    }

    /// The cells that the last poll sent something to which a client waits for. Their links should report a stall soon.
    pub fn take_awaited_cells(&mut self) -> BTreeSet<CellId> {
        std::mem::take(&mut self.stock.shortages.awaited)
    }

    pub(crate) fn on_stock(&mut self, from: &CellId, message: Message) {
        let Some(map) = self.map().cloned() else { return };
        match message {
            Message::Ask(claims) => self.tell_known(&map, from, claims),
            Message::Known(answer) => self.stock.prover.hear(from, answer),
            Message::State(statements) if self.is_trusted(&map, from) => {
                self.stock.statements.hear(&map, from, statements)
            }
            Message::Seek(errand) if self.may_run_errand(&map, from, &errand) => {
                self.stock.shortages.note_return(&errand);
                self.seek(&map, errand);
            }
            Message::Bring(errand) if self.may_run_errand(&map, from, &errand) => {
                self.stock.shortages.note_return(&errand);
                self.bring_back(errand);
            }
            Message::State(_) | Message::Seek(_) | Message::Bring(_) => {}
        }
    }

    fn send_stock(&mut self, to: &CellId, message: Message) {
        self.send(to, &message::Message::Stock(message));
    }
}
