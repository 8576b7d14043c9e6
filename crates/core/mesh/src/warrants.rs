//! How a core cell that some cell knows as retired proves that it was admitted again.
//!
//! It may be stolen, so its own word counts for nothing. Core cells therefore give each other *warrants*: "you are in service
//! on my map of this version". A link to a retired one carries only the question for those, until one is later than the retirement.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier, probe};
use cellmesh_map::{Cell, Version};
use cellmesh_replica::Replica;

use crate::local::Local;
use crate::message;
use crate::notebook::{NotebookError, encode, read, write};
pub(crate) use crate::wire::warrants::{Message, Warrant};

const NOTE: &str = "mesh/warrants";

/// Keeps these signatures apart from all else that a cell's key signs.
const PURPOSE: &str = "cellmesh warrant 1";

/// A cell keeps those of several signers, since whoever asks may know a signer as retired too.
const KEPT_MAX: usize = 5;

fn signed_bytes(cell: &CellId, version: Version) -> Vec<u8> {
    encode(&(PURPOSE, cell, version))
}

#[derive(Default)]
pub(crate) struct Warrants {
    /// This cell's own, by signer.
    kept: BTreeMap<CellId, Warrant>,
    is_unsaved: bool,
    /// The version of the last that each linked core cell was given.
    given: BTreeMap<CellId, Version>,
    /// The retired cells that have been asked on their present links, and when. They are no peers.
    pub asked: BTreeMap<CellId, Duration>,
    /// The latest version at which each has proved to be in service.
    proved: BTreeMap<CellId, Version>,
    /// Those that have failed to since the last poll.
    pub refuted: Vec<CellId>,
}

impl Warrants {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        Ok(Self { kept: read(replica, NOTE)?.unwrap_or_default(), ..Self::default() })
    }

    /// Whether it is a retired core cell that has not proved otherwise.
    pub fn doubts(&self, cell: &Cell) -> bool {
        cell.is_core() && cell.is_retired() && self.proved.get(cell.name()).is_none_or(|it| *it <= cell.changed())
    }

    /// Returns whether the link is only for the question.
    pub fn link_up(&mut self, cell: &CellId, local: &mut Local) -> bool {
        let is_doubted = local.map().and_then(|map| map.cell(cell)).is_some_and(|cell| self.doubts(cell));
        if is_doubted {
            self.asked.insert(cell.clone(), local.now.uptime);
            send(cell, Message::Ask, local);
        }
        is_doubted
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.given.remove(cell);
        self.asked.remove(cell);
    }

    pub fn on_message(&mut self, from: &CellId, message: Message, local: &mut Local) {
        match message {
            Message::Ask => send(from, Message::Show(self.kept.values().cloned().collect()), local),
            Message::Give(warrant) if local.peers.get(from).is_some_and(|peer| peer.tier == Tier::Core) => {
                self.keep(from, warrant);
            }
            Message::Show(warrants) if self.asked.contains_key(from) => self.judge(from, &warrants, local),
            Message::Give(_) | Message::Show(_) => {}
        }
    }

    fn keep(&mut self, signer: &CellId, warrant: Warrant) {
        let is_room = self.kept.len() < KEPT_MAX && !self.kept.contains_key(signer);
        let oldest = self.kept.iter().min_by_key(|(other, kept)| (*other != signer, kept.version));
        let replaced =
            oldest.filter(|(_, kept)| !is_room && kept.version < warrant.version).map(|(other, _)| other.clone());
        if replaced.is_some_and(|other| self.kept.remove(&other).is_some()) || is_room {
            self.kept.insert(signer.clone(), warrant);
            self.is_unsaved = true;
        }
    }

    /// The link ends either way. The next one is a whole one, if the cell has proved its claim.
    fn judge(&mut self, cell: &CellId, warrants: &[Warrant], local: &mut Local) {
        let Some((map, keys)) = local.map().zip(local.replica.keys()) else { return };
        let counts = |warrant: &&Warrant| {
            let signer = keys.signer(&signed_bytes(cell, warrant.version), &warrant.signature);
            signer.is_some_and(|(name, tier)| tier == Tier::Core && local.believes(&name, &warrant.signature))
        };
        let latest = warrants.iter().take(KEPT_MAX).filter(counts).map(|warrant| warrant.version).max();
        self.proved.extend(latest.map(|version| (cell.clone(), version)));
        if map.cell(cell).is_some_and(|cell| self.doubts(cell)) {
            probe!("mesh: a retired cell had no warrant");
            self.refuted.push(cell.clone());
            local.close(cell, "it is retired".into());
        } else {
            local.close(cell, "it has proved that it was admitted again, and may link anew".into());
        }
    }

    /// It must come before a map is sent that admits a peer again, so that no cell has such a map and no warrant.
    pub fn give(&mut self, local: &mut Local) {
        let (Some(map), replica) = (local.map().filter(|_| local.is_core()).cloned(), local.replica.clone()) else {
            return;
        };
        let is_due = |cell: &&Cell| {
            let needed = cell.changed().max(map.founded_at());
            cell.is_core() && !cell.is_retired() && self.given.get(cell.name()).is_none_or(|given| *given < needed)
        };
        let cores = local.peers.iter().filter(|(_, peer)| peer.tier == Tier::Core);
        for cell in Vec::from_iter(cores.filter_map(|(cell, _)| map.cell(cell)).filter(is_due)) {
            let (Some(keys), version) = (replica.keys(), map.version()) else { return };
            self.given.insert(cell.name().clone(), version);
            let warrant = Warrant { version, signature: keys.sign(&signed_bytes(cell.name(), version)) };
            send(cell.name(), Message::Give(warrant), local);
        }
    }

    /// What cannot be logged now is tried again at the next poll.
    pub fn save(&mut self, replica: &Replica) {
        self.is_unsaved = self.is_unsaved && write(replica, NOTE, &self.kept).is_err();
    }
}

fn send(to: &CellId, message: Message, local: &mut Local) {
    local.send(to, &message::Message::Warrants(message));
}
