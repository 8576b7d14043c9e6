//! Running a read over keys that no one cell holds together.

use cellmesh_crdt::{Actor, Closing, Key, Unit, Vector};
use cellmesh_resp::Reply;
use serde::{Deserialize, Serialize};

use crate::Command;
use crate::kind::for_each_unit;
use crate::lost::Needs;
use crate::memory_key::{MemoryKey, Surroundings};

/// All of one key, which reads anywhere as it did at the cell and the time that it was copied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCopy {
    units: Vec<Unit>,
    closings: Vec<Closing>,
    actor: Actor,
    clock_ms: u64,
}

impl KeyCopy {
    /// Copies a locked key.
    pub fn of(key: &mut dyn Key) -> Self {
        Needs::All.check(key);
        let mut units = Vec::new();
        for_each_unit(key, b"", |unit| units.push(unit.clone()));
        Self { units, closings: key.closings().to_vec(), actor: key.actor(), clock_ms: key.clock_ms() }
    }

    fn into_key(self) -> MemoryKey {
        let Self { units, closings, actor, clock_ms } = self;
        let (closings, seen) = (closings.into_iter().collect(), Vector::default());
        let mut key =
            MemoryKey::new(Surroundings { actor, seen, closings, clock_ms, hybrid_time_ms: 0, names_made: 0 });
        units.into_iter().for_each(|unit| key.replace_unit(unit));
        key
    }
}

impl Command {
    /// Runs a read on copies of the keys that [`Self::keys`] names, in that order.
    pub fn run_on_copies(&self, args: &[&[u8]], copies: Vec<KeyCopy>) -> Reply {
        assert!(!self.is_write, "a write to a copy would be lost");
        let mut keys: Vec<_> = copies.into_iter().map(KeyCopy::into_key).collect();
        self.run(args, &mut keys.iter_mut().map(|key| key as &mut dyn Key).collect::<Vec<_>>())
    }
}
