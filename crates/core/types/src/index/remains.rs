//! Finding the few members of a large key among the many deleted numbers and seals that wait for a round.

use std::collections::BTreeSet;

use cellmesh_crdt::{Blob, Index, Key, Unit};

use super::stored;
use crate::kind::{Kind, for_each_unit};
use crate::number::{self, Item, Role};
use crate::value;

/// With more units than this for each member, the members' names are kept.
const UNITS_PER_MEMBER_MAX: usize = 8;
/// No more are kept than this. A walk over all units is then paid for by that many writes.
const NAMES_MAX: usize = 1 << 16;

/// Whether a unit holds more than what a removal leaves.
pub(crate) fn is_occupied(unit: &Unit) -> bool {
    let is_remnant = |item: Item| matches!(item.role, Role::Cut | Role::Stub | Role::OwnStub);
    let numbers = number::number_parts(unit);
    Kind::of(unit).is_some() && (numbers.len() < unit.parts.len() || !Item::all(numbers).all(is_remnant))
}

/// The names of the [occupied](is_occupied) units. Some that are sealed may be missing.
#[derive(Default)]
pub(crate) struct Occupied(BTreeSet<Blob>);

impl Occupied {
    /// Returns whether the names are still few enough to keep.
    pub(crate) fn note(&mut self, unit: &Unit) -> bool {
        if is_occupied(unit) {
            self.0.insert(unit.name.clone());
        } else {
            self.0.remove(&unit.name);
        }
        self.0.len() <= NAMES_MAX
    }

    pub(crate) fn first_from(&self, name: &[u8]) -> Option<Blob> {
        self.0.range(Blob::new(name)..).next().cloned()
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }
}

/// Begins the names afresh if a large key shows nothing, so that no walk is needed after it has left memory.
pub(crate) fn note_vacancy(key: &mut dyn Key) {
    let shown = |index: &dyn Index, kind: Kind| match kind.is_collection() {
        true => stored::count(index, kind),
        false => index.tally(stored::tally_of(kind)),
    };
    if stored::trusted(key).is_some_and(|index| Kind::ALL.into_iter().all(|kind| shown(index, kind) == 0)) {
        super::of(key).occupied.get_or_insert_default();
    }
}

/// The names of a type's members that show, in order, if the key is large and has only a handful.
pub(crate) fn few_members(key: &mut dyn Key, kind: Kind) -> Option<Vec<Blob>> {
    const MEMBERS_MAX: usize = 128;
    stored::trusted(key).filter(|index| stored::count(*index, kind) <= MEMBERS_MAX)?;
    let (mut names, closings) = (few_occupied(key)?, key.closings());
    names.retain(|name| name[0] == kind.tag() && key.unit(name).is_some_and(|unit| value::is_visible(unit, &closings)));
    Some(names)
}

/// The names of the units that hold a value, in order, if the key is large and they are few of its units.
pub(crate) fn few_occupied(key: &mut dyn Key) -> Option<Vec<Blob>> {
    note_vacancy(key);
    let index = key.index()?;
    let units: usize = Kind::ALL.iter().map(|kind| index.tally(stored::tally_of(*kind))).sum();
    let members: usize = Kind::ALL.iter().map(|kind| stored::count(index, *kind)).sum();
    if members * UNITS_PER_MEMBER_MAX > units || members > NAMES_MAX / 2 {
        return None;
    }
    let occupied = super::of(key).occupied.take().or_else(|| {
        let mut occupied = Some(Box::<Occupied>::default());
        for_each_unit(key, b"", |unit| _ = occupied.take_if(|occupied| !occupied.note(unit)));
        occupied
    })?;
    Some(super::of(key).occupied.insert(occupied).0.iter().cloned().collect())
}
