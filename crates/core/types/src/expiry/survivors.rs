//! A key as it is without what has expired. It is kept beside the key, and follows its changes.

use std::collections::BTreeSet;

use cellmesh_crdt::{Blob, Key, Unit};

use super::stretches::Stretches;
use super::{EXPIRY_UNIT, Expiry, expire_unit, has_all_ended, may_survive, stored};
use crate::kind::{Kind, for_each_unit};
use crate::memory_key::MemoryKey;
use crate::{index, number};

pub(crate) struct Survivors {
    key: MemoryKey,
    /// The deadlines that it is judged by, and the writes that they have ended.
    expiry: Expiry,
    ended: Stretches,
    has_deadline_passed: bool,
    /// The units that may differ from the stored ones. A pending dot gets its number without notice.
    changed: BTreeSet<Blob>,
    pending: BTreeSet<Blob>,
    watched: BTreeSet<Blob>,
}

fn is_pending(unit: &Unit) -> bool {
    unit.parts.iter().flat_map(|part| &part.versions).any(|version| version.dot.is_pending())
}

impl Survivors {
    /// What is left of the key, if anything has expired. It is taken out of the key's indexes, if it was kept there.
    pub(crate) fn take(key: &mut dyn Key) -> Option<Box<Self>> {
        let kept = index::existing(key).and_then(|indexes| indexes.survivors.take());
        Self::renew(kept, key)
    }

    /// Brings them up to date with the key's deadlines and clock.
    pub(crate) fn renew(kept: Option<Box<Self>>, key: &mut dyn Key) -> Option<Box<Self>> {
        let clock_ms = key.clock_ms();
        let unit = key.unit(EXPIRY_UNIT).filter(|unit| stored::may_have_ended(unit, clock_ms))?;
        let expiry = Expiry::read(unit);
        let (ended, has_deadline_passed) = (expiry.ended(clock_ms), expiry.has_deadline_passed(clock_ms));
        if ended.is_empty() {
            return None;
        }
        let survivors = match kept.filter(|kept| ended.covers(&kept.ended)) {
            // What had ended still has, so only what is left need be looked at.
            Some(mut kept) => {
                if (&kept.ended, kept.has_deadline_passed) != (&ended, has_deadline_passed) {
                    kept.changed.extend(kept.key.units().map(|unit| unit.name.clone()));
                }
                if !kept.pending.first().and_then(|name| key.unit(name)).is_some_and(is_pending) {
                    kept.changed.append(&mut kept.pending);
                }
                (kept.expiry, kept.ended, kept.has_deadline_passed) = (expiry, ended, has_deadline_passed);
                kept.key.surroundings.clock_ms = clock_ms;
                kept.key.surroundings.actor = key.actor();
                kept
            }
            None => {
                let is_all_over = has_all_ended(key, &expiry, clock_ms);
                let (changed, pending, watched) = Default::default();
                let left = MemoryKey::beside(key);
                let mut new =
                    Box::new(Self { key: left, expiry, ended, has_deadline_passed, changed, pending, watched });
                for_each_unit(key, if is_all_over { EXPIRY_UNIT } else { b"" }, |unit| new.copy(unit));
                new
            }
        };
        Some(survivors)
    }

    pub(crate) fn note_change(&mut self, unit_name: &[u8]) {
        self.changed.insert(unit_name.into());
    }

    /// The units that reads see, given the stored key.
    pub(crate) fn shown(&mut self, stored: &mut dyn Key) -> &mut dyn Key {
        while let Some(name) = self.changed.pop_first() {
            match stored.unit(&name) {
                Some(unit) => self.copy(unit),
                None => self.copy(&Unit::named(name)),
            }
        }
        &mut self.key
    }

    /// The units, hidden ones too, whose numbers a lapse or a new deadline must attend to.
    pub(super) fn watched(&mut self, stored: &mut dyn Key) -> &BTreeSet<Blob> {
        self.shown(stored);
        &self.watched
    }

    pub(crate) fn unit_count(&self) -> usize {
        self.key.units().len() + self.changed.len() + self.watched.len()
    }

    fn copy(&mut self, unit: &Unit) {
        let clock_ms = self.key.clock_ms();
        if is_pending(unit) {
            self.pending.insert(unit.name.clone());
        }
        if number::is_watched(unit) {
            self.watched.insert(unit.name.clone());
        } else if !self.watched.is_empty() {
            self.watched.remove(&unit.name);
        }
        if may_survive(unit, &self.expiry, clock_ms) || Kind::of(unit).is_none() {
            self.key.replace_unit(unit.clone());
            expire_unit(&mut self.key, &unit.name, &self.expiry, clock_ms);
        } else if self.key.unit(&unit.name).is_some() {
            self.key.replace_unit(Unit::named(unit.name.clone()));
        }
    }
}
