//! The mesh's part in stock: it says who may take from which purse, and fetches stock from other cells.

mod errands;
mod proofs;
mod site;

use std::sync::Arc;

use cellmesh_crdt::{CellId, Vector};
use cellmesh_map::Claim;
use cellmesh_replica::Replica;
use serde::{Deserialize, Serialize};

pub use self::errands::Shortage;
use self::errands::{Errand, Shortages};
pub use self::proofs::Proofs;
use self::proofs::Prover;
use crate::message::{self, Bundle};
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
}

pub(crate) struct Stock {
    prover: Prover,
    shortages: Shortages,
}

impl Stock {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        Ok(Self { prover: Prover::open(replica)?, shortages: Shortages::default() })
    }

    pub fn proofs(&self) -> Arc<Proofs> {
        self.prover.proofs.clone()
    }

    pub fn watches_replica(&self) -> bool {
        self.prover.is_waiting() || !self.shortages.urgent.is_empty()
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.prover.forget(cell);
        self.shortages.forget(cell);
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
        }
        if let Some(map) = self.map().cloned() {
            self.tend_shortages(&map);
        }
    }

    pub(crate) fn on_stock(&mut self, from: &CellId, message: Message) {
        let Some(map) = self.map().cloned() else { return };
        match message {
            Message::Ask(claims) => self.tell_known(&map, from, claims),
            Message::Known(answer) => self.stock.prover.hear(from, answer),
            Message::Seek(errand) if self.may_run_errand(&map, from, &errand) => self.seek(&map, errand),
            Message::Bring(errand) if self.may_run_errand(&map, from, &errand) => self.bring_back(errand),
            Message::Seek(_) | Message::Bring(_) => {}
        }
    }

    fn send_stock(&mut self, to: &CellId, message: Message) {
        self.send(to, &message::Message::Stock(message));
    }
}
