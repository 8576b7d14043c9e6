//! The order in which a slot's homes lead each of its hash slots. It follows from the map alone, so every cell finds the same.

use std::ops::RangeInclusive;

use cellmesh_crdt::{CellId, HASH_SLOTS, Position};
use cellmesh_map::{Map, Slot, Stretch};
use itertools::Itertools;
use smallvec::SmallVec;

fn start_of(hash_slot: u16) -> Position {
    *Position::of_hash_slots(hash_slot..=hash_slot).start()
}

/// The first hash slot that begins at or after a position.
fn first_from(at: Position) -> usize {
    usize::from(at.hash_slot()) + usize::from(start_of(at.hash_slot()) != at)
}

/// The hash slots that begin in a slot, in pieces, each with the indexes of the homes in their order.
///
/// Each home comes first in an equal part, as the balancer assumes, and the others share its part if it cannot lead.
pub fn successions(
    slot: &Slot,
    home_count: usize,
) -> impl Iterator<Item = (RangeInclusive<u16>, impl Iterator<Item = usize>)> {
    let start = first_from(slot.stretch.start);
    let end = slot.stretch.next().map_or(HASH_SLOTS.into(), first_from);
    let heir_count = home_count.saturating_sub(1).max(1);
    let piece_count = home_count.max(1) * heir_count;
    let border = move |piece: usize| (start + (end - start) * piece / piece_count) as u16;
    (0..piece_count).filter(move |piece| border(*piece) < border(piece + 1)).map(move |piece| {
        let first = slot.id as usize + piece / heir_count;
        let heirs = (0..heir_count).map(move |next| first + 1 + (piece + next) % heir_count);
        let order = [first].into_iter().chain(heirs).take(home_count).map(move |index| index % home_count);
        (border(piece)..=border(piece + 1) - 1, order)
    })
}

/// The stretch around a position in which the homes and their order are the same.
pub fn piece_at(map: &Map, position: Position) -> Stretch {
    let (hash_slot, range) = (position.hash_slot(), map.range_at(position).stretch);
    let home_count = map.range_at(start_of(hash_slot)).active_homes().count();
    let mut pieces = successions(map.slot_at(start_of(hash_slot)), home_count).map(|(piece, _)| piece);
    let piece = pieces.find(|piece| piece.contains(&hash_slot) && range.contains(start_of(hash_slot)));
    // A hash slot that begins in another range has that one's order.
    let first = first_from(range.start).min(hash_slot.into()) as u16;
    let piece = Position::of_hash_slots(piece.map_or(hash_slot..=hash_slot, |it| first.max(*it.start())..=*it.end()));
    Stretch { start: range.start.max(*piece.start()), end: range.end.min(*piece.end()) }
}

/// A key's homes, in the order in which they decide for it.
pub fn succession_at(map: &Map, position: Position) -> SmallVec<[&CellId; 4]> {
    let hash_slot = position.hash_slot();
    let mut homes = SmallVec::from_iter(map.range_at(position).active_homes());
    if homes.len() > 1 {
        // Where a border cuts the hash slot, its first part gives the order. So a split changes no key's leader.
        let firsts = SmallVec::<[_; 4]>::from_iter(map.range_at(start_of(hash_slot)).active_homes());
        let mut pieces = successions(map.slot_at(start_of(hash_slot)), firsts.len());
        let indexes = pieces.find(|(piece, _)| piece.contains(&hash_slot)).into_iter().flat_map(|(_, order)| order);
        let order = SmallVec::<[_; 4]>::from_iter(indexes.map(|index| firsts[index]));
        homes.sort_by_key(|home| order.iter().find_position(|it| *it == home).map_or(usize::MAX, |(place, _)| place));
    }
    homes
}
