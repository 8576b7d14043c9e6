//! A key as it is without what has expired. It is kept beside the key, and follows its changes.
//!
//! What survives is copied while it is little. Beyond that the stored key is read through a [`Screen`].

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Key, Unit, probe};

use super::stretches::Stretches;
use super::{EXPIRY_UNIT, Expiry, expire_unit, has_all_ended, may_lose, may_survive, stored};
use crate::kind::{Kind, for_each_unit, is_member};
use crate::memory_key::{MemoryKey, Surroundings};
use crate::screened::{Screen, Screened, Under};
use crate::{index, number, stream};

/// About the most memory that the copies of members take.
const COPIED_BYTES_MAX: usize = 4 << 20;
/// The most changes that are noted between two reads.
const CHANGES_MAX: usize = 1 << 16;

/// The deadlines that a key is judged by, and the writes that they have ended.
pub(crate) struct Ended {
    expiry: Expiry,
    writes: Stretches,
    has_deadline_passed: bool,
    surroundings: Surroundings,
}

impl Ended {
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        (&self.writes, self.has_deadline_passed) == (&other.writes, other.has_deadline_passed)
    }

    /// What is left of a unit.
    pub(crate) fn screen<'a>(&self, unit: &'a Unit) -> Option<Cow<'a, Unit>> {
        let clock_ms = self.surroundings.clock_ms;
        if !may_lose(unit, &self.expiry, clock_ms) {
            return Some(Cow::Borrowed(unit));
        }
        may_survive(unit, &self.expiry, clock_ms).then_some(())?;
        let mut scratch = MemoryKey::new(self.surroundings.clone());
        scratch.replace_unit(unit.clone());
        expire_unit(&mut scratch, &unit.name, &self.expiry, clock_ms);
        scratch.into_unit(&unit.name).map(Cow::Owned)
    }
}

pub(crate) struct Survivors {
    /// The copy, unless it has grown too large.
    copy: Option<MemoryKey>,
    copied_bytes: usize,
    ended: Arc<Ended>,
    /// The units that may differ from the stored ones. A pending dot gets its number without notice.
    changed: BTreeSet<Blob>,
    pending: BTreeSet<Blob>,
    watched: BTreeSet<Blob>,
    expired_dependents: BTreeSet<Blob>,
}

fn is_pending(unit: &Unit) -> bool {
    unit.parts.iter().flat_map(|part| &part.versions).any(|version| version.dot.is_pending())
}

fn member_bytes(unit: &Unit) -> usize {
    if is_member(unit) { 2 * size_of::<Unit>() + unit.content_bytes() } else { 0 }
}

impl Survivors {
    /// What is left of the key, if anything has expired. It is taken out of the key's indexes, if it was kept there.
    pub(crate) fn take(key: &mut dyn Key) -> Option<Box<Self>> {
        let kept = index::existing(key).and_then(|indexes| indexes.survivors.take());
        let had_screen = kept.as_ref().is_some_and(|kept| kept.copy.is_none());
        let survivors = Self::renew(kept, key);
        if had_screen && survivors.as_ref().is_none_or(|it| it.copy.is_some()) {
            index::of(key).screening = None;
        }
        survivors
    }

    /// Brings them up to date with the key's deadlines and clock.
    pub(crate) fn renew(kept: Option<Box<Self>>, key: &mut dyn Key) -> Option<Box<Self>> {
        let clock_ms = key.clock_ms();
        key.unit(EXPIRY_UNIT).filter(|unit| stored::may_have_ended(unit, clock_ms))?;
        let expiry = super::read(key);
        let (writes, has_deadline_passed) = (expiry.ended(clock_ms), expiry.has_deadline_passed(clock_ms));
        if writes.is_empty() {
            return None;
        }
        let ended = Arc::new(Ended { expiry, writes, has_deadline_passed, surroundings: Surroundings::of(key) });
        let survivors = match kept.filter(|kept| ended.writes.covers(&kept.ended.writes)) {
            // What had ended still has, so only what is left need be looked at.
            Some(mut kept) if kept.copy.is_some() || kept.ended.is_like(&ended) => {
                if !kept.ended.is_like(&ended) {
                    kept.changed.extend(kept.copy.iter().flat_map(MemoryKey::units).map(|unit| unit.name.clone()));
                }
                if !kept.pending.first().and_then(|name| key.unit(name)).is_some_and(is_pending) {
                    kept.changed.append(&mut kept.pending);
                }
                kept.copy.iter_mut().for_each(|copy| copy.surroundings = ended.surroundings.clone());
                kept.ended = ended;
                kept
            }
            _ => {
                let is_all_over = has_all_ended(key, &ended.expiry, clock_ms);
                let (copy, (copied_bytes, changed, pending, watched, expired_dependents)) =
                    (Some(MemoryKey::beside(key)), Default::default());
                let mut new =
                    Box::new(Self { copy, copied_bytes, ended, changed, pending, watched, expired_dependents });
                for_each_unit(key, if is_all_over { EXPIRY_UNIT } else { b"" }, |unit| new.note(unit));
                if is_all_over && index::tags(key).has(Kind::Stream) {
                    stream::DEPENDENT.iter().for_each(|role| for_each_unit(key, &role.prefix(), |unit| new.note(unit)));
                }
                new
            }
        };
        Some(survivors)
    }

    pub(crate) fn note_change(&mut self, unit_name: &[u8]) {
        self.changed.insert(unit_name.into());
    }

    /// Whether so much has changed unread that it is better to start again.
    pub(crate) fn is_far_behind(&self) -> bool {
        self.changed.len() > CHANGES_MAX
    }

    /// The copy, given the stored key, if there is one.
    pub(crate) fn copied(&mut self, stored: &mut dyn Key) -> Option<&mut MemoryKey> {
        while let Some(name) = self.changed.pop_first() {
            match stored.unit(&name) {
                Some(unit) => self.note(unit),
                None => self.note(&Unit::named(name)),
            }
        }
        self.copy.as_mut()
    }

    /// The units that reads see of the key under this one.
    pub(crate) fn shown<'a, K: Under>(&'a mut self, key: &'a mut Screened<K>) -> &'a mut dyn Key {
        self.copied(key.under.key());
        match &mut self.copy {
            Some(copy) => copy,
            None => key.behind(Screen::Ended(self.ended.clone())),
        }
    }

    /// The units, hidden ones too, whose numbers a lapse or a new deadline must attend to.
    pub(super) fn watched(&mut self, stored: &mut dyn Key) -> &BTreeSet<Blob> {
        self.copied(stored);
        &self.watched
    }

    /// The [expired dependent](stream::is_expired_dependent) units whose names start so.
    pub(crate) fn expired_dependents(&mut self, stored: &mut dyn Key, prefix: &[u8]) -> Vec<Blob> {
        self.copied(stored);
        self.expired_dependents
            .range(Blob::new(prefix)..)
            .take_while(|name| name.starts_with(prefix))
            .cloned()
            .collect()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.copied_bytes
            + (self.changed.len() + self.watched.len() + self.expired_dependents.len()) * 2 * size_of::<Blob>()
    }

    fn note(&mut self, unit: &Unit) {
        if number::is_watched(unit) {
            self.watched.insert(unit.name.clone());
        } else if !self.watched.is_empty() {
            self.watched.remove(&unit.name);
        }
        if stream::is_expired_dependent(unit, |dot| !dot.is_pending() && self.ended.writes.has(dot)) {
            self.expired_dependents.insert(unit.name.clone());
        } else if !self.expired_dependents.is_empty() {
            self.expired_dependents.remove(&unit.name);
        }
        let Some(copy) = &mut self.copy else { return };
        if is_pending(unit) {
            self.pending.insert(unit.name.clone());
        }
        let before_bytes = copy.unit(&unit.name).map(member_bytes);
        let left = self.ended.screen(unit).filter(|left| !left.parts.is_empty());
        self.copied_bytes = self.copied_bytes + left.as_deref().map_or(0, member_bytes) - before_bytes.unwrap_or(0);
        if left.is_some() || before_bytes.is_some() {
            copy.replace_unit(left.map_or_else(|| Unit::named(unit.name.clone()), Cow::into_owned));
        }
        if self.copied_bytes > COPIED_BYTES_MAX {
            probe!("too much outlives a deadline to be copied");
            (self.copy, self.copied_bytes, self.pending) = Default::default();
        }
    }
}
