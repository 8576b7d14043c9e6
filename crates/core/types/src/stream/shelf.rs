//! The reads that were made in an earlier group of this name, concurrently with its removal.
//!
//! A third cell may yet unite the two groups. So the first write that meets such a progress *shelves* it, and leaves its deliveries
//! stored but hidden. They keep their dots, so their reader's acknowledgements still remove them. Once a whole round has
//! passed they are [dropped](super::dropped), as is one whose entry the new group delivers itself.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Blob, Dot, Key, Version, probe};
use serde::{Deserialize, Serialize};

use super::group::Group;
use super::id::Id;
use super::layout::Role;
use super::pending::deliveries;
use super::progress::{Birth, Progress};
use super::settling::Ruling;
use crate::entry::Entry;
use crate::{payload, removal};

/// The part of a group's progress that holds them, from protocol 8 on.
const SHELF: &[u8] = &[1];

#[derive(Clone, Serialize, Deserialize)]
struct Shelved {
    /// The write that made the progress.
    writer: Dot,
    births: BTreeSet<u64>,
    progress: Blob,
    deliveries: Vec<(Id, Dot)>,
    round: u64,
}

impl Shelved {
    /// A progress has these among its births while it knows this one as shelved.
    fn labels(&self) -> impl Iterator<Item = u64> {
        self.births.iter().map(|name| !name)
    }

    /// Whether a progress that counts has gone on from this one. A reader that has made the group anew has left no delivery.
    fn is_part_of(&self, live: &Progress, stored: &mut dyn Key, group: &[u8]) -> bool {
        let is_left = |(id, dot): &(Id, Dot)| {
            let unit = stored.unit(&Role::Pending.name_in(group, &id.bytes()));
            unit.into_iter().flat_map(deliveries).any(|it| it.dot == *dot)
        };
        live.readers.get(&self.writer.actor) >= Some(&self.writer.sequence)
            && !self.labels().any(|label| live.births.contains(&label))
            && self.deliveries.iter().any(is_left)
    }

    fn side(&self) -> Option<Progress> {
        let mut side: Progress = postcard::from_bytes(&self.progress).ok()?;
        side.readers.insert(self.writer.actor, self.writer.sequence);
        Some(side)
    }
}

#[derive(Default)]
pub(super) struct Shelf {
    sides: Vec<Shelved>,
    /// The deliveries of those, and of the ones that have just been given up.
    dots: BTreeSet<Dot>,
    /// The entries that have no other delivery than those of its sides.
    hidden: BTreeSet<Id>,
    /// The entries of the sides that have been given up.
    spent: BTreeSet<Id>,
    pub is_changed: bool,
}

impl Shelf {
    /// Also returns the sides that count again.
    pub fn read(stored: &mut dyn Key, group: &[u8], birth: &Birth, live: &[Progress]) -> (Self, Vec<Progress>) {
        let versions = stored.unit(&Role::Progress.name(group)).map_or(&[][..], |unit| unit.versions(SHELF));
        let mut shelf = Self { is_changed: versions.len() > 1, ..Self::default() };
        let mut by_writer = BTreeMap::<Dot, Shelved>::new();
        for side in versions.iter().filter_map(payload::decode::<Vec<Shelved>>).flatten() {
            by_writer.entry(side.writer).and_modify(|it| it.deliveries.extend(&side.deliveries)).or_insert(side);
        }
        let mut united = Vec::new();
        for side in by_writer.into_values() {
            // The round that it was shelved in may have begun before that.
            let is_spent = stored.round() > side.round + 1;
            if !side.births.is_disjoint(&birth.names)
                || (!is_spent && live.iter().any(|it| side.is_part_of(it, stored, group)))
            {
                probe!("a shelved read counts again");
                united.extend(side.side());
                shelf.is_changed = true;
                continue;
            }
            shelf.dots.extend(side.deliveries.iter().map(|(_, dot)| *dot));
            if is_spent {
                shelf.spent.extend(side.deliveries.iter().map(|(id, _)| *id));
                shelf.is_changed = true;
            } else {
                shelf.sides.push(side);
            }
        }
        (shelf, united)
    }

    /// Takes a version of the progress that does not count, with the deliveries that these rulings would remove for that.
    pub fn add(
        &mut self,
        stored: &mut dyn Key,
        group: &[u8],
        version: &Version,
        live: &[Progress],
        rulings: &[Ruling],
    ) {
        let (writer, round) = (version.dot, stored.round());
        let (births, progress, deliveries) = (BTreeSet::new(), version.payload.clone(), Vec::new());
        let mut new = Shelved { writer, births, progress, deliveries, round };
        let Some(side) = new.side() else { return };
        for (id, _) in rulings.iter().filter(|(_, staying)| staying.is_empty()) {
            let all = stored.unit(&Role::Pending.name_in(group, &id.bytes())).into_iter().flat_map(self::deliveries);
            let own = all.filter(|it| side.has_seen(it) && !live.iter().any(|live| live.has_seen(it)));
            new.deliveries.extend(own.map(|it| (*id, it.dot)));
        }
        let is_earlier = |it: &mut Shelved| side.readers.get(&it.writer.actor) >= Some(&it.writer.sequence);
        new.deliveries.extend(self.sides.extract_if(.., is_earlier).flat_map(|it| it.deliveries));
        new.deliveries.sort_unstable();
        new.deliveries.dedup();
        self.dots.extend(new.deliveries.iter().map(|(_, dot)| *dot));
        self.sides.push(Shelved { births: side.births, ..new });
        self.is_changed = true;
    }

    /// Takes back the rulings against its deliveries, and adds some against those that it has given up.
    pub fn judge(&mut self, stored: &mut dyn Key, group: &[u8], rulings: &mut Vec<Ruling>) {
        let mut has_no_other = |id: &Id| {
            let unit = stored.unit(&Role::Pending.name_in(group, &id.bytes()));
            let mut all = unit.into_iter().flat_map(deliveries).peekable();
            all.peek().is_some() && all.all(|it| self.dots.contains(&it.dot))
        };
        let ids = self.sides.iter().flat_map(|it| &it.deliveries).map(|(id, _)| *id);
        self.hidden = ids.filter(&mut has_no_other).collect();
        self.spent.retain(|id| !self.hidden.contains(id) && has_no_other(id));
        rulings.retain(|(id, _)| !self.hidden.contains(id) && !self.spent.contains(id));
        rulings.extend(self.spent.iter().map(|id| (*id, Vec::new())));
    }

    pub fn labels(&self) -> impl Iterator<Item = u64> {
        self.sides.iter().flat_map(Shelved::labels)
    }

    pub fn has(&self, delivery: &Version) -> bool {
        self.dots.contains(&delivery.dot)
    }

    pub fn hides(&self, id: Id) -> bool {
        self.hidden.contains(&id)
    }

    pub fn hidden(&self) -> impl Iterator<Item = Id> {
        self.hidden.iter().copied()
    }

    pub fn save(&mut self, entry: &mut Entry, group: &[u8]) {
        match std::mem::take(&mut self.is_changed) {
            true if self.sides.is_empty() => entry.remove(&Role::Progress.name(group), SHELF),
            true => entry.put(&Role::Progress.name(group), SHELF, 0, payload::encode(&self.sides)),
            false => {}
        }
    }
}

impl Group<'_> {
    /// Drops an entry's shelved deliveries, since it is to get one of this group. The group must then be saved.
    pub(super) fn unshelve(&mut self, entry: &mut Entry, id: Id) {
        if self.shelf.hidden.remove(&id) {
            self.is_changed = true;
            self.note_dropped(entry, &[(id, Vec::new())]);
            removal::remove_unit(entry, &self.pending_name(id));
            self.acknowledged.remove(&id);
        }
    }
}
