//! Connects the roster to the rest of the mesh, and to the driver.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Now, Tier};

use super::{Fleet, LinkBacklog, Message, Roster, Surroundings};
use crate::{Mesh, message};

impl Mesh {
    /// What is known of every cell, as of the last poll.
    pub fn fleet(&self) -> &Arc<Fleet> {
        &self.roster.fleet
    }

    /// Whether the next poll wants [`handle_link_reading`](Self::handle_link_reading) for each link first.
    pub fn wants_link_readings(&self, now: Now) -> bool {
        self.roster.is_reading_due(now.uptime)
    }

    /// The link to this cell has this backlog, and the cell has confirmed this as being on its disk.
    pub fn handle_link_reading(&mut self, cell: &CellId, backlog: LinkBacklog, confirmed: &Knowledge) {
        self.roster.note_backlog(cell, backlog, self.now);
        self.note_known_to(cell, confirmed);
    }

    /// The link to this cell is about to end or be replaced, and may have brought parts of these transactions.
    pub fn handle_transactions(&mut self, cell: &CellId, transactions: &Knowledge) {
        self.with_roster(|roster, around| roster.note_transactions(cell, transactions, around));
    }

    /// The link to this cell is about to end, and has brought nothing for this long.
    pub fn handle_silence(&mut self, cell: &CellId, silence: Duration, now: Now) {
        self.set_time(now);
        self.roster.note_last_byte(cell, self.now.unix_ms.saturating_sub(silence.as_millis() as u64));
    }

    /// Some hold was given as this hash tag, such as `{east}`. The map has only its positions.
    pub fn handle_tag(&mut self, tag: &str) {
        self.roster.name_tag(tag);
    }

    /// An operator gives up the writes that went with this cell's lost disks.
    pub fn handle_accepted_loss(&mut self, cell: &CellId) {
        self.roster.accept_loss(cell);
    }

    /// It must come before the disk can catch up, which ends the suspicion.
    pub(crate) fn note_old_disk(&mut self) {
        if self.is_suspect() {
            self.roster.note_restored(&self.identity.spec.name, self.replica.actor(), self.now.unix_ms);
        }
    }

    pub(crate) fn note_known_to(&mut self, cell: &CellId, known: &Knowledge) {
        self.with_roster(|roster, around| roster.note_known(cell, known, around));
    }

    pub(crate) fn on_fleet(&mut self, from: &CellId, message: Message) {
        match message {
            Message::Facts(facts) if self.peers[from].tier == Tier::Core => self.roster.learn(facts, from),
            Message::LostDisks(told) if self.peers[from].tier == Tier::Core => self.roster.learn_lost_disks(&told),
            message => drop(self.with_roster(|roster, around| roster.hear(from, message, around))),
        }
    }

    pub(crate) fn tend_fleet(&mut self) {
        if let Some(Some(uptime)) = self.with_roster(Roster::poll) {
            self.wake_by(uptime);
        }
        for (cell, message) in std::mem::take(&mut self.roster.outbox) {
            self.send(&cell, &message::Message::Fleet(message));
        }
    }

    /// The roster rests until the map has this cell.
    fn with_roster<T>(&mut self, act: impl FnOnce(&mut Roster, &Surroundings) -> T) -> Option<T> {
        let map = self.notebook.map.as_ref()?;
        let around = Surroundings {
            own: map.cell(&self.identity.spec.name)?,
            map,
            peers: &self.peers,
            dials: &self.dials,
            hops: self.tree.hops,
            replica: &self.replica,
            known: self.replica.published().knowledge,
            now: self.now,
        };
        Some(act(&mut self.roster, &around))
    }
}
