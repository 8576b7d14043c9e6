//! What is pending in a group that cells have read apart.
//!
//! Each delivery rewrites the group's progress. So concurrent deliveries leave concurrent versions of that, and each version
//! tells what its side has acknowledged: what it was given, and has no delivery for. The group's next write *settles* them.

use std::collections::BTreeMap;

use cellmesh_crdt::{Dot, Key, Unit, Version, probe};
use itertools::Itertools;

use super::id::Id;
use super::lanes::Ticket;
use super::layout::{Role, entry_name};
use super::pending::{Delivery, deliveries};
use super::progress::{Birth, Progress};
use super::saved::dots_of;
use super::shelf::Shelf;
use crate::expiry::stretches::Stretches;
use crate::kind::for_each_unit;
use crate::payload;
use crate::value::ASSIGNMENT;

/// What settling does to a pending entry's unit: the deliveries that stay, in sets that are tied together.
pub(super) type Ruling = (Id, Vec<Vec<Dot>>);

/// What one of several concurrent versions of the progress knows.
struct Side<'a> {
    progress: &'a Progress,
    reached: Stretches,
    given: Stretches,
}

impl Progress {
    pub(super) fn has_seen(&self, delivery: &Version) -> bool {
        let has = |write: Dot| self.readers.get(&write.actor).is_some_and(|last| write.sequence <= *last);
        has(delivery.dot) || dots_of(delivery).into_iter().any(has)
    }
}

impl Side<'_> {
    /// Marks forget the entries that have gone.
    fn was_given(&self, id: Id, ticket: Ticket, is_gone: bool) -> bool {
        match is_gone {
            true => id <= self.progress.forgotten() || self.reached.has(ticket.into()),
            false => self.given.has(ticket.into()),
        }
    }
}

#[cold]
pub(super) fn rulings(
    stored: &mut dyn Key,
    group: &[u8],
    birth: &Birth,
    sides: &[Progress],
    shelf: &Shelf,
) -> Vec<Ruling> {
    probe!("a group was read at two cells apart");
    let sides =
        sides.iter().map(|it| Side { progress: it, reached: it.reached(stored), given: it.given(stored, birth) });
    let sides = sides.collect_vec();
    // For each entry that some side lacks a delivery of, or that needs a ruling anyway.
    let mut cases = Vec::new();
    for_each_unit(stored, &Role::Pending.name_in(group, b""), |unit| {
        let is_common = |delivery| !sides.is_empty() && sides.iter().all(|side| side.progress.has_seen(delivery));
        let is_plain = matches!(unit.versions(ASSIGNMENT), [only] if is_common(only));
        if !is_plain || deliveries(unit).next().is_none() {
            cases.push((Id::ending(&unit.name), unit.versions(ASSIGNMENT).len(), by_ticket(unit, &sides, shelf)));
        }
    });
    let rule = |(id, count, tickets): (Id, usize, BTreeMap<Ticket, Vec<Version>>)| {
        let is_gone = stored.unit(&entry_name(id)).is_none();
        let staying = |(ticket, mut tied): (Ticket, Vec<Version>)| {
            let givers = sides.iter().filter(|side| side.was_given(id, ticket, is_gone)).map(|side| side.progress);
            let givers = givers.collect_vec();
            // A delivery from before a rewind is tied to no other, since another cell may be replacing it.
            if !givers.is_empty() {
                tied.retain(|it| givers.iter().any(|giver| giver.has_seen(it)));
            }
            let (holders, finishers): (Vec<&Progress>, Vec<_>) =
                givers.iter().partition(|giver| tied.iter().any(|it| giver.has_seen(it)));
            let is_current = |side: &&Progress| !holders.iter().any(|holder| side.lacks_replay_of(holder, id));
            let dots = tied.iter().map(|it| it.dot);
            if finishers.iter().any(is_current) {
                Vec::new()
            } else if !holders.is_empty() && holders.iter().all(is_current) {
                vec![dots.collect()]
            } else {
                dots.map(|dot| vec![dot]).collect()
            }
        };
        let staying = tickets.into_iter().flat_map(staying).collect_vec();
        (count > 1 || staying.is_empty()).then_some((id, staying))
    };
    cases.into_iter().filter_map(rule).collect()
}

/// The unit's deliveries, by the ticket of what was delivered. One that is shelved, or that no side has seen, belongs to an earlier group.
fn by_ticket(unit: &Unit, sides: &[Side], shelf: &Shelf) -> BTreeMap<Ticket, Vec<Version>> {
    let mut tickets = BTreeMap::<_, Vec<_>>::new();
    for version in deliveries(unit).filter(|it| !shelf.has(it) && sides.iter().any(|side| side.progress.has_seen(it))) {
        if let Some(Delivery { ticket, .. }) = payload::decode(version) {
            tickets.entry(ticket).or_default().push(version.clone());
        }
    }
    tickets
}
