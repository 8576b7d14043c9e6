//! *Heirs*: the writes that brought a deleted key back, each with the deleted writes that it stands for.
//!
//! A dark cell's deadline names the deleted writes. Through this record it takes their heirs, as it would have taken them.

use std::collections::BTreeSet;

use cellmesh_crdt::{Blob, Dot, Key, Unit};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::lapse::Lapse;
use super::life::Life;
use super::record::Dots;
use super::stretches::{Stretches, only};
use super::{EXPIRY_UNIT, read};
use crate::{number, payload, value};

/// The name of the part that holds them.
pub(super) const HEIRS: &[u8] = &[0, 0, 3];

pub(crate) type Lives = Vec<DeletedLife>;

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct DeletedLife {
    dot: Dot,
    roots: Dots,
    held: Stretches,
    began_ms: u64,
}

impl DeletedLife {
    /// `SET … EX` begins a new line, and names only the key that it has replaced.
    fn is_replaced_by(&self, life: &Life) -> bool {
        let is_new_line = !life.record.is_in_line(&self.roots) && life.began_ms >= self.began_ms;
        life.replaced(self.dot, &self.roots)
            || (is_new_line && life.origin.is_some_and(|it| self.held.meets(&Stretches::from_iter([it]))))
    }
}

/// Each heir comes after those that it stands for, if the key has come back more than once.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Heirs {
    /// It is `None`, since a record that starts with a time is taken for a deadline.
    no_time: Option<u64>,
    pub writes: Vec<(Dot, Vec<Dot>)>,
    pub lives: Vec<(Dot, Lives)>,
    /// The cursor of the next page, if the key is not all back yet.
    pub unfinished: Option<Blob>,
}

impl Heirs {
    pub fn read(stored: &mut dyn Key) -> Self {
        stored.unit(EXPIRY_UNIT).map(Self::of).unwrap_or_default()
    }

    pub(super) fn of(expiry: &Unit) -> Self {
        let joined = expiry.versions(HEIRS).iter().filter_map(payload::decode).reduce(|mut all: Self, one: Self| {
            all.writes.extend(one.writes);
            all.lives.extend(one.lives);
            Self { unfinished: all.unfinished.and(one.unfinished), ..all }
        });
        joined.unwrap_or_default()
    }

    pub fn write(mut self, stored: &mut dyn Key) {
        self.writes = self.writes.into_iter().unique().collect();
        self.lives.dedup();
        stored.put(EXPIRY_UNIT, HEIRS, 0, payload::encode(&self));
    }

    /// The lives that a key's deadline would stand for. Without one, they are those that `PERSIST` wrote.
    pub fn lives_of(stored: &mut dyn Key, deadline_ms: Option<u64>) -> Lives {
        let (expiry, clock_ms) = (read(stored), stored.clock_ms());
        let deleted = |Life { record, began_ms, .. }: &Life| DeletedLife {
            dot: record.dot,
            roots: record.roots.clone(),
            held: record.held.clone(),
            began_ms: *began_ms,
        };
        expiry.running_lives(clock_ms).filter(|life| deadline_ms.is_some() || !life.has_time()).map(deleted).collect()
    }

    /// Takes out the lives that stand for ones which another cell has replaced, and returns them.
    pub(super) fn overrule(&self, lives: &mut SmallVec<[Life; 1]>) -> Dots {
        let mut overruled = Dots::new();
        // An heir may have taken up the note of the deleted line, and then looks as if it had replaced that.
        let others = || lives.iter().filter(|life| self.lives.iter().all(|(heir, _)| *heir != life.record.dot));
        for (heir, deleted) in self.lives.iter().filter(|(_, deleted)| !deleted.is_empty()) {
            let is_replaced =
                |old: &DeletedLife| overruled.contains(&old.dot) || others().any(|life| old.is_replaced_by(life));
            overruled.extend(deleted.iter().all(is_replaced).then_some(*heir));
        }
        lives.retain(|life| !overruled.contains(&life.record.dot));
        overruled
    }

    /// Has the records name the heirs of the writes that they name. Returns all heirs.
    pub(super) fn extend(&self, lives: &mut [Life], lapses: &mut [Lapse]) -> Stretches {
        if self.writes.is_empty() {
            return Stretches::default();
        }
        let heirs_of = |named: &Stretches| -> Stretches {
            let mut heirs = BTreeSet::new();
            for (heir, deleted) in &self.writes {
                heirs.extend(deleted.iter().all(|dot| named.has(*dot) || heirs.contains(dot)).then_some(*heir));
            }
            heirs.into_iter().map(only).collect()
        };
        for Life { record, past, .. } in lives {
            let heirs = heirs_of(&record.writes);
            (record.writes, record.held) = (record.writes.with(&heirs), record.held.with(&heirs));
            past.writes = past.writes.with(&heirs_of(&past.writes).without(&record.writes));
        }
        for Lapse { record, .. } in lapses {
            let heirs = heirs_of(&record.writes);
            (record.writes, record.held) = (record.writes.with(&heirs), record.held.with(&heirs));
        }
        self.writes.iter().map(|(heir, _)| only(*heir)).collect()
    }
}

/// The heirs in a unit that lie under a later assignment which has ended. That had replaced what they stand for.
pub(super) fn replaced_in(unit: &Unit, heirs: &Stretches, has_ended: impl Fn(Dot) -> bool) -> Stretches {
    let (mut replaced, mut above) = (Vec::new(), None::<(&[u8], u64)>);
    for part in unit.parts.iter().take_while(|part| !heirs.is_empty() && !number::is_number_part(part)) {
        above = above.filter(|(place, _)| (*part.name).starts_with(place)).or_else(|| {
            let ended = part.versions.iter().filter(|it| !heirs.has(it.dot) && has_ended(it.dot));
            value::assigned_place(&unit.name, &part.name).zip(ended.map(|it| it.time_ms).max())
        });
        let earlier = part.versions.iter().filter(|it| above.is_some_and(|(_, time_ms)| it.time_ms <= time_ms));
        replaced.extend(earlier.filter(|it| heirs.has(it.dot)).map(|it| only(it.dot)));
    }
    replaced.into_iter().collect()
}
