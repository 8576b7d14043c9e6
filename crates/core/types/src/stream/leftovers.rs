//! The expired deliveries and consumers that do not last as long as their group.
//!
//! Release 0.6 left an expired group's deliveries stored when it made another of that name, and a delivery does not name its birth.
//! So in a group from before protocol 7, an expired delivery needs its entry, and an expired consumer needs a delivery.
//! A delivery from before that protocol also needs the group to have been given its entry.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Dot, Key, Version};
use itertools::Itertools;

use super::entries::Stamp;
use super::id::Id;
use super::lanes::Ticket;
use super::layout::{self, Role};
use super::pending::Delivery;
use super::progress::{Birth, Progress};
use super::settling::Ruling;
use crate::entry::Entry;
use crate::payload;
use crate::value::ASSIGNMENT;

enum Leftover {
    OfEarlierGroup,
    /// Its entry has gone too. A longer life may bring both back, to this consumer.
    WithoutEntry(Blob),
}

/// What a pending entry's unit is whose deliveries have all expired, unless it still counts. The key must show no expired entry.
fn of(key: &mut dyn Key, unit_name: &[u8]) -> Option<Leftover> {
    let (unit, group) = (key.unit(unit_name)?.clone(), layout::group_and_rest(unit_name).0);
    let Delivery { ticket, holder } = Delivery::of(&unit)?;
    let deliveries = unit.versions(ASSIGNMENT);
    if deliveries.iter().all(|delivery| is_before_group(key, group, delivery.dot)) {
        return Some(Leftover::OfEarlierGroup);
    }
    match Stamp::read(key, Id::ending(unit_name)) {
        Some(stamp) => {
            let is_foreign = |it: &Version| {
                !is_of_protocol_7(it) && (stamp.ticket != ticket || was_never_given(key, group, it.dot, ticket))
            };
            deliveries.iter().all(is_foreign).then_some(Leftover::OfEarlierGroup)
        }
        None => Some(Leftover::WithoutEntry(holder.consumer)),
    }
}

/// Whether the delivery's own run has made the group since, or no progress has seen it.
fn is_before_group(key: &mut dyn Key, group: &[u8], delivery: Dot) -> bool {
    let mut are_all = |role: Role, test: &dyn Fn(&Version) -> bool| {
        key.unit(&role.name(group)).is_some_and(|unit| unit.versions(ASSIGNMENT).iter().all(test))
    };
    let is_made_since = |birth: &Version| {
        let is_later = birth.dot.actor == delivery.actor && birth.dot.sequence > delivery.sequence;
        is_later && payload::decode(birth).is_some_and(|it: Birth| !it.is_moved)
    };
    let lacks_it = |side: &Version| {
        side.dot.actor != delivery.actor
            && payload::decode(side)
                .is_some_and(|it: Progress| it.readers.get(&delivery.actor) < Some(&delivery.sequence))
    };
    are_all(Role::Birth, &is_made_since) || are_all(Role::Progress, &lacks_it)
}

/// Whether no read of this group can have made the delivery, nor the import that has made the group.
fn was_never_given(key: &mut dyn Key, group: &[u8], delivery: Dot, ticket: Ticket) -> bool {
    let births = key.unit(&Role::Birth.name(group)).map_or(&[][..], |unit| unit.versions(ASSIGNMENT));
    let birth = births.iter().exactly_one().ok().filter(|birth| birth.dot.actor != delivery.actor);
    let Some(birth) = birth.and_then(payload::decode::<Birth>).filter(|it| !it.is_moved) else { return false };
    let sides: Vec<Progress> = layout::read(key, &Role::Progress.name(group));
    sides.iter().all(|side| side.births == birth.names && !side.given(key, &birth).has(ticket.into()))
}

/// In a group that may have leftovers, protocol 7 ends a delivery with its [earlier dots](super::saved::dots_of), even if it has none.
pub(super) fn encode_delivery(delivery: &Delivery) -> Blob {
    payload::encode(&(delivery, Vec::<Dot>::new()))
}

fn is_of_protocol_7(delivery: &Version) -> bool {
    payload::decode::<(Delivery, Vec<Dot>)>(delivery).is_some()
}

/// Adds a ruling against each delivery of an earlier group. Returns those that are only to be hidden, with their consumers.
pub(super) fn judge(entry: &mut Entry, group: &[u8], rulings: &mut Vec<Ruling>) -> BTreeMap<Id, Blob> {
    let mut hidden = BTreeMap::new();
    for name in entry.expired_dependents(&Role::Pending.name_in(group, b"")) {
        match of(entry.shown(), &name) {
            Some(Leftover::OfEarlierGroup) => rulings.push((Id::ending(&name), Vec::new())),
            Some(Leftover::WithoutEntry(consumer)) => _ = hidden.insert(Id::ending(&name), consumer),
            None => {}
        }
    }
    hidden
}

/// Whether a dependent unit counts no more, in a key whose expired entries are deleted.
pub(super) fn is_over(stored: &mut dyn Key, unit_name: &[u8], has_ended: &dyn Fn(Dot) -> bool) -> bool {
    if !stored.unit(unit_name).is_some_and(|unit| super::is_expired_dependent(unit, has_ended)) {
        return false;
    }
    let (group, consumer) = layout::group_and_rest(unit_name);
    if layout::read(stored, &Role::Birth.name(group)).iter().any(|birth: &Birth| birth.annex.is_clean) {
        return false;
    }
    if Role::of(unit_name) == Some(Role::Pending) {
        return of(stored, unit_name).is_some();
    }
    let held = layout::names_under(stored, &layout::consumer_prefix(group, consumer));
    held.iter().all(|it| is_over(stored, &Role::Pending.name_in(group, &Id::ending(it).bytes()), has_ended))
}
