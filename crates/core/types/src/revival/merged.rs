//! One key of several backups, as their cells would have had it once they had synced.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Frame, Key, KeyDelta, RING, Reach, Unit, Vector};
use itertools::Itertools;

use crate::erasure::ERASURE_UNIT;
use crate::expiry::EXPIRY_UNIT;
use crate::kind::{Kind, for_each_unit};
use crate::memory_key::{MemoryKey, Surroundings};

/// The merge of some replicas of a key. All of it is in memory.
pub struct Merged(MemoryKey);

impl Default for Merged {
    fn default() -> Self {
        Self(MemoryKey::blank())
    }
}

impl Merged {
    /// Merges one more replica. Deadlines go by the latest of the clocks. A payload is lost only if all have lost it.
    pub fn add(&mut self, replica: &mut dyn Key) {
        let absent = self.0.units().map(|unit| (unit.name.clone(), Unit::named(unit.name.clone())));
        let mut listed: BTreeMap<Blob, Unit> = absent.collect();
        for_each_unit(replica, b"", |unit| _ = listed.insert(unit.name.clone(), unit.clone()));
        let (frame, known) = (Frame::rise(RING.clone(), Vector::default(), replica.seen()), self.0.seen());
        for (name, theirs) in listed {
            let mut unit = self.0.unit(&name).cloned().unwrap_or_else(|| Unit::named(name));
            frame.merge_unit(&known, &mut unit, &theirs, Reach::Whole);
            for part in &mut unit.parts {
                for version in part.versions.iter_mut().filter(|version| version.is_lost()) {
                    if let Some(other) = theirs.versions(&part.name).iter().find(|other| other.dot == version.dot) {
                        version.payload = other.payload.clone();
                    }
                }
            }
            self.0.replace_unit(unit);
        }
        let own = &mut self.0.surroundings;
        let closings = [own.closings.clone(), replica.closings()];
        let closings = closings.iter().flat_map(|closings| closings.iter().cloned());
        own.closings = closings.sorted_by_key(|closing| closing.round).dedup().collect();
        (own.seen, own.clock_ms) = (known.join(&replica.seen()), own.clock_ms.max(replica.clock_ms()));
    }

    /// A key as this change would leave it. Of a hash, set, ranked list or graph it has only the members that the change touches.
    ///
    /// Stock is left out, and so is whatever has lost a payload.
    pub fn changed(before: Option<&mut dyn Key>, change: &KeyDelta) -> Self {
        let (mut merged, mut units) = (Self::default(), BTreeMap::new());
        if let Some(key) = before {
            merged.0.surroundings = Surroundings { seen: key.seen(), ..Surroundings::of(key) };
            if !change.whole {
                let kinds = change.units.iter().filter_map(Kind::of).dedup();
                let whole = kinds.filter(|kind| kind.is_sequence()).map(|kind| [kind.tag()]).collect_vec();
                for prefix in whole.iter().map(|tag| &tag[..]).chain([EXPIRY_UNIT, ERASURE_UNIT]) {
                    for_each_unit(key, prefix, |unit| _ = units.insert(unit.name.clone(), unit.clone()));
                }
                units.extend(
                    change.units.iter().filter_map(|unit| Some((unit.name.clone(), key.unit(&unit.name)?.clone()))),
                );
            }
        }
        for unit in &change.units {
            let kept = units.entry(unit.name.clone()).or_insert_with(|| Unit::named(unit.name.clone()));
            kept.set_all(unit.parts.iter().cloned());
            kept.expand();
        }
        let is_kept = |unit: &Unit| Kind::of(unit) != Some(Kind::Stock) && !crate::lost::is_in(&unit.parts);
        units.into_values().filter(is_kept).for_each(|unit| merged.0.replace_unit(unit));
        merged
    }

    /// For commands that only read.
    pub fn key(&mut self) -> &mut dyn Key {
        &mut self.0
    }
}
