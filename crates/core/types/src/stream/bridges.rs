//! Bridges: what an entry had seen, where `XDEL` has removed the one that it names.
//!
//! Each entry names the highest id that its cell had seen, and [trims](super::trim) follow those names from lane to lane. A *bridge*
//! is the stamp of a deleted entry, which now names a live one. The gap between two live entries keeps at most one, and none if they
//! are of one lane. A missing bridge can only make an entry count as late.

use cellmesh_crdt::Key;
use cellmesh_crdt::protocol::V8;
use itertools::Itertools;

use super::entries::{self, Header, Stamp};
use super::id::Id;
use super::lanes::{self, Ticket};
use super::layout::{self, Role};
use crate::entry::Entry;
use crate::index::sorted;
use crate::payload::Buffer;
use crate::value::ASSIGNMENT;

fn name(id: Id) -> Buffer {
    Role::Bridge.name(&id.bytes())
}

/// The ids of the bridges from one id to another, with both included.
fn between(key: &mut dyn Key, first: Id, last: Id) -> Vec<Id> {
    let mut sorted = sorted(key);
    let ranks = sorted.between(&name(first), &name(last));
    sorted.map(ranks, Id::ending)
}

/// The bridge of an entry that this one had seen: the one that it names, or an earlier one of its lane.
fn taken_by(key: &mut dyn Key, stamp: Stamp) -> Option<(Id, Stamp)> {
    let id = Id::ending(&sorted(key).last_up_to(&name(stamp.previous), &Role::Bridge.prefix())?);
    let bridge = layout::read::<Stamp>(key, &name(id)).into_iter().min_by_key(|it| it.previous)?;
    let is_seen = id == stamp.previous || (bridge.ticket.lane == stamp.ticket.lane && bridge.ticket < stamp.ticket);
    is_seen.then_some((id, bridge))
}

/// The highest live entry that the one with this stamp is known to have seen, or 0-0.
pub(super) fn last_seen(key: &mut dyn Key, mut stamp: Stamp) -> Id {
    let mut highest = Id::MIN;
    while Stamp::read(key, stamp.previous).is_none() {
        let of_lane = lanes::last_up_to(key, stamp.ticket.lane, stamp.previous).filter(|it| it.ticket < stamp.ticket);
        highest = of_lane.map_or(highest, |it| it.id.max(highest));
        match taken_by(key, stamp).filter(|(id, bridge)| bridge.previous < *id) {
            Some((_, bridge)) => stamp = bridge,
            None => return highest,
        }
    }
    highest.max(stamp.previous)
}

/// Bridges the gaps that these entries have left. They come in the order of their ids.
pub(crate) fn build(entry: &mut Entry, gone: &[(Id, Stamp)]) {
    if !entry.allows(V8) {
        return;
    }
    let by_gap = gone.iter().map(|it| (entries::ranks(entry.shown(), Id::MIN, it.0).end, *it)).collect_vec();
    for gap in by_gap.chunk_by(|left, right| left.0 == right.0) {
        let Some(before) = entries::top_up_to(entry.shown(), gap[0].1.0) else { continue };
        let after = entries::id_at(entry.shown(), gap[0].0).and_then(|id| Some((id, Stamp::read(entry.shown(), id)?)));
        // At the end, it is the next entry that will need one.
        let (end, crossing) = after.unwrap_or_else(|| (Id::MAX, of_no_lane(Header::read(entry.shown()).last.0)));
        let mut kept = None;
        if crossing.ticket.lane != before.ticket.lane {
            gap.iter().for_each(|(_, (id, stamp))| layout::write(entry, &name(*id), stamp));
            kept = taken_by(entry.shown(), crossing);
        }
        if let Some((id, bridge)) = kept
            && let previous = last_seen(entry.shown(), bridge)
            && previous != bridge.previous
        {
            layout::write(entry, &name(id), &Stamp { previous, ..bridge });
        }
        let needless = between(entry.shown(), before.id, end).into_iter().filter(|id| Some(*id) != kept.map(|it| it.0));
        needless.for_each(|id| entry.remove(&name(id), ASSIGNMENT));
    }
}

/// The stamp of an id that no entry has, such as one that `XSETID` sets.
pub(crate) fn of_no_lane(previous: Id) -> Stamp {
    Stamp { ticket: Ticket::NONE, previous }
}

/// Removes those that lead to no entry, or only to entries that a trim has passed.
pub(crate) fn remove_spent(entry: &mut Entry) {
    let key = entry.shown();
    let Some(lowest) = sorted(key).first_from(&name(Id::MIN), &Role::Bridge.prefix()) else { return };
    let start = entries::ranks(key, Id::MIN, Id::MAX).start;
    let last = entries::id_at(key, start).unwrap_or(Id::MAX).max(Header::read(key).trimmed);
    if Id::ending(&lowest) <= last {
        between(key, Id::MIN, last).into_iter().for_each(|id| entry.remove(&name(id), ASSIGNMENT));
    }
}
