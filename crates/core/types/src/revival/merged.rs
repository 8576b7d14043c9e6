//! One key of several backups, as their cells would have had it once they had synced.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Frame, Key, RING, Reach, Unit, Vector};
use itertools::Itertools;

use crate::kind::for_each_unit;
use crate::lost::Needs;
use crate::memory_key::MemoryKey;

/// The merge of some replicas of a key. All of it is in memory.
pub struct Merged(MemoryKey);

impl Default for Merged {
    fn default() -> Self {
        Self(MemoryKey::blank())
    }
}

impl Merged {
    /// Merges one more replica. Deadlines go by the latest of the clocks.
    pub fn add(&mut self, replica: &mut dyn Key) {
        Needs::All.check(replica);
        let absent = self.0.units().map(|unit| (unit.name.clone(), Unit::named(unit.name.clone())));
        let mut listed: BTreeMap<Blob, Unit> = absent.collect();
        for_each_unit(replica, b"", |unit| _ = listed.insert(unit.name.clone(), unit.clone()));
        let (frame, known) = (Frame::rise(RING.clone(), Vector::default(), replica.seen()), self.0.seen());
        for (name, theirs) in listed {
            let mut unit = self.0.unit(&name).cloned().unwrap_or_else(|| Unit::named(name));
            frame.merge_unit(&known, &mut unit, &theirs, Reach::Whole);
            self.0.replace_unit(unit);
        }
        let own = &mut self.0.surroundings;
        let closings = [own.closings.clone(), replica.closings()];
        let closings = closings.iter().flat_map(|closings| closings.iter().cloned());
        own.closings = closings.sorted_by_key(|closing| closing.round).dedup().collect();
        (own.seen, own.clock_ms) = (known.join(&replica.seen()), own.clock_ms.max(replica.clock_ms()));
    }

    /// For commands that only read.
    pub fn key(&mut self) -> &mut dyn Key {
        &mut self.0
    }
}
