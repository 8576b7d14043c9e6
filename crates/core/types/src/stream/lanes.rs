//! Lanes: the entries that one run of a cell has added, in that order. Their ids rise, and every replica has a prefix of them.
//!
//! A new lane *follows* the earlier ones of its cell, and a link says so. Whoever has begun it has been given those, so
//! [`Marks`] need about one number for each cell, however often that restarts.

use std::collections::BTreeMap;
use std::ops::Range;

use cellmesh_crdt::{Actor, Key, NAME_BYTES};
use serde::{Deserialize, Serialize};

use super::id::Id;
use super::layout::{self, BY_TICKET, Role};
use crate::entry::Entry;
use crate::index::sorted;
use crate::payload::{self, Buffer};

/// An entry's place in its lane. Numbers rise from 1, with gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub lane: Actor,
    pub number: u64,
}

impl Ticket {
    /// No entry has it.
    pub const NONE: Self = Self { lane: Actor(0), number: 0 };

    pub fn fresh(key: &mut dyn Key) -> Self {
        let Self { lane, number } = Self::starting(&key.fresh_name());
        Self { lane, number: number + 1 }
    }

    pub fn bytes(self) -> [u8; NAME_BYTES] {
        Id { ms: self.lane.0, sequence: self.number }.bytes()
    }

    /// The ticket that these bytes start with.
    pub fn starting(bytes: &[u8]) -> Self {
        let Id { ms, sequence } = Id::ending(bytes.get(..NAME_BYTES).unwrap_or_default());
        Self { lane: Actor(ms), number: sequence }
    }
}

/// An entry as the index has it. They sort by id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Listed {
    pub id: Id,
    pub ticket: Ticket,
}

impl Listed {
    pub fn of(index_entry: &[u8]) -> Self {
        Self { id: Id::ending(index_entry), ticket: Ticket::starting(&index_entry[1..]) }
    }
}

fn prefix(lane: Actor) -> Buffer {
    payload::join(&[&[BY_TICKET], &lane.0.to_be_bytes()])
}

/// The ranks in the index of a lane's entries after this number.
pub(crate) fn ranks_after(key: &mut dyn Key, lane: Actor, number: u64) -> Range<usize> {
    sorted(key).between(&after(lane, number), &prefix(lane))
}

fn after(lane: Actor, number: u64) -> Buffer {
    layout::by_ticket(Ticket { lane, number: number.saturating_add(1) }, Id::MIN)
}

pub(crate) fn first_after(key: &mut dyn Key, lane: Actor, number: u64) -> Option<Listed> {
    sorted(key).first_from(&after(lane, number), &prefix(lane)).map(|entry| Listed::of(&entry))
}

pub(crate) fn last(key: &mut dyn Key, lane: Actor) -> Option<Listed> {
    sorted(key).last_up_to(&prefix(lane), &prefix(lane)).map(|entry| Listed::of(&entry))
}

/// The lane's last entry whose number is not above this one.
pub(crate) fn last_at_most(key: &mut dyn Key, lane: Actor, number: u64) -> Option<Listed> {
    let rank = ranks_after(key, lane, number).start.checked_sub(1)?;
    sorted(key).get(rank, &prefix(lane)).map(|entry| Listed::of(&entry))
}

/// The lane's last entry whose id is not above this one.
pub(crate) fn last_up_to(key: &mut dyn Key, lane: Actor, id: Id) -> Option<Listed> {
    let mut sorted = sorted(key);
    let mut ranks = sorted.ranks(&prefix(lane));
    let mut found = None;
    while !ranks.is_empty() {
        let middle = ranks.start.midpoint(ranks.end);
        let listed = Listed::of(&sorted.get(middle, &[BY_TICKET])?);
        if listed.id <= id {
            found = Some(listed);
            ranks.start = middle + 1;
        } else {
            ranks.end = middle;
        }
    }
    found
}

/// The first entry of each lane.
pub(crate) fn heads(key: &mut dyn Key) -> Vec<Listed> {
    heads_from(key, Actor(0), |_| true)
}

fn heads_from(key: &mut dyn Key, first: Actor, goes_on: impl Fn(Actor) -> bool) -> Vec<Listed> {
    let mut sorted = sorted(key);
    let mut head = |lane| {
        let listed = Listed::of(&sorted.first_from(&prefix(lane), &[BY_TICKET])?);
        goes_on(listed.ticket.lane).then_some(listed)
    };
    std::iter::successors(head(first), |last| head(Actor(last.ticket.lane.0.checked_add(1)?))).collect()
}

/// The last entry of each lane of this actor's cell.
pub(crate) fn ends_of_cell(key: &mut dyn Key, actor: Actor) -> Vec<Listed> {
    let heads = heads_from(key, actor.first_of_cell(), |lane| lane.name_bits() == actor.name_bits());
    heads.into_iter().filter_map(|head| last(key, head.ticket.lane)).collect()
}

/// Has a lane follow these ends from this ticket on. One that another link names already is left to that.
pub(crate) fn link(entry: &mut Entry, ticket: Ticket, ends: &[Listed]) {
    if ends.is_empty() {
        return;
    }
    let mut followed = Marks::default();
    links(entry.shown(), &[]).iter().for_each(|(_, marks)| followed.join(marks));
    let open = Marks::from_iter(ends.iter().map(|end| end.ticket).filter(|end| !followed.covers(*end)));
    if !open.is_empty() {
        layout::write(entry, &Role::Link.name(&ticket.bytes()), &open);
    }
}

/// The links whose tickets start with these bytes.
fn links(key: &mut dyn Key, start: &[u8]) -> Vec<(Ticket, Marks)> {
    let names = layout::names_under(key, &Role::Link.name(start));
    let read = |name: &[u8]| Some((Ticket::starting(layout::rest_of(name)), layout::read(key, name).pop()?));
    names.iter().map(|name| &**name).filter_map(read).collect()
}

fn has_any_up_to(key: &mut dyn Key, last: Ticket) -> bool {
    first_after(key, last.lane, 0).is_some_and(|first| first.ticket <= last)
}

/// The names of the links that lead to no entry any more.
pub(crate) fn spent_links(stored: &mut dyn Key) -> Vec<Buffer> {
    let mut names = Vec::new();
    let mut left = BTreeMap::from_iter(links(stored, &[]));
    let mut empty = left.clone();
    empty.retain(|_, followed| !followed.tickets().any(|last| has_any_up_to(stored, last)));
    loop {
        let leads_on = |last: Ticket| left.range(Ticket { number: 0, ..last }..=last).next().is_some();
        let spent = Vec::from_iter(empty.extract_if(.., |_, followed| !followed.tickets().any(leads_on)));
        if spent.is_empty() {
            return names;
        }
        for (ticket, _) in spent {
            left.remove(&ticket);
            names.push(Role::Link.name(&ticket.bytes()));
        }
    }
}

/// A prefix of each lane, by its last number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks(BTreeMap<Actor, u64>);

impl Marks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, lane: Actor) -> u64 {
        self.0.get(&lane).copied().unwrap_or(0)
    }

    /// It heeds no links. See [`Self::with_followed`].
    pub fn covers(&self, ticket: Ticket) -> bool {
        ticket.number <= self.get(ticket.lane)
    }

    pub fn raise(&mut self, ticket: Ticket) {
        let mark = self.0.entry(ticket.lane).or_default();
        *mark = ticket.number.max(*mark);
    }

    pub fn join(&mut self, other: &Self) {
        other.tickets().for_each(|ticket| self.raise(ticket));
    }

    pub fn tickets(&self) -> impl ExactSizeIterator<Item = Ticket> {
        self.0.iter().map(|(&lane, &number)| Ticket { lane, number })
    }

    /// These, and all that their lanes follow.
    pub fn with_followed(&self, key: &mut dyn Key) -> Self {
        let mut all = self.followed(key);
        all.join(self);
        all
    }

    fn followed(&self, key: &mut dyn Key) -> Self {
        let mut followed = Self::default();
        let mut open = Vec::from_iter(self.tickets());
        while let Some(last) = open.pop() {
            for (_, marks) in links(key, &last.lane.0.to_be_bytes()).iter().filter(|(from, _)| *from <= last) {
                open.extend(marks.tickets().filter(|ticket| !followed.covers(*ticket)));
                followed.join(marks);
            }
        }
        followed
    }

    /// Drops the marks that others stand for, and those that cover nothing any more.
    pub fn shrink(&mut self, key: &mut dyn Key) {
        let followed = self.followed(key);
        self.0.retain(|&lane, &mut number| {
            let last = Ticket { lane, number };
            !followed.covers(last) && (has_any_up_to(key, last) || !links(key, &lane.0.to_be_bytes()).is_empty())
        });
    }
}

impl FromIterator<Ticket> for Marks {
    fn from_iter<I: IntoIterator<Item = Ticket>>(tickets: I) -> Self {
        let mut marks = Self::default();
        tickets.into_iter().for_each(|ticket| marks.raise(ticket));
        marks
    }
}
