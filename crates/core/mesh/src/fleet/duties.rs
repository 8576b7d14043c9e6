//! Connects the roster to the rest of the mesh, and to the driver.

use cellmesh_crdt::{CellId, Knowledge, Tier};

use super::{Message, Roster, Surroundings};
use crate::attach::Tree;
use crate::local::Local;
use crate::message;

impl Roster {
    pub fn handle_transactions(&mut self, cell: &CellId, transactions: &Knowledge, tree: &Tree, local: &Local) {
        self.with_roster(|roster, around| roster.note_transactions(cell, transactions, around), tree, local);
    }

    /// It must come before the disk can catch up, which ends the suspicion.
    pub fn note_old_disk(&mut self, local: &Local) {
        if local.is_suspect() {
            self.note_restored(&local.identity.spec.name, local.replica.actor(), local.now.unix_ms);
        }
        self.follow_damage(&local.identity.spec.name, &local.replica, local.now.unix_ms);
    }

    pub fn note_known_to(&mut self, cell: &CellId, known: &Knowledge, tree: &Tree, local: &Local) {
        self.with_roster(|roster, around| roster.note_confirmed(cell, known, around), tree, local);
    }

    pub fn on_message(&mut self, from: &CellId, message: Message, tree: &Tree, local: &Local) {
        match message {
            Message::Facts(facts) if local.peers[from].tier == Tier::Core => self.learn(facts, from),
            Message::LostDisks(told) if local.peers[from].tier == Tier::Core => self.learn_lost_disks(&told),
            Message::Memory(word) => self.learn_memory(from, word, local.peers[from].tier),
            Message::Vitals(rows) => {
                let is_in_core = local.is_core() && local.peers[from].tier == Tier::Core;
                self.learn_vitals(from, rows, is_in_core, local.map().map(AsRef::as_ref));
            }
            message => drop(self.with_roster(|roster, around| roster.hear(from, message, around), tree, local)),
        }
    }

    pub fn tend(&mut self, tree: &Tree, local: &mut Local) {
        if let Some(Some(uptime)) = self.with_roster(Roster::poll, tree, local) {
            local.wake_by(uptime);
        }
        for (cell, message) in std::mem::take(&mut self.outbox) {
            local.send(&cell, &message::Message::Fleet(message));
        }
    }

    /// The roster rests until the map has this cell.
    fn with_roster<T>(
        &mut self,
        act: impl FnOnce(&mut Roster, &Surroundings) -> T,
        tree: &Tree,
        local: &Local,
    ) -> Option<T> {
        let map = local.notebook.map.as_ref()?;
        let around = Surroundings {
            own: map.cell(&local.identity.spec.name)?,
            release: local.config.release,
            memory_bytes: local.config.memory_bytes,
            map,
            peers: &local.peers,
            dials: &local.dials,
            hops: tree.hops,
            replica: &local.replica,
            notes: &local.notebook.state,
            known: local.replica.published().knowledge,
            now: local.now,
        };
        Some(act(self, &around))
    }
}
