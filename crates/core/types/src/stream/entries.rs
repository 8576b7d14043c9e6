//! A stream's entries by id, and the header that remembers those which have gone.

use std::ops::{ControlFlow, Range};

use cellmesh_crdt::protocol::V7;
use cellmesh_crdt::{Actor, Key, Unit};
use cellmesh_resp::Reply;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::id::Id;
use super::lanes::{self, Listed, Ticket};
use super::layout::{self, Annex, Role, entry_name};
use crate::arguments::Args;
use crate::entry::Entry;
use crate::index::{self, sorted};
use crate::payload;
use crate::value::{self, ASSIGNMENT};

/// A cell's new ids do not follow another cell's that are further ahead of its clock than this.
const CLOCK_LEAD_MS_MAX: u64 = 60_000;

/// What an entry's payload starts with.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub ticket: Ticket,
    /// The highest id that its cell had seen. An entry between the two reached that cell late.
    pub previous: Id,
}

impl Stamp {
    /// A payload's stamp, and its encoded fields.
    pub fn split(payload: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(payload).ok()
    }

    pub fn of(unit: &Unit) -> Option<Self> {
        Some(Self::split(value::assigned(unit)?)?.0)
    }

    pub fn read(key: &mut dyn Key, id: Id) -> Option<Self> {
        Self::of(key.unit(&entry_name(id))?)
    }
}

/// Names and values in turn.
pub(crate) fn fields(payload: &[u8]) -> Vec<&[u8]> {
    Stamp::split(payload).and_then(|(_, fields)| postcard::from_bytes(fields).ok()).unwrap_or_default()
}

/// What the live entries do not say. Concurrent versions give the highest of each number.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The highest id that has been removed or set, with the name bits of the cell that made it.
    pub last: (Id, u32),
    pub removed_count: u64,
    /// The highest id that `XDEL` has removed.
    pub deleted: Id,
    /// The highest that a trim has removed.
    pub trimmed: Id,
    pub annex: Annex<Removals>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Removals {
    /// Whether several cells had added the entries that have gone, or have removed them apart.
    pub is_mixed: bool,
    /// The highest entry that `XDEL` has removed.
    pub deleted: Option<(Id, Ticket)>,
}

impl Header {
    pub fn read(key: &mut dyn Key) -> Self {
        layout::read(key, &Role::Header.prefix()).into_iter().fold(Self::default(), |all, one: Self| Self {
            last: all.last.max(one.last),
            removed_count: all.removed_count.max(one.removed_count),
            deleted: all.deleted.max(one.deleted),
            trimmed: all.trimmed.max(one.trimmed),
            annex: Annex(Removals {
                is_mixed: all.annex.is_mixed || one.annex.is_mixed || all.removed_count.min(one.removed_count) > 0,
                deleted: all.annex.deleted.max(one.annex.deleted),
            }),
        })
    }

    /// Whether a concurrent deletion of the stream has taken entries before the first, which no header counts.
    pub fn misses_removals(&self, key: &mut dyn Key) -> bool {
        let first = sorted(key).first_from(&entry_name(Id::MIN), &Role::Entry.prefix());
        first.and_then(|name| Stamp::of(key.unit(&name)?)).is_some_and(|first| first.previous > self.last.0)
    }

    /// The name bits in `last`, if an id is there.
    pub fn last_cell(&self) -> Option<u32> {
        (self.last.0 > Id::MIN).then_some(self.last.1)
    }

    pub fn write(&self, entry: &mut Entry) {
        let annex = if entry.allows(V7) { self.annex } else { Annex::default() };
        layout::write(entry, &Role::Header.prefix(), &Self { annex, ..*self });
    }
}

/// The figures of `XINFO STREAM`.
pub(crate) struct Summary {
    pub length: u64,
    pub added_count: u64,
    /// That of the first live entry, or 0-0.
    pub first: Id,
    pub last: Id,
    pub deleted: Id,
}

impl Summary {
    pub fn read(key: &mut dyn Key) -> Self {
        let header = Header::read(key);
        let ranks = ranks(key, Id::MIN, Id::MAX);
        let length = ranks.len() as u64;
        Self {
            length,
            added_count: header.removed_count.saturating_add(length),
            first: id_at(key, ranks.start).unwrap_or_default(),
            last: top(key).map_or(header.last.0, |top| top.id.max(header.last.0)),
            deleted: header.deleted,
        }
    }

    /// Whether `XDEL` has left a gap at or after this id.
    pub fn has_gap_from(&self, id: Id) -> bool {
        self.length > 0 && self.deleted > Id::MIN && id <= self.deleted
    }

    /// How many entries were added up to this id, where that follows from these figures.
    pub fn added_up_to(&self, id: Id) -> Option<u64> {
        if self.added_count == 0 || id == self.last || (self.length == 0 && id < self.last) {
            return Some(self.added_count);
        }
        let is_at_start = id == Id::MIN || (self.deleted..=self.first).contains(&id);
        let is_known = id < self.last && self.deleted < self.first && is_at_start;
        is_known.then(|| self.added_count - self.length + u64::from(id == self.first))
    }
}

/// The ranks in the index of the entries from one id to another, with both included.
pub(crate) fn ranks(key: &mut dyn Key, first: Id, last: Id) -> Range<usize> {
    sorted(key).between(&entry_name(first), &entry_name(last))
}

pub(crate) fn id_at(key: &mut dyn Key, rank: usize) -> Option<Id> {
    sorted(key).get(rank, &Role::Entry.prefix()).map(|name| Id::ending(&name))
}

/// The highest entry that is not above this id.
pub(super) fn top_up_to(key: &mut dyn Key, last: Id) -> Option<Listed> {
    let id = Id::ending(&sorted(key).last_up_to(&entry_name(last), &Role::Entry.prefix())?);
    Some(Listed { id, ticket: Stamp::read(key, id)?.ticket })
}

/// The highest entry. It is remembered, so that adding reads no index.
pub(crate) fn top(key: &mut dyn Key) -> Option<Listed> {
    let top = index::of(key).stream.get_or_insert_default().top.or_else(|| top_up_to(key, Id::MAX));
    index::of(key).stream.get_or_insert_default().top = top;
    top
}

fn reply(unit: &Unit) -> Option<Reply> {
    let fields = fields(value::assigned(unit)?).into_iter().map(Reply::bulk).collect();
    Some(Reply::Array(vec![Id::ending(&unit.name).into(), Reply::Array(fields)]))
}

/// It is held once more while it is sent.
fn take_room_for(entry: &mut Entry, reply: &Reply) {
    entry.take_room(1, 8 * size_of::<Reply>() + 2 * reply.wire_bytes());
}

/// The id and the fields, if the entry is there.
pub(crate) fn reply_for(entry: &mut Entry, id: Id) -> Option<Reply> {
    entry.unit(&entry_name(id)).and_then(reply).inspect(|reply| take_room_for(entry, reply))
}

/// Tells the cell that a consumer is given the entry.
pub(crate) fn note_given(entry: &mut Entry, id: Id) {
    crate::precedents::note_given(entry, &entry_name(id));
}

/// The ids and fields of the entries with these ranks.
pub(crate) fn replies(entry: &mut Entry, ranks: Range<usize>) -> Vec<Reply> {
    const STEP_BYTES: usize = 1 << 20;
    let mut replies = Vec::new();
    while replies.len() < ranks.len()
        && let Some(from) = id_at(entry.shown(), ranks.start + replies.len())
    {
        let count_before = replies.len();
        let mut bytes = 0;
        entry.scan(&entry_name(from), &mut |unit| {
            replies.push(reply(unit).into());
            bytes += unit.content_bytes();
            let goes_on = replies.len() < ranks.len() && bytes < STEP_BYTES;
            if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        // Only a failed disk gives nothing, and the outcome is then thrown away.
        if replies.len() == count_before {
            break;
        }
        replies[count_before..].iter().for_each(|reply| take_room_for(entry, reply));
    }
    replies
}

/// Where a cell's next entry goes.
pub(crate) struct Tail {
    /// The highest id that the cell has seen. An id that a client chooses must be above it.
    pub highest: Id,
    /// What `*` goes above. It leaves out other cells' ids that are far ahead of the clock.
    floor: Id,
    ticket: Ticket,
    /// The ends of the cell's earlier lanes, if the entry begins a new one.
    followed: Vec<Listed>,
}

impl Tail {
    pub fn read(entry: &mut Entry) -> Self {
        let ticket @ Ticket { lane: actor, .. } = Ticket::fresh(entry);
        let reach = Id { ms: entry.clock_ms().saturating_add(CLOCK_LEAD_MS_MAX), sequence: u64::MAX };
        let key = entry.shown();
        let (gone, gone_cell) = Header::read(key).last;
        let top = top(key);
        let highest = top.map_or(gone, |top| top.id.max(gone));
        let own = top.filter(|top| top.ticket.lane == actor).or_else(|| top.and_then(|_| lanes::last(key, actor)));
        let followed = if top.is_some() && own.is_none() { lanes::ends_of_cell(key, actor) } else { Vec::new() };
        if highest <= reach || own.is_some_and(|own| own.id == highest) {
            return Self { highest, floor: highest, ticket, followed };
        }
        let gone = Some(gone).filter(|id| *id <= reach || gone_cell == actor.name_bits());
        let live = lanes::ends_of_cell(key, actor).into_iter().chain(top_up_to(key, reach));
        Self { highest, floor: live.map(|listed| listed.id).chain(gone).max().unwrap_or_default(), ticket, followed }
    }

    /// The id for `*`, unless none is left.
    pub fn make_id(&self, entry: &mut Entry) -> Option<Id> {
        let clock_ms = entry.clock_ms();
        let next = |id: &Id| id.next_for(self.ticket, clock_ms);
        std::iter::successors(next(&self.floor), next).find(|id| self.may_make(entry, *id))
    }

    pub fn may_make(&self, entry: &mut Entry, id: Id) -> bool {
        id > self.floor && (id > self.highest || !entry.has_unit(&entry_name(id)))
    }

    pub fn add(self, entry: &mut Entry, id: Id, fields: Args) -> Listed {
        // The ids of a lane must rise, also if a longer life brings back what has expired.
        let is_below_expired = |entry: &mut Entry| {
            entry.has_expired_data()
                && lanes::ends_of_cell(entry.stored(), self.ticket.lane).iter().any(|end| end.id >= id)
        };
        let mut ticket = self.ticket;
        if id <= self.floor || is_below_expired(entry) {
            ticket.lane = self.lane_apart(entry, id);
        } else {
            lanes::link(entry, ticket, &self.followed);
        }
        let (stamp, time_ms) = (Stamp { ticket, previous: self.highest }, entry.hybrid_time_ms());
        entry.put(&entry_name(id), ASSIGNMENT, time_ms, payload::encode(&(stamp, fields)));
        Listed { id, ticket }
    }

    /// A lane for an id that this run's own cannot take. It has the random bits of its actor, so no other run adds to it.
    fn lane_apart(&self, entry: &mut Entry, id: Id) -> Actor {
        let run_of = |lane: Actor| lane.0 ^ lane.first_of_cell().0;
        let Ticket { lane: actor, number } = self.ticket;
        let before = id.previous().and_then(|id| top_up_to(entry.shown(), id)).map(|before| before.ticket.lane);
        let seeds = [1].into_iter().chain(number..);
        let others = seeds.map(|seed| Actor(seed.reverse_bits()).first_of_cell().0 | run_of(actor)).map(Actor);
        let mut candidates =
            before.into_iter().chain(others).filter(|lane| *lane != actor && run_of(*lane) == run_of(actor));
        let lane = candidates.find(|lane| lanes::last(entry.stored(), *lane).is_none_or(|last| last.id < id));
        lane.expect("the candidates never end")
    }
}

/// Writes back an entry with any id, unless it is there. One that cannot go at the tail counts as late, in a lane apart.
pub(crate) fn put_back(entry: &mut Entry, id: Id, given: Args) {
    if entry.unit(&entry_name(id)).and_then(value::assigned).is_none_or(|payload| fields(payload) != given) {
        Tail::read(entry).add(entry, id, given);
    }
}

/// Removes entries that are there, and has the header remember them.
pub(crate) fn remove(entry: &mut Entry, gone: &[Listed], highest: fn(&mut Header) -> &mut Id) {
    let Some(last) = gone.iter().max() else { return };
    let mut header = Header::read(entry.shown());
    header.annex.is_mixed |= !gone.iter().map(|it| it.ticket.lane.name_bits()).chain(header.last_cell()).all_equal();
    header.annex.is_mixed |= header.misses_removals(entry.shown());
    header.last = header.last.max((last.id, last.ticket.lane.name_bits()));
    header.removed_count = header.removed_count.saturating_add(gone.len() as u64);
    *highest(&mut header) = last.id.max(*highest(&mut header));
    if header.deleted == last.id {
        header.annex.deleted = Some((last.id, last.ticket));
    }
    header.write(entry);
    gone.iter().for_each(|listed| _ = entry.remove_unit(&entry_name(listed.id)));
    let lasts = lanes::Marks::from_iter(gone.iter().map(|listed| listed.ticket));
    if lasts.tickets().any(|last| lanes::first_after(entry.shown(), last.lane, 0).is_none()) {
        lanes::spent_links(entry.stored()).iter().for_each(|name| entry.remove(name, ASSIGNMENT));
    }
}
