//! A list's *parked* elements: those that no command shows, until their [precedents](crate::Precedent) can be read.
//!
//! A mark beside the pushed value hides it. So an element keeps its place, a concurrent removal still takes it, and any cell may show it again.

use cellmesh_crdt::{Blob, Dot, Key, Unit};

use crate::entry::Entry;
use crate::index::sorted;
use crate::kind::Kind;
use crate::{list, precedents};

/// The part that hides an element.
pub(crate) const MARK: &[u8] = &[3];
/// What a parked element's index entry starts with.
const PREFIX: &[u8] = &[0xf0];

/// An element's unit, and the keys and writes that are its precedents.
pub type Element = (Blob, Vec<(Blob, Dot)>);

#[inline]
pub(crate) fn is_marked(unit: &Unit) -> bool {
    !unit.versions(MARK).is_empty()
}

pub(crate) fn index_entry(unit: &Unit) -> Blob {
    Blob::fused(PREFIX, &unit.name)
}

#[inline]
pub(crate) fn any(entry: &mut Entry) -> bool {
    entry.may_have(Kind::List) && !sorted(entry.shown()).ranks(PREFIX).is_empty()
}

/// Deletes a key, but spares a list's parked elements as it would those that have yet to arrive. Returns whether the key existed.
#[inline]
pub(crate) fn delete_shown(entry: &mut Entry) -> bool {
    if !any(entry) || entry.kind().is_some_and(|kind| kind != Kind::List) {
        return entry.delete();
    }
    let length = list::length(entry.shown());
    list::names(entry.shown(), 0..length).iter().for_each(|name| _ = entry.remove_unit(name));
    length > 0
}

/// Whether the key has a parked element.
#[inline]
pub fn has_any(key: &mut dyn Key) -> bool {
    Entry::despite_loss(key, any)
}

/// Up to `count` of the parked elements, after the first `skipped`.
pub fn page(key: &mut dyn Key, skipped: usize, count: usize) -> Vec<Element> {
    Entry::despite_loss(key, |entry| {
        let mut sorted = sorted(entry.shown());
        let ranks = sorted.ranks(PREFIX);
        let start = ranks.end.min(ranks.start + skipped);
        let names = sorted.map(start..ranks.end.min(start + count), |it| Blob::new(&it[PREFIX.len()..]));
        with_precedents(entry, names)
    })
}

/// The elements that show among the `reach` at each end, and whether those are all.
pub fn near_ends(key: &mut dyn Key, reach: usize) -> (Vec<Element>, bool) {
    Entry::despite_loss(key, |entry| {
        let length = list::length(entry.shown());
        let left = reach.min(length);
        let right = length.saturating_sub(reach).max(left);
        let names = [0..left, right..length].map(|indexes| list::names(entry.shown(), indexes)).concat();
        (with_precedents(entry, names), left == right)
    })
}

fn with_precedents(entry: &mut Entry, names: Vec<Blob>) -> Vec<Element> {
    let mut read = |name: &Blob| entry.read(name, |unit, _| precedents::writes(unit)).unwrap_or_default();
    names.into_iter().map(|name| (name.clone(), read(&name))).collect()
}

/// Parks those of these units that still show.
pub fn park(key: &mut dyn Key, units: &[Blob]) {
    Entry::despite_loss(key, |entry| {
        for unit in units {
            if entry.has_unit(unit) {
                entry.put(unit, MARK, 0, Blob::default());
            }
        }
    });
}

/// Shows these again.
pub fn release(key: &mut dyn Key, units: &[Blob]) {
    Entry::despite_loss(key, |entry| units.iter().for_each(|unit| entry.remove(unit, MARK)));
}
