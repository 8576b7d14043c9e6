//! What sessions need from the rest of the cell, beyond its replica and its view.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Now, Position, Vector};
use cellmesh_map::Change;
use cellmesh_mesh::{Fleet, ProposalError, Shortage};
use serde_json::{Map, Value};

use crate::FlushEvent;

/// A result that comes later. Sessions poll it themselves, so it must not need a runtime's thread.
pub type Pending<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// The cell around the sessions.
pub trait Host: Send + Sync {
    /// Proposes an operator's change, and ends once this cell's map has it. Only core cells are asked.
    fn propose(&self, change: Change) -> Pending<Result<(), ProposalError>>;

    /// After the loss of their majority, makes the core cells in reach the map's voters, and returns them.
    fn restore_voters(&self) -> Pending<Result<Vec<CellId>, &'static str>>;

    /// What is known of every cell. Unless the host keeps track of that, it is nothing.
    fn fleet(&self) -> Arc<Fleet> {
        Arc::default()
    }

    /// The same for people, with what only this cell knows of itself.
    fn fleet_as_shown(&self) -> Arc<Fleet> {
        self.fleet()
    }

    /// Says that an operator gave a hold in these words, so that `MESH FLEET` can name it.
    fn note_hold(&self, _what: &str) {}

    /// Gives up, at every cell, the writes that went with this cell's lost disks.
    fn accept_loss(&self, _cell: &CellId) {}

    /// Whether every address of the cluster is on loopback, as in a trial on one machine. A host with none says yes.
    fn is_on_loopback(&self) -> bool {
        true
    }

    /// Says what has become of a flush that this user sent from this address.
    fn note_flush(&self, _user: &str, _address: &str, _event: FlushEvent) {}

    /// A new reading of the uptime, during a turn that began at this time. Unless the host has a clock, turns take none.
    fn uptime(&self, turn: Now) -> Duration {
        turn.uptime
    }

    /// The fields of `MESH STATUS` that describe links and backlogs.
    fn status(&self) -> Map<String, Value>;

    /// The memory that the cell's process uses.
    fn memory_bytes(&self) -> u64;

    /// The processor time that it has taken in its own code, and in the system's.
    fn processor_time(&self) -> [Duration; 2] {
        Default::default()
    }

    /// The linked cells that have confirmed all this as being on their disks.
    fn cells_covering(&self, knowledge: &Knowledge) -> Vec<CellId>;

    /// All that a linked cell has confirmed so. Unless the host says, it is nothing.
    fn confirmed_by(&self, _cell: &CellId) -> Knowledge {
        Knowledge::default()
    }

    /// Whether links bring this cell's writes to other homes by themselves. A test may move them by hand instead.
    fn sends_writes(&self) -> bool {
        true
    }

    /// Says that `MULTI` has run here on a key with a hash tag, which the balancer must then keep whole.
    fn note_transaction(&self, position: Position);

    /// Says that a transaction or a script has run here on these keys, which more core cells might not hold together.
    fn note_mixed_tags(&self, _keys: [&[u8]; 2]) {}

    /// Says that so many popped elements of this key have not gone back, and whether they never will.
    fn note_unreturned(&self, _key: &[u8], _count: usize, _reason: &str, _is_given_up: bool) {}

    /// Asks the cells in reach for stock, and ends with the writes that hand it over. Unless the host does that, none do.
    fn fetch_stock(&self, _shortage: Shortage) -> Pending<Option<Vector>> {
        Box::pin(async { None })
    }

    /// Asks for saved writes to be sent on at once, because a client waits for that.
    fn hurry(&self);

    /// The same for one linked cell. Unless the host tells links apart, it is for all.
    fn hurry_to(&self, _cell: &CellId) {
        self.hurry();
    }
}
