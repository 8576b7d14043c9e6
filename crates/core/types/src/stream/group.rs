//! A group: what makes it exist, how far it has come, and how cells that have read it apart are reconciled.
//!
//! Each delivery rewrites the group's progress. So concurrent deliveries leave concurrent versions of that, and each version
//! tells what its side has acknowledged: what it was given, and has no delivery for. The group's next write *settles* them.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Actor, Blob, Dot, Key, Unit, probe};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::backlog::Backlog;
use super::entries::Summary;
use super::id::Id;
use super::lanes::{Listed, Marks, Ticket};
use super::layout::{self, Role, entry_name};
use super::pending::{Delivery, Holder, TIE, deliveries};
use crate::entry::Entry;
use crate::kind::for_each_unit;
use crate::value::ASSIGNMENT;
use crate::{payload, removal};

/// Looking for readers to forget reads all that is pending, so it waits until there is no more than this for each.
const PENDING_PER_READER: usize = 4096;

/// What makes a group exist. No reader writes it, so a concurrent removal stands.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Birth {
    /// They tell the group from an earlier one of its name.
    names: BTreeSet<u64>,
    /// What it was set to pass over, and so has not acknowledged.
    start: Marks,
    /// Whether `XGROUP SETID` wrote it.
    pub is_moved: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The births that it comes from. It counts while one of them is there.
    births: BTreeSet<u64>,
    pub marks: Marks,
    /// The last write of each earlier reader that it has seen, unless none of that one's deliveries was left.
    readers: BTreeMap<Actor, u64>,
    pub last_id: Id,
    /// Up to this id, it may have been given entries that have gone and that no mark covers any more.
    forgotten: Id,
    /// If the group was set beyond the stream's end, the ids between the two. The first is not included.
    skipped: Option<(Id, Id)>,
    pub read_count: Option<u64>,
}

/// When a consumer last asked for entries, and last got any.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Consumer {
    pub seen_ms: u64,
    pub active_ms: Option<u64>,
}

/// How far an entry has come in a group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    New,
    Pending,
    /// Acknowledged, or passed over.
    Done,
}

pub(crate) struct Group<'a> {
    pub name: &'a [u8],
    pub birth: Birth,
    /// That of all sides together.
    pub progress: Progress,
    /// The entries that look pending though a side has acknowledged them, with their consumers. A settled group has none.
    pub(super) acknowledged: BTreeMap<Id, Blob>,
    /// Whether the progress is to be written.
    pub(super) is_changed: bool,
}

/// What one of several concurrent versions of the progress knows.
struct Side {
    given: Marks,
    forgotten: Id,
    readers: BTreeMap<Actor, u64>,
}

impl Side {
    fn has_seen(&self, write: Dot) -> bool {
        self.readers.get(&write.actor).is_some_and(|last| write.sequence <= *last)
    }
}

/// What settling does to a pending entry's unit: the deliveries that stay, in sets that are tied together.
type Ruling = (Id, Vec<Vec<Dot>>);

/// The names of a stream's groups, in order.
pub(crate) fn names(key: &mut dyn Key) -> Vec<Blob> {
    layout::names_under(key, &Role::Birth.prefix()).iter().map(|name| layout::rest_of(name).into()).collect()
}

pub(crate) fn exists(key: &mut dyn Key, name: &[u8]) -> bool {
    key.unit(&Role::Birth.name(name)).is_some()
}

/// Removes all of a group, or what readers have left of one.
pub(crate) fn remove(entry: &mut Entry, name: &[u8]) {
    let mut names = Vec::from([Role::Birth, Role::Progress].map(|role| Blob::new(&role.name(name))));
    for role in [Role::Consumer, Role::Pending] {
        for_each_unit(entry, &role.name_in(name, b""), |unit| names.push(unit.name.clone()));
    }
    entry.set_deleting(true);
    names.iter().for_each(|name| removal::remove_unit(entry, name));
    entry.set_deleting(false);
}

impl<'a> Group<'a> {
    /// Makes a group that has been given all that is here up to this id.
    pub fn create(entry: &mut Entry, name: &'a [u8], id: Id, read_count: Option<u64>) {
        remove(entry, name);
        let birth = Birth { names: [xxh3_64(&entry.fresh_name())].into(), ..Birth::default() };
        let progress = Progress { births: birth.names.clone(), ..Progress::default() };
        Self { name, birth, progress, acknowledged: BTreeMap::new(), is_changed: true }.start_at(entry, id, read_count);
    }

    pub fn start_at(mut self, entry: &mut Entry, id: Id, read_count: Option<u64>) {
        let last = Summary::read(entry.shown()).last;
        self.birth.start = Marks::up_to(entry.shown(), id);
        let marks = self.birth.start.clone();
        let (forgotten, skipped) =
            (self.progress.forgotten.max(self.progress.last_id), (last < id).then_some((last, id)));
        self.progress = Progress { marks, last_id: id, forgotten, skipped, read_count, ..self.progress };
        self.is_changed = true;
        layout::write(entry, &Role::Birth.name(self.name), &self.birth);
        self.save(entry);
    }

    /// The group for a command that writes nothing.
    pub fn read(key: &mut dyn Key, name: &'a [u8]) -> Option<Self> {
        let (mut group, rulings) = Self::judge(key, name)?;
        for (id, _) in rulings.into_iter().filter(|(_, staying)| staying.is_empty()) {
            let holder = key.unit(&group.pending_name(id)).and_then(Holder::of);
            group.acknowledged.extend(holder.map(|holder| (id, holder.consumer)));
        }
        Some(group)
    }

    /// Settles the group, for a command that may write and has checked its input.
    pub fn open(entry: &mut Entry, name: &'a [u8]) -> Option<Self> {
        let (mut group, rulings) = Self::judge(entry.shown(), name)?;
        entry.set_deleting(true);
        for (id, mut staying) in rulings {
            let name = group.pending_name(id);
            if staying.is_empty() {
                removal::remove_unit(entry, &name);
                continue;
            }
            entry.retain(&name, ASSIGNMENT, &|delivery| staying.iter().flatten().contains(&delivery.dot));
            staying.retain(|tied| tied.len() > 1);
            if !staying.is_empty() {
                entry.put(&name, TIE, 0, payload::encode(&staying));
            }
        }
        entry.set_deleting(false);
        group.save(entry);
        Some(group)
    }

    fn judge(key: &mut dyn Key, name: &'a [u8]) -> Option<(Self, Vec<Ruling>)> {
        let birth = layout::read(key, &Role::Birth.name(name)).into_iter().reduce(|mut all: Birth, one| {
            all.names.extend(one.names);
            all.start.join(&one.start);
            all
        })?;
        let versions = key.unit(&Role::Progress.name(name)).map_or(&[][..], |unit| unit.versions(ASSIGNMENT));
        let sides = versions.iter().filter_map(|version| {
            let mut progress: Progress = payload::decode(version)?;
            progress.readers.insert(version.dot.actor, version.dot.sequence);
            Some(progress).filter(|progress| !progress.births.is_disjoint(&birth.names))
        });
        let mut sides = sides.collect_vec();
        let is_settled = versions.len() == 1 && sides.len() == 1;
        let progress = sides.pop_if(|_| is_settled).unwrap_or_else(|| Progress::joined(&birth, &sides));
        let group = Self { name, birth, progress, acknowledged: BTreeMap::new(), is_changed: !is_settled };
        let rulings = if is_settled { Vec::new() } else { group.rulings(key, sides) };
        Some((group, rulings))
    }

    #[cold]
    fn rulings(&self, key: &mut dyn Key, sides: Vec<Progress>) -> Vec<Ruling> {
        probe!("a group was read at two cells apart");
        let side =
            |Progress { marks, forgotten, readers, .. }| Side { given: marks.with_followed(key), forgotten, readers };
        let sides = sides.into_iter().map(side).collect_vec();
        let passed = self.birth.start.with_followed(key);
        // For each entry that some side lacks a delivery of, or that needs a ruling anyway.
        let mut cases = Vec::new();
        for_each_unit(key, &Role::Pending.name_in(self.name, b""), |unit| {
            let is_common = |dot| !sides.is_empty() && sides.iter().all(|side| side.has_seen(dot));
            let is_plain = matches!(unit.versions(ASSIGNMENT), [only] if is_common(only.dot));
            if !is_plain || deliveries(unit).next().is_none() {
                cases.push((Id::ending(&unit.name), unit.versions(ASSIGNMENT).len(), by_ticket(unit, &sides)));
            }
        });
        let rule = |(id, count, tickets): (Id, usize, BTreeMap<Ticket, Vec<Dot>>)| {
            // Marks forget the entries that have gone.
            let is_gone = key.unit(&entry_name(id)).is_none();
            let stays = |(ticket, dots): &(Ticket, Vec<Dot>)| {
                let was_given = |side: &Side| {
                    (is_gone && id <= side.forgotten) || (side.given.covers(*ticket) && !passed.covers(*ticket))
                };
                sides.iter().all(|side| !was_given(side) || dots.iter().any(|dot| side.has_seen(*dot)))
            };
            let staying = tickets.into_iter().filter(stays).map(|(_, dots)| dots).collect_vec();
            (count > 1 || staying.is_empty()).then_some((id, staying))
        };
        cases.into_iter().filter_map(rule).collect()
    }

    /// Whether it has been given nothing since it was made or set.
    pub fn is_at_start(&self) -> bool {
        self.progress.marks == self.birth.start
    }

    /// It goes by the backlog that reads take from, and never by the order of ids.
    pub fn standing(&self, key: &mut dyn Key, Listed { id, ticket }: Listed) -> Standing {
        match Backlog::with(key, self.name, &self.progress.marks, |backlog, _| backlog.given.covers(ticket)) {
            false => Standing::New,
            true if self.delivery(key, id).is_some() => Standing::Pending,
            true => Standing::Done,
        }
    }

    /// Takes up to so many entries that the group has not been given. It must then be saved.
    pub fn take(&mut self, key: &mut dyn Key, count: usize) -> Vec<Listed> {
        let Progress { marks, last_id, forgotten, skipped, read_count, .. } = &mut self.progress;
        let is_wanted = |id| skipped.is_none_or(|(after, last)| id <= after || last < id);
        let (taken, raised) = Backlog::with(key, self.name, marks, |backlog, key| backlog.take(key, count, is_wanted));
        if marks.tickets().chain(taken.iter().map(|it| it.ticket)).any(|ticket| !raised.covers(ticket)) {
            *forgotten = taken.iter().map(|it| it.id).fold(Id::max(*forgotten, *last_id), Id::max);
        }
        self.is_changed |= std::mem::replace(marks, raised) != *marks || !taken.is_empty();
        let summary = if taken.is_empty() { return taken } else { Summary::read(key) };
        for Listed { id, .. } in &taken {
            let is_next = *last_id >= summary.first && !summary.has_gap_from(*last_id);
            *read_count = read_count.filter(|_| is_next).map(|count| count + 1).or_else(|| summary.added_up_to(*id));
            *last_id = *id.max(last_id);
        }
        taken
    }

    /// How many entries it has been given and has yet to be, where those are known.
    pub fn read_and_lag(&self, key: &mut dyn Key) -> [Option<u64>; 2] {
        let Progress { marks, last_id, read_count, .. } = &self.progress;
        let summary = Summary::read(key);
        let counted =
            |backlog: &mut Backlog, key: &mut dyn Key| backlog.has_several_cells().then(|| backlog.count(key));
        if let Some(lag) = Backlog::with(key, self.name, marks, counted) {
            return [summary.added_count - lag as u64, lag as u64].map(Some);
        }
        let is_right = summary.added_count > 0 && !summary.has_gap_from(*last_id);
        let read = read_count.filter(|_| is_right).or_else(|| summary.added_up_to(*last_id));
        [*read_count, read.map(|read| summary.added_count.wrapping_sub(read))]
    }

    /// Writes the progress, if anything was delivered.
    pub fn save(&mut self, entry: &mut Entry) {
        if !std::mem::take(&mut self.is_changed) {
            return;
        }
        let actor = entry.actor();
        let is_new_reader = self.progress.readers.remove(&actor).is_none();
        if is_new_reader && self.pending_count(entry.shown(), None) < PENDING_PER_READER * self.progress.readers.len() {
            let mut live = BTreeSet::new();
            for_each_unit(entry, &Role::Pending.name_in(self.name, b""), |unit| {
                live.extend(unit.versions(ASSIGNMENT).iter().map(|delivery| delivery.dot.actor));
            });
            self.progress.readers.retain(|reader, _| live.contains(reader));
        }
        layout::write(entry, &Role::Progress.name(self.name), &self.progress);
        self.progress.readers.insert(actor, Dot::PENDING);
    }

    pub fn consumer(&self, key: &mut dyn Key, name: &[u8]) -> Option<Consumer> {
        layout::read(key, &Role::Consumer.name_in(self.name, name)).into_iter().reduce(|all: Consumer, one| Consumer {
            seen_ms: all.seen_ms.max(one.seen_ms),
            active_ms: all.active_ms.max(one.active_ms),
        })
    }

    /// In order of name.
    pub fn consumers(&self, key: &mut dyn Key) -> Vec<(Blob, Consumer)> {
        let units = layout::names_under(key, &Role::Consumer.name_in(self.name, b""));
        let names = units.iter().map(|unit_name| layout::group_and_rest(unit_name).1);
        names.filter_map(|name| Some((name.into(), self.consumer(key, name)?))).collect()
    }

    /// Notes that a consumer has asked for entries, and whether it got any. Returns whether it is new.
    pub fn note_consumer(&self, entry: &mut Entry, name: &[u8], is_active: bool) -> bool {
        /// Asking in vain is noted only this often, since each note is a write that crosses every link.
        const SEEN_STEP_MS: u64 = 10_000;
        let clock_ms = entry.clock_ms();
        let before = self.consumer(entry.shown(), name);
        let active_ms = before.and_then(|it| it.active_ms);
        let is_due = |before: Consumer| match is_active {
            true => active_ms != Some(clock_ms),
            false => before.seen_ms.abs_diff(clock_ms) >= SEEN_STEP_MS,
        };
        if before.is_none_or(is_due) {
            let consumer = Consumer { seen_ms: clock_ms, active_ms: is_active.then_some(clock_ms).or(active_ms) };
            layout::write(entry, &Role::Consumer.name_in(self.name, name), &consumer);
        }
        before.is_none()
    }
}

impl Progress {
    /// The highest id that the stream had reached when the group passed it.
    pub fn last_passed(&self) -> Id {
        self.skipped.filter(|(_, set_at)| *set_at == self.last_id).map_or(self.last_id, |(end, _)| end)
    }

    fn joined(birth: &Birth, sides: &[Self]) -> Self {
        let mut all = Self { births: birth.names.clone(), marks: birth.start.clone(), ..Self::default() };
        for side in sides {
            all.marks.join(&side.marks);
            for (reader, last) in &side.readers {
                all.readers.entry(*reader).and_modify(|known| *known = *last.max(known)).or_insert(*last);
            }
            all.last_id = all.last_id.max(side.last_id);
            all.forgotten = all.forgotten.max(side.forgotten);
            all.skipped = all.skipped.max(side.skipped);
            all.read_count = all.read_count.max(side.read_count);
        }
        all
    }
}

/// The unit's deliveries, by the ticket of what was delivered. One that no side has seen belongs to an earlier group.
fn by_ticket(unit: &Unit, sides: &[Side]) -> BTreeMap<Ticket, Vec<Dot>> {
    let mut tickets = BTreeMap::<_, Vec<_>>::new();
    for version in deliveries(unit).filter(|version| sides.iter().any(|side| side.has_seen(version.dot))) {
        if let Some(Delivery { ticket, .. }) = payload::decode(version) {
            tickets.entry(ticket).or_default().push(version.dot);
        }
    }
    tickets
}
