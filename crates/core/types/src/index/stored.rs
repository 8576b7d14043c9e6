//! What the units of a large key put in its stored index, and how that is read.
//!
//! A merge updates the index without knowing the closings. They change a number's worth only after an old disk has
//! returned, and a key with such a number falls back on indexes in memory.

use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, Closing, Derived, Index, Key, Unit};

use super::orders::Placing;
use super::{Incoming, Scored};
use crate::finals::{self, KEY_SEAL_UNIT, SEALED_MEMBERS_UNIT};
use crate::kind::{Kind, Tags};
use crate::number::{self, Item, Role, WHOLE_UNIT};
use crate::payload::{self, Buffer};
use crate::{ERASURE_UNIT, EXPIRY_UNIT, value};

/// The tallies below this one count the units with each tag. Later types have their [`tally_of`] further up.
const NEGATIVE_ZEROS: usize = 7;
const FOLDED_UNITS: usize = 8;
/// Plus a tag, it counts the members of that type that show.
const SHOWN: usize = 8;

/// The tally of a type's units.
pub(super) fn tally_of(kind: Kind) -> usize {
    // Those three have no members to count there.
    match kind {
        Kind::Stock => SHOWN + usize::from(Kind::String.tag()),
        Kind::List => SHOWN + usize::from(Kind::Document.tag()),
        Kind::Stream => SHOWN + usize::from(Kind::Stock.tag()),
        Kind::String | Kind::Document | Kind::Hash | Kind::Ranked | Kind::Set | Kind::Graph => kind.tag().into(),
    }
}

/// The first bytes of entries. The scores come first, so that an entry's rank is its member's.
const SCORED: u8 = 0;
const INCOMING: u8 = 1;
const NUMBERED: u8 = 2;
const FOLDED: u8 = 3;
const SEALED: u8 = 4;
const SEALED_AND_OCCUPIED: u8 = 5;

const SIGN_BIT: u64 = 1 << 63;

/// What a unit adds to the index that the replica stores beside a large key. The result is part of the stored format.
pub fn derive(unit: &Unit) -> Derived {
    let mut derived = Derived::default();
    let Some(kind) = Kind::of(unit).filter(|_| !unit.parts.is_empty()) else {
        derived.tallies = u16::from(!unit.parts.is_empty());
        return derived;
    };
    if kind.is_sequence() {
        return Derived { tallies: 1 << tally_of(kind), entries: super::sorted::entries_of(unit) };
    }
    let shows = kind.is_collection() && value::is_visible(unit, &[]);
    derived.tallies = 1 << tally_of(kind) | u16::from(shows) << (SHOWN + usize::from(kind.tag()));
    if let Some(score) = (kind == Kind::Ranked).then(|| value::score(unit, &[])).flatten() {
        derived.tallies |= u16::from(score.to_bits() == SIGN_BIT) << NEGATIVE_ZEROS;
        derived.entries.push(Blob::new(&scored_entry(score, false, &unit.name[1..])));
    } else if let Some(edge) = (kind == Kind::Graph).then(|| Incoming::of(unit, &[])).flatten() {
        let weight = value::encode_score(f64::from_bits(edge.weight_bits));
        derived.entries.push(payload::encode(&(INCOMING, &*edge.to, &*edge.from, &*weight)));
    }
    if !number::number_parts(unit).is_empty() {
        derived.entries.push(Blob::fused(&[NUMBERED], &unit.name));
    }
    if finals::is_sealed(unit) {
        let first_byte = if super::is_occupied(unit) { SEALED_AND_OCCUPIED } else { SEALED };
        derived.entries.push(Blob::fused(&[first_byte], &unit.name));
    }
    if has_fold(unit) {
        derived.tallies |= 1 << FOLDED_UNITS;
        derived.entries.push(Blob::fused(&[FOLDED], &unit.name));
    }
    derived
}

fn has_fold(unit: &Unit) -> bool {
    Item::all(number::number_parts(unit)).any(|item| item.role == Role::Fold)
}

/// Whether the unit is worth something else under these closings than the index takes it for.
pub(super) fn is_misjudged(unit: &Unit, closings: &[Closing]) -> bool {
    has_fold(unit) && number::sum(unit, WHOLE_UNIT, closings) != number::sum(unit, WHOLE_UNIT, &[])
}

/// The key's index, if it has one whose counts and scores hold.
pub(super) fn trusted(key: &mut dyn Key) -> Option<&mut dyn Index> {
    let has_misjudged_unit = key.index()?.tally(FOLDED_UNITS) > 0
        && super::of(key).has_misjudged_unit.unwrap_or_else(|| {
            let (names, closings) = (unit_names(key, FOLDED), key.closings());
            let found = names.iter().any(|name| key.unit(name).is_some_and(|unit| is_misjudged(unit, &closings)));
            *super::of(key).has_misjudged_unit.insert(found)
        });
    key.index().filter(|_| !has_misjudged_unit)
}

/// Those of a key with an index.
pub(super) fn tags(key: &mut dyn Key) -> Option<Tags> {
    let (index, mut tags) = (key.index()?, Tags::default());
    Kind::ALL.into_iter().filter(|kind| index.tally(tally_of(*kind)) > 0).for_each(|kind| tags.add(&[kind.tag()]));
    // One tally counts all the units of no type.
    let untyped = index.tally(0);
    let names = [EXPIRY_UNIT, KEY_SEAL_UNIT, ERASURE_UNIT, SEALED_MEMBERS_UNIT].into_iter();
    names.filter(|name| key.unit(name).is_some()).take(untyped).for_each(|name| tags.add(name));
    Some(tags)
}

/// How many members show. Every unit of a list or a stream counts.
pub(super) fn count(index: &dyn Index, kind: Kind) -> usize {
    match kind {
        _ if kind.is_sequence() => index.tally(tally_of(kind)),
        _ if kind.is_collection() => index.tally(SHOWN + usize::from(kind.tag())),
        _ => 0,
    }
}

/// An entry that sorts as [`Scored`] does or, with `is_after`, after every member with that score.
pub(super) fn scored_entry(score: f64, is_after: bool, member: &[u8]) -> Buffer {
    let bits = (score + 0.0).to_bits();
    let in_order = if bits & SIGN_BIT == 0 { bits | SIGN_BIT } else { !bits };
    payload::join(&[&[SCORED], &(in_order + u64::from(is_after)).to_be_bytes(), member])
}

/// The members with these ranks.
pub(super) fn scored(key: &mut dyn Key, ranks: Range<usize>) -> Vec<Scored> {
    let Some(index) = key.index() else { return Vec::new() };
    let mut items = Vec::with_capacity(ranks.len());
    index.entries(ranks, &mut |entry| {
        items.extend(entry[1..].split_first_chunk().map(|(in_order, member)| {
            let in_order = u64::from_be_bytes(*in_order);
            let bits = if in_order & SIGN_BIT == 0 { !in_order } else { in_order ^ SIGN_BIT };
            Scored { score: f64::from_bits(bits), member: member.into() }
        }));
        ControlFlow::Continue(())
    });
    // Both zeros rank alike, so the entries do not tell them apart.
    if index.tally(NEGATIVE_ZEROS) > 0 {
        for item in items.iter_mut().filter(|item| item.score == 0.0) {
            let unit = key.unit(&Kind::Ranked.unit_name(&item.member));
            item.score = unit.and_then(|unit| value::score(unit, &[])).unwrap_or_default();
        }
    }
    items
}

/// The nodes that lead to this one, with the weights, in byte order.
pub(super) fn incoming(index: &mut dyn Index, node: &[u8]) -> Vec<(Blob, f64)> {
    let mut edges = Vec::new();
    for_each_entry(index, &payload::encode(&(INCOMING, node)), |rest| {
        let fields = postcard::from_bytes::<(&[u8], &[u8])>(rest).ok();
        edges.extend(fields.and_then(|(from, weight)| Some((Blob::new(from), value::decode_score(weight)?))));
    });
    edges.sort_unstable_by(|(left, _), (right, _)| (**left).cmp(right));
    edges
}

/// The names of the units that hold parts of numbers, unless there are more than this.
pub(super) fn numbered(key: &mut dyn Key, count_max: usize) -> Option<Vec<Blob>> {
    (numbered_count(key)? <= count_max).then(|| unit_names(key, NUMBERED))
}

/// How many those are, in a key with an index.
pub(crate) fn numbered_count(key: &mut dyn Key) -> Option<usize> {
    key.index().map(|index| index.rank(&[NUMBERED + 1]) - index.rank(&[NUMBERED]))
}

/// Whether any member has a seal, in a key with an index.
pub(crate) fn has_sealed_member(key: &mut dyn Key) -> Option<bool> {
    key.index().map(|index| index.rank(&[SEALED_AND_OCCUPIED + 1]) > index.rank(&[SEALED]))
}

/// The names of those that are [occupied](super::is_occupied).
pub(crate) fn occupied_sealed_members(key: &mut dyn Key) -> Option<Vec<Blob>> {
    key.index().is_some().then(|| unit_names(key, SEALED_AND_OCCUPIED))
}

fn unit_names(key: &mut dyn Key, first_byte: u8) -> Vec<Blob> {
    let mut names = Vec::new();
    key.index().into_iter().for_each(|index| for_each_entry(index, &[first_byte], |name| names.push(name.into())));
    names
}

/// Visits what follows the prefix in each entry that starts with it.
fn for_each_entry(index: &mut dyn Index, prefix: &[u8], mut visit: impl FnMut(&[u8])) {
    let first = index.rank(prefix);
    index.entries(first..usize::MAX, &mut |entry| {
        entry.strip_prefix(prefix).map(&mut visit).map_or(ControlFlow::Break(()), ControlFlow::Continue)
    });
}
