//! The mesh's part in stock: it says who may take from which purse, and fetches stock from other cells.

mod errands;
mod proofs;
mod site;

use std::collections::BTreeSet;
use std::sync::Arc;

use cellmesh_crdt::{CellId, Vector};
use cellmesh_map::{Change, Map, Range};
use cellmesh_replica::Replica;

pub use self::errands::Shortage;
use self::errands::{Shortages, may_run_errand};
pub use self::proofs::Proofs;
use self::proofs::{Prover, tell_known};
use crate::NotebookError;
use crate::catch_up::CatchUp;
use crate::local::Local;
use crate::message::{self};
use crate::proposals::{Origin, Proposals};
pub(crate) use crate::wire::stock::Message;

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
        self.prover.is_waiting() || self.hands_over()
    }

    pub fn hands_over(&self) -> bool {
        !self.shortages.urgent.is_empty()
    }

    /// Whether this cell must not leave the range yet, because the map does not know that its disk is a copy.
    pub fn must_relist(&self, range: &Range) -> bool {
        self.prover.is_unproven(range)
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.prover.forget(cell);
        self.shortages.forget(cell);
    }

    pub fn handle_shortage(&mut self, shortage: Shortage) -> u64 {
        self.shortages.add(shortage)
    }

    pub fn ended_shortages(&mut self) -> Vec<(u64, Option<Vector>)> {
        std::mem::take(&mut self.shortages.ended)
    }

    pub fn take_urgency(&mut self, local: &Local) -> bool {
        let (known, urgent) = (local.replica.published().knowledge, &mut self.shortages.urgent);
        urgent.extract_if(.., |(span, grants, _)| known.covers(span, grants)).count() > 0
    }

    /// It must be logged before whatever ends the doubt of serving.
    pub fn note_doubts(&mut self, local: &Local) {
        self.prover.note_doubts(local);
    }

    pub fn poll(&mut self, catch_up: &CatchUp, proposals: &mut Proposals, local: &mut Local) {
        self.shortages.urgent.retain(|(.., until)| *until > local.now.uptime);
        if let Some(map) = local.own_map() {
            self.prover.prove(&map, catch_up, local);
            let ended = self.prover.terms_to_end(&map, local.name());
            if !ended.is_empty() && !proposals.has_open(&Origin::Duty) {
                let mut change = Change::Restored(local.name().clone(), ended);
                if map.voters().contains(local.name()) {
                    change = Change::Each(vec![change, Change::AwaitFieldCells]);
                }
                proposals.propose_with_backoff(change, local);
            }
        }
        if let Some(map) = local.map().cloned() {
            self.shortages.tend_shortages(&map, &self.prover, local);
        }
    }

    /// The core cells that this one must reach for the sake of stock.
    pub fn witnesses<'a>(&'a self, map: &'a Map, _: &Local) -> impl Iterator<Item = &'a CellId> {
        self.prover.proofs.awaited.iter().filter(|cell| map.cell(cell).is_some_and(|cell| cell.is_core()))
    }

    pub fn handle_link_stall(&mut self, cell: &CellId, is_stalled: bool) {
        self.shortages.note_stall(cell, is_stalled);
    }

    pub fn take_awaited_cells(&mut self) -> BTreeSet<CellId> {
        std::mem::take(&mut self.shortages.awaited)
    }

    pub fn on_message(&mut self, from: &CellId, message: Message, local: &mut Local) {
        let Some(map) = local.map().cloned() else { return };
        match message {
            Message::Ask(claims) => tell_known(&map, from, claims, local),
            Message::Known(answer) => self.prover.hear(from, answer),
            Message::Seek(errand) if may_run_errand(&map, from, &errand, local) => {
                self.shortages.note_return(&errand);
                self.shortages.seek(&map, errand, local);
            }
            Message::Bring(errand) if may_run_errand(&map, from, &errand, local) => {
                self.shortages.note_return(&errand);
                self.shortages.bring_back(errand, local);
            }
            Message::Seek(_) | Message::Bring(_) => {}
        }
    }
}

fn send_stock(to: &CellId, message: Message, local: &mut Local) {
    local.send(to, &message::Message::Stock(message));
}
