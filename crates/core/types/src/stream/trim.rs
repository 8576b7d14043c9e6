//! Trimming. It spares a *late* entry, which came after a higher one, until each group has acknowledged it.
//!
//! No cell notes when an entry arrives. But each entry names the highest id that its cell had seen, so a higher one can be a
//! *witness* that it came first. The first trim that meets a run of late entries gives it a *reprieve*, which lasts for the horizon.
//! A trim may be forwarded to any replica, so it spares the same entries wherever it runs, also at the cell that added them.

use std::collections::BTreeSet;

use cellmesh_crdt::{Actor, Key, probe};
use serde::{Deserialize, Serialize};

use super::bridges;
use super::entries::{self, Header, Stamp};
use super::group::{self, Group, Standing};
use super::id::Id;
use super::lanes::{self, Listed, Ticket};
use super::layout::{self, Role};
use crate::entry::Entry;
use crate::index::{self, sorted};
use crate::value::ASSIGNMENT;

/// A trim with `~` takes whole blocks of this many entries, as Redis does.
const BLOCK: usize = 100;
/// A reprieve grows for this part of the horizon. So a lane has few for a trim to pass, even if a group is never read.
const REPRIEVES_PER_HORIZON: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) enum Threshold {
    Length(usize),
    Id(Id),
}

#[derive(Clone, Copy)]
pub(crate) struct Trim {
    pub threshold: Threshold,
    pub is_approximate: bool,
    /// The most that it may remove.
    pub limit: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Reprieve {
    first_number: u64,
    since_ms: u64,
}

impl Trim {
    pub const DEFAULT_LIMIT: usize = BLOCK * BLOCK;

    /// Returns how many entries it has removed.
    pub fn run(self, entry: &mut Entry, horizon_ms: u64) -> usize {
        let key = entry.shown();
        let all = entries::ranks(key, Id::MIN, Id::MAX);
        let excess = match self.threshold {
            Threshold::Length(length) => all.len().saturating_sub(length),
            Threshold::Id(first) => all.len() - entries::ranks(key, first, Id::MAX).len(),
        };
        let removed = (self.is_approximate && excess > 0).then(|| Header::read(key).removed_count as usize % BLOCK);
        let in_blocks = |count: usize| match removed {
            Some(removed) if count < all.len() => count.saturating_sub((removed + count) % BLOCK),
            _ => count,
        };
        let limit = in_blocks(self.limit);
        let Some(last) = in_blocks(excess).checked_sub(1).and_then(|at| entries::id_at(key, all.start + at)) else {
            return 0;
        };
        let names = group::names(key);
        let gone = match names.is_empty() {
            true => lowest(key, all.start..all.start + in_blocks(excess).min(limit)),
            false => {
                let groups = names.iter().filter_map(|name| Group::read(entry, name)).collect();
                Judge { horizon_ms, heads: lanes::heads(entry.shown()), groups }.condemn(entry, last, limit)
            }
        };
        entry.set_deleting(true);
        entries::remove(entry, &gone, |header| &mut header.trimmed);
        remove_spent_reprieves(entry, &gone);
        bridges::remove_spent(entry);
        entry.set_deleting(false);
        gone.len()
    }
}

fn lowest(key: &mut dyn Key, ranks: std::ops::Range<usize>) -> Vec<Listed> {
    let ids = sorted(key).map(ranks, Id::ending);
    ids.into_iter().filter_map(|id| Some(Listed { id, ticket: Stamp::read(key, id)?.ticket })).collect()
}

fn reprieves_of(lane: Actor) -> crate::payload::Buffer {
    Role::Reprieve.name(&lane.0.to_be_bytes())
}

/// Removes those that lie before all that is left of these entries' lanes.
pub(crate) fn remove_spent_reprieves(entry: &mut Entry, gone: &[Listed]) {
    for Ticket { lane, .. } in lanes::Marks::from_iter(gone.iter().map(|listed| listed.ticket)).tickets() {
        let prefix = reprieves_of(lane);
        while let Some(name) = sorted(entry.shown()).first_from(&prefix, &prefix)
            && let last = Ticket::starting(layout::rest_of(&name))
            && lanes::first_after(entry.shown(), lane, 0).is_none_or(|first| last < first.ticket)
        {
            entry.remove(&name, ASSIGNMENT);
        }
    }
}

/// Decides what a trim takes from a stream that has groups.
struct Judge<'a> {
    horizon_ms: u64,
    heads: Vec<Listed>,
    groups: Vec<Group<'a>>,
}

impl Judge<'_> {
    /// The lowest so many entries up to this id that are not spared.
    fn condemn(&self, entry: &mut Entry, last: Id, limit: usize) -> Vec<Listed> {
        let mut next = BTreeSet::from_iter(self.heads.iter().copied());
        let key = entry.shown();
        let mut passed = std::mem::take(&mut index::of(key).stream.get_or_insert_default().passed);
        self.groups.iter().flat_map(|group| group.acknowledged.keys()).for_each(|id| passed.note_change(*id));
        passed.changed.retain(|&id| {
            id > last || Stamp::read(key, id).map(|stamp| next.insert(Listed { id, ticket: stamp.ticket })).is_some()
        });
        let (mut gone, mut unread_lanes) = (Vec::new(), BTreeSet::new());
        while let Some(listed) = next.pop_first().filter(|listed| listed.id <= last && gone.len() < limit) {
            let least = self.groups.iter().map(|group| group.standing(entry.shown(), listed)).min();
            let is_awaited = least.is_some_and(|least| least < Standing::Done);
            let Ticket { lane, mut number } = listed.ticket;
            match is_awaited.then(|| self.spare(entry, listed)).flatten() {
                None => gone.push(listed),
                Some(spared_up_to) if least == Some(Standing::Pending) => {
                    (!unread_lanes.contains(&lane)).then(|| passed.add(listed));
                    number = passed.marks.get(lane).min(spared_up_to).max(number);
                }
                Some(spared_up_to) => {
                    unread_lanes.insert(lane);
                    number = spared_up_to;
                }
            }
            next.extend(lanes::first_after(entry.shown(), lane, number));
        }
        // They are not pending, should the trim be undone.
        gone.iter().for_each(|listed| passed.note_change(listed.id));
        index::of(entry.shown()).stream.get_or_insert_default().passed = passed;
        gone
    }

    /// The last number of the reprieve that an entry is under, or gets now.
    fn spare(&self, entry: &mut Entry, listed @ Listed { ticket, .. }: Listed) -> Option<u64> {
        let clock_ms = entry.clock_ms();
        let key = entry.shown();
        if let Some(name) = sorted(key).first_from(&Role::Reprieve.name(&ticket.bytes()), &reprieves_of(ticket.lane))
            && let Some(reprieve) = layout::read::<Reprieve>(key, &name).into_iter().min()
            && reprieve.first_number <= ticket.number
        {
            let is_running = clock_ms.saturating_sub(reprieve.since_ms) < self.horizon_ms;
            return is_running.then(|| Ticket::starting(layout::rest_of(&name)).number);
        }
        let had_seen = Some(Stamp::read(key, listed.id)?.previous).filter(|id| *id > listed.id);
        let witness = had_seen.max(self.witness(key, listed))?;
        probe!("a trim spares late entries");
        let last = lanes::last_up_to(key, ticket.lane, witness)?.ticket;
        let reprieve =
            self.take_recent(entry, ticket).unwrap_or(Reprieve { first_number: ticket.number, since_ms: clock_ms });
        layout::write(entry, &Role::Reprieve.name(&last.bytes()), &reprieve);
        Some(last.number)
    }

    /// Removes the last reprieve before this ticket, if it may still grow.
    fn take_recent(&self, entry: &mut Entry, ticket: Ticket) -> Option<Reprieve> {
        let name =
            sorted(entry.shown()).last_up_to(&Role::Reprieve.name(&ticket.bytes()), &reprieves_of(ticket.lane))?;
        let reprieve = layout::read::<Reprieve>(entry.shown(), &name).into_iter().min()?;
        let is_recent = entry.clock_ms().abs_diff(reprieve.since_ms) < self.horizon_ms / REPRIEVES_PER_HORIZON;
        is_recent.then(|| entry.remove(&name, ASSIGNMENT)).map(|_| reprieve)
    }

    /// A higher id that was there before this entry: one that was trimmed, given or added without it.
    fn witness(&self, key: &mut dyn Key, listed @ Listed { id, ticket }: Listed) -> Option<Id> {
        let lacking = self.groups.iter().filter(|group| group.standing(key, listed) == Standing::New);
        let given = lacking.map(|group| group.progress.last_passed()).max();
        let Header { trimmed, annex, .. } = Header::read(key);
        let added = self.heads.iter().filter(|head| head.ticket.lane != ticket.lane).filter_map(|head| {
            let below = (head.id < id).then(|| lanes::last_up_to(key, head.ticket.lane, id)).flatten();
            let above = below.map_or(Some(*head), |it| lanes::first_after(key, it.ticket.lane, it.ticket.number))?;
            let stamp @ Stamp { previous, .. } = Stamp::read(key, above.id)?;
            let deleted = annex.deleted.filter(|(id, _)| *id == previous).map(|(_, ticket)| ticket);
            let seen = lanes::Marks::from_iter(deleted.into_iter().chain([above.ticket]));
            let follows_it = |key: &mut dyn Key| seen.with_followed(key).covers(ticket);
            // The entry that would tell may have gone, and left no bridge.
            (previous < id || (bridges::last_seen(key, stamp) < id && !follows_it(key))).then_some(above.id)
        });
        added.chain(given).chain([trimmed]).max().filter(|witness| *witness > id)
    }
}
