//! *Heirs*: the writes that brought a deleted key back, each with the deleted writes that it stands for.
//!
//! A dark cell's deadline names the deleted writes. Through this record it takes their heirs, as it would have taken them.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Dot, Key, Part, Unit, Vector};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::claim::Claim;
use super::lapse::Lapse;
use super::life::Life;
use super::lineage::Lineage;
use super::record::{Dots, NEVER, distinct};
use super::retired::{Retired, holds_notes};
use super::stretches::{Stretches, only};
use super::traces::remove_parts;
use super::{EXPIRY_UNIT, Expiry, expire_unit, read, remove_spent};
use crate::kind::{Kind, for_each_unit, scan_prefix};
use crate::{number, payload, value};

/// The name of the part that holds them. From protocol 8 on, each page but the first has its lineages in a part of its own,
/// whose name starts so. They take 2 to 6 bytes a write, and no page writes the earlier ones again.
pub(super) const HEIRS: &[u8] = &[0, 0, 3];
/// The name of the part that holds [`Overruled`] lives once the records which had overruled them have gone.
pub(super) const OVERRULED: &[u8] = &[0, 0, 4];

/// The name of the part that lists deleted writes whose heirs are [still to come](crate::revival). It reads as a page with none.
const AWAITED: &[u8] = &[0, 0, 3, 0];

pub(super) fn holds_heirs(part: &Part) -> bool {
    (*part.name).starts_with(HEIRS)
}

pub(crate) type Lives = Vec<DeletedLife>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct DeletedLife {
    pub(super) dot: Dot,
    pub(super) roots: Dots,
    held: Stretches,
    began_ms: u64,
}

impl DeletedLife {
    /// `SET … EX` begins a new line, and names only the key that it has replaced.
    fn is_removed_by(&self, life: &Life) -> bool {
        let is_new_line = !life.record.is_in_line(&self.roots) && life.began_ms >= self.began_ms;
        is_new_line && life.origin.is_some_and(|it| self.held.meets(&Stretches::from_iter([it])))
    }
}

/// The heirs of the lives that other cells have replaced, and of those that they have removed along with a string.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Overruled {
    no_time: Option<u64>,
    pub replaced: Dots,
    removed: Dots,
}

impl Overruled {
    fn has(&self, life: Dot) -> bool {
        self.replaced.contains(&life) || self.removed.contains(&life)
    }

    /// Takes them out. The writes that were made under a life keep their time if it was only removed, so those get claims.
    pub fn take_out(&self, lives: &mut SmallVec<[Life; 1]>) -> Vec<Claim> {
        let mut claims = Vec::new();
        while let Some(index) = lives.iter().position(|life| self.has(life.record.dot)) {
            let Life { record, .. } = lives.remove(index);
            if record.end_ms != NEVER && !self.replaced.contains(&record.dot) {
                claims.push(Claim { first_sequence: 1, last: record.dot, is_open: false, began_ms: None, record });
            }
        }
        claims
    }

    /// Keeps them overruled after a change that has left only those others so.
    pub fn keep(&self, key: &mut dyn Key, after: &Self) {
        let has_lost_any = self.replaced.iter().any(|life| !after.replaced.contains(life))
            || self.removed.iter().any(|life| !after.has(*life));
        if has_lost_any && key.unit(EXPIRY_UNIT).is_some_and(|unit| !unit.versions(HEIRS).is_empty()) {
            key.put(EXPIRY_UNIT, OVERRULED, 0, payload::encode(self));
        }
    }
}

/// Each heir comes after those that it stands for, if the key has come back more than once.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Heirs<Steps = Blob> {
    /// It is `None`, since a record that starts with a time is taken for a deadline.
    no_time: Option<u64>,
    pub unfinished: Option<Unfinished>,
    pub lives: Vec<(Dot, Lives)>,
    pub writes: Vec<Lineage<Steps>>,
}

/// What is known of a key that is not all back yet.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unfinished {
    /// That of the next page.
    pub cursor: Blob,
    /// A write of the first page.
    pub began: Dot,
    /// The name of a list's last unit.
    pub last_unit: Option<Blob>,
}

impl Unfinished {
    /// A key is finished once any of the runs that brought it back is.
    pub fn read(stored: &mut dyn Key) -> Option<Self> {
        let all = stored.unit(EXPIRY_UNIT)?.versions(HEIRS).iter().filter_map(payload::decode::<(Option<u64>, _)>);
        all.map(|(_, unfinished)| unfinished).reduce(Option::and)?
    }

    /// Whether a life was set for the key as it is coming back. A dark cell's takes only the heirs of what it had seen.
    pub fn has_life(&self, stored: &mut dyn Key) -> bool {
        let has_seen_it = |last: Dot| last.actor == self.began.actor && last >= self.began;
        read(stored).lives.iter().any(|life| life.all_seen().any(has_seen_it))
    }
}

impl Heirs {
    pub fn read(stored: &mut dyn Key) -> Self {
        stored.unit(EXPIRY_UNIT).map(Self::of).unwrap_or_default()
    }

    /// The same without the pages that have parts of their own.
    pub fn read_head(stored: &mut dyn Key) -> Self {
        stored.unit(EXPIRY_UNIT).map(Self::head_of).unwrap_or_default()
    }

    pub fn write_page(stored: &mut dyn Key, writes: Vec<Lineage>) {
        if let Some(first) = writes.first() {
            let name = payload::join(&[HEIRS, &payload::encode(&first.heirs.1)]);
            stored.put(EXPIRY_UNIT, &name, 0, payload::encode(&Self { writes, ..Self::default() }));
        }
    }

    /// Notes that these writes are deleted, as are any heirs that the key has had.
    pub fn note_awaited(stored: &mut dyn Key, writes: Vector) {
        let heads = stored.unit(EXPIRY_UNIT).map(|unit| unit.versions(HEIRS)).unwrap_or_default();
        let writes = heads.iter().fold(writes, |writes, head| writes.with(head.dot));
        stored.put(EXPIRY_UNIT, AWAITED, 0, payload::encode(&(Self::default(), writes)));
    }

    /// Whether that was noted of these writes, and no undelete has run since.
    pub fn are_awaited(stored: &mut dyn Key, writes: &Vector) -> bool {
        let Some(unit) = stored.unit(EXPIRY_UNIT) else { return false };
        let mut notes = unit.versions(AWAITED).iter().filter_map(payload::decode::<(Self, Vector)>);
        notes.any(|(_, deleted)| deleted.covers(writes) && unit.versions(HEIRS).iter().all(|it| deleted.has(it.dot)))
    }

    /// Whether an undelete has run after these writes.
    pub fn have_come_since(stored: &mut dyn Key, writes: &Vector) -> bool {
        stored.unit(EXPIRY_UNIT).is_some_and(|unit| unit.versions(HEIRS).iter().any(|it| !writes.has(it.dot)))
    }

    pub fn forget_awaited(stored: &mut dyn Key) {
        stored.remove(EXPIRY_UNIT, AWAITED);
    }

    /// The last heir of each lineage.
    pub fn last_writes(&self) -> impl Iterator<Item = Dot> {
        self.writes.iter().map(|lineage| lineage.heirs.1)
    }

    pub fn write(&self, stored: &mut dyn Key) {
        stored.put(EXPIRY_UNIT, HEIRS, 0, payload::encode(self));
    }

    /// A deletion by `EXPIRE`, or after a `SET`, has replaced the saved lives, and so spares the writes under them. This turns
    /// its notes into those that `DEL` would have left.
    pub fn amend_notes(stored: &mut dyn Key, deleted: &Lives, earlier: &[(Dot, Lives)], deadline_ms: Option<u64>) {
        let mut notes = Vec::from_iter(stored.unit(EXPIRY_UNIT).into_iter().flat_map(Retired::read_all));
        let mut standing = Dots::from_iter(deleted.iter().map(|old| old.dot));
        standing.extend(stood_for(earlier, standing.clone()).iter().map(|old| old.dot));
        let is_mistaken = |note: &Retired| deleted.iter().any(|old| note.replaced(old.dot, &old.roots));
        if notes.iter().any(is_mistaken) {
            for note in notes.iter_mut().filter(|note| is_mistaken(note)) {
                (note.at_ms, note.deadlines) = (deadline_ms, distinct(note.deadlines.iter().chain(&standing)));
            }
            remove_parts(stored, holds_notes);
            Retired::add(stored, notes);
        }
    }

    /// The deadline, if any, of the life that is to stand for these deleted ones. There is no such life if other cells have
    /// replaced them. Since it replaces the lives that those cells have set, it is as long as any.
    pub fn life_for(stored: &mut dyn Key, deleted: &Lives, deadline_ms: Option<u64>) -> Option<Option<u64>> {
        let others = read(stored).lives;
        let is_needed = match deleted.is_empty() {
            true => deadline_ms.is_some(),
            false => deleted.iter().any(|old| !others.iter().any(|life| life.replaced(old.dot, &old.roots))),
        };
        let end_ms = others.iter().map(|life| life.record.end_ms).fold(deadline_ms.unwrap_or(NEVER), u64::max);
        is_needed.then_some(Some(end_ms).filter(|end_ms| *end_ms != NEVER))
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
}

impl<Steps: AsRef<[u8]> + Default> Heirs<Steps> {
    pub(super) fn of<'a>(expiry: &'a Unit) -> Self
    where
        Steps: Deserialize<'a>,
    {
        let mut all = Self::head_of(expiry);
        let pages = payload::parts_under(&expiry.parts, HEIRS).iter().filter(|part| *part.name != *HEIRS);
        let pages = pages.flat_map(|part| &part.versions).filter_map(payload::decode::<Self>);
        all.writes.extend(pages.flat_map(|page| page.writes));
        all
    }

    fn head_of<'a>(expiry: &'a Unit) -> Self
    where
        Steps: Deserialize<'a>,
    {
        let joined =
            expiry.versions(HEIRS).iter().filter_map(payload::decode).reduce(|mut all: Self, mut one: Self| {
                one.writes.retain(|new| all.writes.iter().all(|known| known.heirs != new.heirs));
                one.lives.retain(|new| !all.lives.contains(new));
                all.writes.extend(one.writes);
                all.lives.extend(one.lives);
                Self { unfinished: all.unfinished.and(one.unfinished), ..all }
            });
        joined.unwrap_or_default()
    }

    pub(super) fn overruled(&self, lives: &[Life], expiry: &Unit) -> Overruled {
        let mut overruled = Overruled::default();
        // An heir may have taken up the note of the deleted line, and then looks as if it had replaced that.
        let others = || lives.iter().filter(|life| self.lives.iter().all(|(heir, _)| *heir != life.record.dot));
        let kept = || expiry.versions(OVERRULED).iter().filter_map(payload::decode::<Overruled>);
        for (heir, deleted) in self.lives.iter().filter(|(_, deleted)| !deleted.is_empty()) {
            let is_replaced = |old: &DeletedLife| {
                overruled.replaced.contains(&old.dot)
                    || others().any(|life| life.replaced(old.dot, &old.roots))
                    || self.notes_of_others(expiry).any(|note| note.replaced(old.dot, &old.roots))
            };
            let is_gone = |old: &DeletedLife| {
                overruled.has(old.dot) || others().any(|life| old.is_removed_by(life)) || is_replaced(old)
            };
            if deleted.iter().all(is_replaced) || kept().any(|kept| kept.replaced.contains(heir)) {
                overruled.replaced.push(*heir);
            } else if deleted.iter().all(is_gone) || kept().any(|kept| kept.has(*heir)) {
                overruled.removed.push(*heir);
            }
        }
        overruled
    }

    /// The notes of endless lives, such as `SET` leaves, from cells that had heard of no heir.
    fn notes_of_others(&self, expiry: &Unit) -> impl Iterator<Item = Retired> {
        let knows_an_heir = |last: &Dot| self.lives.iter().any(|(heir, _)| heir.actor == last.actor && heir <= last);
        Retired::read_all(expiry).filter(move |note| note.at_ms.is_none() && !note.seen.iter().any(knows_an_heir))
    }

    /// Has the records name the heirs of the writes that they name. Returns all heirs.
    pub(super) fn extend(&self, lives: &mut [Life], lapses: &mut [Lapse]) -> Stretches {
        if self.writes.is_empty() {
            return Stretches::default();
        }
        let heirs_of = |named: &Stretches| -> Stretches {
            let (mut all, mut heirs) = (named.clone(), Vec::new());
            for lineage in &self.writes {
                let found = lineage.heirs_of(&all);
                if !found.is_empty() {
                    all = all.iter().chain(found.iter().copied()).collect();
                    heirs.extend(found);
                }
            }
            heirs.into_iter().collect()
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
        self.writes.iter().map(|lineage| lineage.heirs).collect()
    }
}

impl Expiry {
    /// Whether a key has a write that has not ended: one that shows, or one in a type whose edits do not make it exist.
    pub(crate) fn spares_an_edit(&self, key: &mut dyn Key, clock_ms: u64) -> bool {
        let survives = |unit: &Unit| {
            let mut versions = unit.parts.iter().flat_map(|part| &part.versions);
            if versions.all(|it| self.has_ended(it.dot, clock_ms)) {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        [Kind::Document, Kind::List, Kind::Stream].iter().any(|kind| scan_prefix(key, &[kind.tag()], survives))
            || Kind::ALL.into_iter().any(|kind| value::shows(key, kind))
    }

    /// Deletes what has ended and no more, so that a group's later reads stay without it.
    pub(crate) fn make_way_for_heirs(&self, key: &mut dyn Key, clock_ms: u64) {
        let mut unit_names = Vec::new();
        for_each_unit(key, b"", |unit| unit_names.extend(Kind::of(unit).map(|_| unit.name.clone())));
        unit_names.iter().for_each(|name| expire_unit(key, name, self, clock_ms));
        remove_spent(key, self, clock_ms);
    }
}

/// The deleted lives that these stand for, however often the key has come back.
pub(super) fn stood_for(heirs: &[(Dot, Lives)], mut lives: Dots) -> Lives {
    let mut found = Lives::new();
    for (heir, deleted) in heirs.iter().rev() {
        if lives.contains(heir) {
            lives.extend(deleted.iter().map(|old| old.dot));
            found.extend_from_slice(deleted);
        }
    }
    found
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
