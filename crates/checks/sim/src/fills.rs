//! Drives fills as the server does.

use cellmesh_crdt::Spans;
use cellmesh_fill::{Config, Role};

use crate::driver::Task;
use crate::network::SimLane;
use crate::world::World;

/// Most seeds stream even a few rows, in many pieces and chunks. The rest leave all to frames.
pub(crate) fn config(seed: u64) -> Config {
    let Some(&piece_bytes) = [100, 300, 1000, 5000, 1 << 20].get(seed as usize % 7) else { return Config::default() };
    Config {
        span_bytes_min: 1,
        piece_bytes_min: piece_bytes,
        piece_bytes_max: piece_bytes,
        chunk_bytes: 1 + seed as usize / 7 % 200,
        receipts_per_read: 1 + seed as usize % 11,
        credit_bytes: 400,
        ..Config::default()
    }
}

impl World {
    pub(crate) fn offer_fill(&mut self, cell: usize, peer: usize, spans: Option<Spans>) {
        self.cells[cell].ends.get(&peer).inspect(|end| end.fill.set_offered(spans));
        Role::BOTH.into_iter().for_each(|role| self.run_at(cell, Task::Fill(peer, role), self.now));
    }

    /// Lets one role of a cell's link do one message's work.
    pub fn poll_fill(&mut self, cell: usize, peer: usize, role: Role) {
        (role == Role::Take).then(|| self.look_at_reserved_keys(cell));
        let Some(end) = self.cells[cell].ends.get(&peer) else { return };
        let queued_bytes = self.limits.path(end.bulk_free_at.saturating_sub(self.now)).queued_bytes;
        let step = end.fill.poll(role, queued_bytes, self.clock(cell)).expect("core cells keep to the protocol");
        step.messages.into_iter().for_each(|message| self.send(cell, peer, SimLane::Fill, message));
        self.run_again(cell, Task::Fill(peer, role), step.again);
        for other in Vec::from_iter(self.cells[cell].ends.keys().copied().filter(|_| step.has_released)) {
            self.run_at(cell, Task::Receive(other), self.now);
        }
    }
}
