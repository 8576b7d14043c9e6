//! The entries that a group has been given, and has not acknowledged.
//!
//! A *delivery* makes an entry pending, and an acknowledgement only removes that, so it leaves nothing behind. A claim is another
//! part, and so cannot undo one. Where cells delivered an entry apart, a *tie* makes each delivery end with any of the others.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Dot, Key, Unit, Version};
use serde::{Deserialize, Serialize};

use super::group::Group;
use super::id::Id;
use super::lanes::Ticket;
use super::layout::{self, Role};
use super::leftovers;
use crate::entry::Entry;
use crate::index::sorted;
use crate::payload::{self, Buffer};
use crate::removal;
use crate::value::{self, ASSIGNMENT};

pub(super) const CLAIM: &[u8] = &[1];
pub(super) const TIE: &[u8] = &[2];

/// Who has a pending entry.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub consumer: Blob,
    pub delivered_ms: u64,
    pub delivery_count: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub ticket: Ticket,
    pub holder: Holder,
}

/// The deliveries that no acknowledgement of another has ended.
pub(super) fn deliveries(unit: &Unit) -> impl Iterator<Item = &Version> {
    let all = unit.versions(ASSIGNMENT);
    let is_broken = |tied: &Vec<Dot>| !tied.iter().all(|dot| all.iter().any(|delivery| delivery.dot == *dot));
    let ties = unit.versions(TIE).iter().filter_map(payload::decode::<Vec<Vec<Dot>>>).flatten();
    let ended = Vec::from_iter(ties.filter(is_broken).flatten());
    all.iter().filter(move |delivery| !ended.contains(&delivery.dot))
}

impl Delivery {
    /// The last delivery, with the holder that the last claim has given it.
    pub fn of(unit: &Unit) -> Option<Self> {
        let last = deliveries(unit).max_by_key(|version| (version.time_ms, version.dot))?;
        let Self { ticket, holder } = payload::decode(last)?;
        Some(Self { ticket, holder: value::winner(unit.versions(CLAIM)).and_then(payload::decode).unwrap_or(holder) })
    }
}

impl Holder {
    pub fn of(unit: &Unit) -> Option<Self> {
        Delivery::of(unit).map(|delivery| delivery.holder)
    }
}

impl Group<'_> {
    pub(super) fn pending_name(&self, id: Id) -> Buffer {
        Role::Pending.name_in(self.name, &id.bytes())
    }

    pub fn delivery(&self, key: &mut dyn Key, id: Id) -> Option<Delivery> {
        Delivery::of(key.unit(&self.pending_name(id))?).filter(|_| !self.acknowledged.contains_key(&id))
    }

    /// Returns whether the entry was pending.
    pub fn acknowledge(&self, entry: &mut Entry, id: Id) -> bool {
        if self.shelf.hides(id) {
            return false;
        }
        let name = self.pending_name(id);
        let Some(was_pending) = entry.unit(&name).map(|unit| deliveries(unit).next().is_some()) else { return false };
        removal::remove_unit(entry, &name);
        was_pending && !self.acknowledged.contains_key(&id)
    }

    /// Makes a new entry pending. After a rewind it replaces the earlier delivery, whose acknowledgement must not end it.
    pub fn deliver(&mut self, entry: &mut Entry, id: Id, delivery: &Delivery) {
        if self.may_annex {
            self.acknowledge(entry, id);
        }
        self.hand_over(entry, id, delivery);
    }

    /// Gives an entry to a holder, and makes it pending if it is not. The group must then be saved.
    pub fn hand_over(&mut self, entry: &mut Entry, id: Id, delivery: &Delivery) {
        self.unshelve(entry, id);
        let name = self.pending_name(id);
        let time_ms = entry.hybrid_time_ms();
        match entry.unit(&name).map(Delivery::of) {
            Some(Some(earlier)) if earlier.ticket == delivery.ticket => {
                return entry.put(&name, CLAIM, time_ms, payload::encode(&delivery.holder));
            }
            Some(_) => removal::remove_unit(entry, &name),
            None => {}
        }
        self.note_pending(entry.shown());
        let is_marked = self.may_annex && !self.birth.annex.is_clean;
        let payload = if is_marked { leftovers::encode_delivery(delivery) } else { payload::encode(delivery) };
        entry.put(&name, ASSIGNMENT, time_ms, payload);
        self.is_changed = true;
    }

    fn pending_prefix(&self, consumer: Option<&[u8]>) -> Buffer {
        consumer.map_or_else(|| Role::Pending.name_in(self.name, b""), |it| layout::consumer_prefix(self.name, it))
    }

    /// How many entries one consumer has, or all have.
    pub fn pending_count(&self, key: &mut dyn Key, consumer: Option<&[u8]>) -> usize {
        let ended = self.acknowledged.values().filter(|holder| consumer.is_none_or(|it| *it == ***holder));
        sorted(key).ranks(&self.pending_prefix(consumer)).len() - ended.count()
    }

    /// The first so many of them between two ids.
    pub fn pending_ids(&self, key: &mut dyn Key, consumer: Option<&[u8]>, ends: [Id; 2], count: usize) -> Vec<Id> {
        let prefix = self.pending_prefix(consumer);
        let [first, last] = ends.map(|id| payload::join(&[&prefix, &id.bytes()]));
        let mut sorted = sorted(key);
        let ranks = sorted.between(&first, &last);
        let mut ids = Vec::new();
        sorted.visit(ranks, |name| {
            if ids.len() == count {
                return ControlFlow::Break(());
            }
            ids.extend(Some(Id::ending(name)).filter(|id| !self.acknowledged.contains_key(id)));
            ControlFlow::Continue(())
        });
        ids
    }

    pub fn last_pending_id(&self, key: &mut dyn Key) -> Option<Id> {
        let prefix = self.pending_prefix(None);
        let mut sorted = sorted(key);
        let mut ids = sorted.ranks(&prefix).rev().filter_map(|rank| Some(Id::ending(&sorted.get(rank, &prefix)?)));
        ids.find(|id| !self.acknowledged.contains_key(id))
    }
}
