//! Deleting a collection of more numbers than one write can change, or a large one whose [seals](crate::finals) must stay.
//!
//! Each deleted number leaves a stub, and a cut on each other actor's run. Such a key gets one *erasure* instead: a record
//! of the writes that were deleted. Every cell [sees](Screened) the key without them, and the keeper *sweeps* them away
//! in steps. A run may go on elsewhere meanwhile, so its cut is stored beforehand as a *pledge*, which only an erasure makes count.
//!
//! Releases before 0.6 merged a large key in place, so their sweep left an *echo* of the erasure. It counts only at a cell
//! that one of them has left with the sweep for just a part of the key.

use std::borrow::Cow;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closing, Dot, Key, Unit, Vector, probe};
use smallvec::SmallVec;

use crate::expiry::{self, EXPIRY_UNIT};
use crate::kind::{Kind, Tags, is_member, scan_step};
use crate::screened::Screened;
use crate::{finals, index, number, payload, removal};

/// The name of the unit that holds a key's erasures and their echoes.
pub const ERASURE_UNIT: &[u8] = &[8];

/// The names of its parts.
pub(crate) const ERASURES: &[u8] = b"";
const ECHOES: &[u8] = &[0];

/// All of a key's erasures together.
pub(crate) struct Erasure {
    /// The writes that were deleted.
    writes: Vector,
    /// Those that deleted them. There is at least one.
    dots: SmallVec<[Dot; 1]>,
}

impl Erasure {
    pub(crate) fn read(key: &mut dyn Key) -> Option<Self> {
        let has_echo = !key.unit(ERASURE_UNIT)?.versions(ECHOES).is_empty();
        let seen = if has_echo { key.seen() } else { Vector::default() };
        let unit = key.unit(ERASURE_UNIT)?;
        let erasures = unit.versions(ERASURES).iter().map(|it| (payload::decode(it).unwrap_or_default(), vec![it.dot]));
        let echoes = unit.versions(ECHOES).iter().filter(|echo| !seen.has(echo.dot)).filter_map(payload::decode);
        let (writes, dots): (Vec<Vec<Dot>>, Vec<Vec<Dot>>) = erasures.chain(echoes).unzip();
        let dots = Some(SmallVec::from_vec(dots.concat())).filter(|dots| !dots.is_empty())?;
        Some(Self { writes: writes.into_iter().flatten().collect(), dots })
    }

    fn has(&self, dot: Dot) -> bool {
        !dot.is_pending() && self.writes.has(dot)
    }

    /// Whether the unit is still to be swept.
    fn concerns(&self, unit: &Unit, closings: &[Closing]) -> bool {
        let mut plain = unit.parts.iter().filter(|part| !number::is_number_part(part)).flat_map(|part| &part.versions);
        is_member(unit)
            && (plain.any(|version| self.has(version.dot))
                || number::is_erased_in_part(unit, closings, &self.dots, |dot| self.has(dot)))
    }

    /// The unit as it will be once it is swept, unless that is only what any removal leaves.
    pub(crate) fn screen<'a>(&self, unit: &'a Unit, closings: &[Closing]) -> Option<Cow<'a, Unit>> {
        if !self.concerns(unit, closings) {
            return Some(Cow::Borrowed(unit));
        }
        (!dots_of(unit).all(|dot| self.has(dot))).then_some(())?;
        let mut left = unit.clone();
        number::erasing(unit, closings, &self.dots, self.dots[0].actor, |dot| self.has(dot))
            .make(&mut left, self.dots[0]);
        for part in left.parts.iter_mut().filter(|part| !number::is_number_part(part)) {
            part.versions.retain(|version| !self.has(version.dot));
        }
        left.parts.retain(|part| !part.versions.is_empty());
        (!left.parts.is_empty()).then_some(Cow::Owned(left))
    }

    pub(crate) fn sweep(&self, key: &mut dyn Key, unit_name: &[u8]) {
        let closings = key.closings();
        if key.unit(unit_name).is_some_and(|unit| self.concerns(unit, &closings)) {
            removal::remove_plain_versions(key, unit_name, b"", |_, dot| self.has(dot));
            let is_erased = |dot| self.has(dot);
            number::edit(key, unit_name, |unit, actor| number::erasing(unit, &closings, &self.dots, actor, is_erased));
        }
    }
}

fn dots_of(unit: &Unit) -> impl Iterator<Item = Dot> {
    unit.parts.iter().flat_map(|part| &part.versions).map(|version| version.dot)
}

/// About how many items removing the unit's numbers changes, and the bytes of their names and payloads.
fn cost_of_removing(unit: &Unit) -> (usize, usize) {
    let parts = number::number_parts(unit);
    let payloads = parts.iter().flat_map(|part| &part.versions).map(|version| version.payload.len());
    let names = parts.iter().map(|part| unit.name.len() + part.name.len());
    (2 * parts.len(), 2 * payloads.chain(names).sum::<usize>())
}

/// Whether deleting the key takes an erasure.
pub(crate) fn is_needed(key: &mut dyn Key, tags: Tags) -> bool {
    if !tags.has_collection() {
        return false;
    }
    if tags.has_expiry() && key.unit(ERASURE_UNIT).is_some() {
        return true;
    }
    let (mut count, mut bytes) = (0, 0);
    let mut add = |unit: &Unit| {
        let cost = cost_of_removing(unit);
        (count, bytes) = (count + cost.0, bytes + cost.1);
    };
    if tags.has_seals() && finals::may_have_seals(key) {
        // Such a key cannot be cleared, so each member takes a removal.
        if key.index().is_some() && index::few_occupied(key).is_none() {
            return true;
        }
        let names = removal::occupied_beside_seals(key);
        names.iter().for_each(|name| key.unit(name).into_iter().for_each(&mut add));
        return !key.has_room_to_delete(count + names.len(), bytes + names.iter().map(|it| it.len()).sum::<usize>());
    }
    match index::few_occupied(key) {
        Some(names) => names.iter().for_each(|name| key.unit(name).into_iter().for_each(&mut add)),
        None if index::numbered_count(key).is_some_and(|count| !key.has_room_to_delete(count, 0)) => return true,
        None => index::for_each_numbered(key, tags, add),
    }
    !key.has_room_to_delete(count, bytes)
}

/// Deletes the key. If too many of its runs lack a pledge, the command is put off until they have one.
pub(crate) fn erase(key: &mut dyn Key) {
    probe!("a key is erased");
    let (seen, actor) = (key.seen(), key.actor());
    let own_writes = only_own_writes(key);
    let mut next = own_writes.is_none().then(|| Blob::new(EXPIRY_UNIT));
    let mut erased = own_writes.unwrap_or_default();
    let (mut unpledged, mut count, mut bytes) = (Vec::new(), 0, 0);
    while let Some(from) = next {
        let mut others = Vec::new();
        next = scan_step(key, &from, |unit| match Kind::of(unit) {
            None => {}
            // Of a key that is here only in part, some members have writes that others lack.
            Some(kind) if !kind.is_collection() || dots_of(unit).any(|dot| dot.is_pending() || !seen.has(dot)) => {
                others.push(unit.name.clone());
            }
            Some(_) if number::has_unpledged_run(unit, actor) => {
                let cost = cost_of_removing(unit);
                (count, bytes) = (count + cost.0, bytes + cost.1);
                unpledged.push(unit.name.clone());
            }
            Some(_) => dots_of(unit).for_each(|dot| {
                if !erased.has(dot) {
                    erased = erased.with(dot);
                }
            }),
        });
        if !key.has_room_to_delete(count, bytes) && key.put_off(pledge_some) {
            return;
        }
        key.set_deleting(false);
        others.iter().for_each(|name| removal::remove_unit(key, name));
        key.set_deleting(true);
    }
    unpledged.iter().for_each(|name| removal::remove_unit(key, name));
    expiry::leaving_traces(key, expiry::remove_deadlines);
    let earlier = Erasure::read(key).map(|erasure| erasure.writes).unwrap_or_default();
    if !earlier.covers(&erased) {
        key.put(ERASURE_UNIT, ERASURES, 0, payload::encode(&Vec::from_iter(earlier.join(&erased).dots())));
    }
}

/// All the key's writes, if its index shows that they are this actor's and to members, so that it need not be read.
fn only_own_writes(key: &mut dyn Key) -> Option<Vector> {
    let (actor, has_only_members) = (key.actor(), index::tags(key).kinds().all(Kind::is_collection));
    let writers = key.index().filter(|index| has_only_members && !index.is_changed())?.writers();
    Some(writers).filter(|writers| writers.dots().all(|dot| dot.actor == actor))
}

/// Gives other actors' runs their pledges, for some members from this name on. Returns where the next step starts.
pub fn pledge_some(key: &mut dyn Key, from: &[u8]) -> Option<Blob> {
    let tags = index::tags(key);
    let (key, mut names) = (&mut Screened::erased(key, tags), Vec::new());
    let actor = key.actor();
    let is_due = |unit: &Unit| is_member(unit) && number::has_unpledged_run(unit, actor);
    let next = scan_step(key, from, |unit| names.extend(is_due(unit).then(|| unit.name.clone())));
    names.iter().for_each(|name| number::pledge(key, name));
    next
}

/// Sweeps some members from this name on, and at the end removes the erasures. Returns where the next step starts.
///
/// It waits until the cell has all that they deleted. No read sees a step.
pub fn sweep_some(key: &mut dyn Key, from: &[u8]) -> Option<Blob> {
    let Some(erasure) = Erasure::read(key) else {
        // Any other replica gets this only with the rest of the key.
        key.remove(ERASURE_UNIT, ECHOES);
        return None;
    };
    let (seen, closings) = (key.seen(), key.closings());
    (seen.covers(&erasure.writes) && erasure.dots.iter().all(|dot| seen.has(*dot))).then_some(())?;
    let mut names = Vec::new();
    let is_due = |unit: &Unit| erasure.concerns(unit, &closings);
    let mut next = scan_step(key, from, |unit| names.extend(is_due(unit).then(|| unit.name.clone())));
    names.iter().for_each(|name| erasure.sweep(key, name));
    if next.is_none() {
        // The key may have been erased again since the first step.
        key.scan(EXPIRY_UNIT, &mut |unit| {
            next = is_due(unit).then(|| unit.name.clone());
            if next.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
    }
    if next.is_none() {
        probe!("an erased key is swept");
        [ERASURES, ECHOES].into_iter().for_each(|part| key.remove(ERASURE_UNIT, part));
    }
    next
}

pub(crate) fn is_unswept(key: &mut dyn Key) -> bool {
    key.unit(ERASURE_UNIT).is_some_and(|unit| !unit.versions(ERASURES).is_empty())
}

/// Sweeps one unit, for work that goes by what is stored.
pub(crate) fn sweep_unit(key: &mut dyn Key, unit_name: &[u8]) {
    if let Some(erasure) = Erasure::read(key) {
        erasure.sweep(key, unit_name);
    }
}
