//! A group: how it is made and set, and which entries it is given.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::protocol::{V7, V8};
use cellmesh_crdt::{Blob, Dot, Key};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::backlog::Backlog;
use super::entries::{Header, Summary};
use super::id::Id;
use super::lanes::{self, Listed, Ticket};
use super::layout::{self, Annex, Role};
use super::pending::{Holder, TIE};
use super::progress::{Birth, Progress};
use super::replays::{self, Replay};
use super::settling::{self, Ruling};
use super::shelf::Shelf;
use super::{leftovers, tickets};
use crate::entry::Entry;
use crate::expiry::stretches::only;
use crate::kind::for_each_unit;
use crate::value::ASSIGNMENT;
use crate::{index, payload, removal};

/// Looking for readers to forget reads all that is pending, so it waits until there is no more than this for each.
const PENDING_PER_READER: usize = 4096;

/// When a consumer last asked for entries, and last got any.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Consumer {
    pub seen_ms: u64,
    pub active_ms: Option<u64>,
}

impl Consumer {
    /// With a concurrent version.
    pub(super) fn joined(self, other: Self) -> Self {
        Self { seen_ms: self.seen_ms.max(other.seen_ms), active_ms: self.active_ms.max(other.active_ms) }
    }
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
    /// The entries that only look pending, with their consumers. A side has acknowledged them, or they are [`leftovers`] or shelved.
    pub(super) acknowledged: BTreeMap<Id, Blob>,
    pub(super) shelf: Shelf,
    /// The consumers that may be [`leftovers`]. They last while they have pending entries.
    expired_consumers: BTreeSet<Blob>,
    /// Whether the progress is to be written.
    pub(super) is_changed: bool,
    /// Whether this cell or a writer of the group has heard that annexes are allowed.
    pub(super) may_annex: bool,
    pub(super) has_noted_pending: bool,
}

/// The names of a stream's groups, in order.
pub(crate) fn names(key: &mut dyn Key) -> Vec<Blob> {
    layout::names_under(key, &Role::Birth.prefix()).iter().map(|name| layout::rest_of(name).into()).collect()
}

pub(crate) fn exists(key: &mut dyn Key, name: &[u8]) -> bool {
    key.unit(&Role::Birth.name(name)).is_some()
}

/// Removes all of a group, or what readers have left of one.
pub(crate) fn remove(entry: &mut Entry, name: &[u8]) {
    replays::note_removal(entry, name);
    let mut names = Vec::from([Role::Birth, Role::Progress].map(|role| Blob::new(&role.name(name))));
    for role in [Role::Consumer, Role::Pending] {
        for_each_unit(entry, &role.name_in(name, b""), |unit| names.push(unit.name.clone()));
    }
    entry.set_deleting(true);
    names.iter().for_each(|name| removal::remove_unit(entry, name));
    entry.set_deleting(false);
}

/// Has each group that is set beyond a new entry pass over it. The adder does that, since no reader could tell the entry from a dark
/// cell's.
pub(crate) fn pass_over_if_early(entry: &mut Entry, Listed { id, ticket }: Listed) {
    let kept = index::of(entry.shown()).stream.get_or_insert_default().skipped_up_to;
    let skipped_up_to = kept.unwrap_or_else(|| {
        let names = names(entry.shown());
        let skipped = names.iter().filter_map(|name| Group::read(entry, name)?.progress.skipped);
        skipped.map(|(_, last)| last).max().unwrap_or_default()
    });
    index::of(entry.shown()).stream.get_or_insert_default().skipped_up_to = Some(skipped_up_to);
    if id > skipped_up_to {
        return;
    }
    for name in names(entry.shown()) {
        let Some(mut group) = Group::open(entry, &name).filter(|group| group.progress.skips(id)) else { continue };
        let reached = group.progress.reached(entry.stored()).iter().chain([only(ticket.into())]).collect();
        group.progress.move_to(entry.stored(), &group.birth, &reached);
        // Without its gaps, the progress would pass over earlier entries too.
        group.is_changed = group.may_annex || group.progress.annex.gaps.is_empty();
        group.save(entry);
    }
}

pub(super) fn fresh_name(entry: &mut Entry) -> u64 {
    xxh3_64(&entry.fresh_name())
}

impl<'a> Group<'a> {
    /// Makes a group that passes over all that is here up to this id.
    pub fn create(entry: &mut Entry, name: &'a [u8], id: Id, read_count: Option<u64>) {
        remove(entry, name);
        Self::unborn(entry, name).start_at(entry, id, read_count);
    }

    /// A group that exists once it is [started](Self::start_at).
    pub(super) fn unborn(entry: &mut Entry, name: &'a [u8]) -> Self {
        let mut birth = Birth { names: [fresh_name(entry)].into(), ..Birth::default() };
        let (mut progress, acknowledged, may_annex) = (Progress::new(), BTreeMap::new(), entry.allows(V7));
        progress.add_replays(replays::of_removals(entry.stored()));
        birth.annex.is_clean = may_annex;
        Self {
            name,
            birth,
            progress,
            acknowledged,
            shelf: Shelf::default(),
            expired_consumers: BTreeSet::new(),
            is_changed: true,
            may_annex,
            has_noted_pending: false,
        }
    }

    pub fn start_at(mut self, entry: &mut Entry, id: Id, read_count: Option<u64>) {
        let (birth, progress) = (&mut self.birth, &mut self.progress);
        let last = Summary::read(entry.shown()).last;
        let below = tickets::up_to(entry.stored(), id);
        let unread = below.without(&progress.reached(entry.stored()));
        let reached = below.without(&tickets::expired(entry, &unread));
        let taken = progress.given(entry.stored(), birth).without(&reached);
        progress.add_replays(Replay::new(entry, &taken));
        progress.move_to(entry.stored(), birth, &reached);
        birth.start = progress.marks.clone();
        birth.annex.are_passes_noted = self.may_annex && !birth.start.is_empty();
        if self.may_annex && id < progress.last_id {
            birth.note_rewind(fresh_name(entry), id);
        }
        (progress.births, progress.last_id, progress.read_count) = (birth.all_names(), id, read_count);
        progress.skipped = (last < id).then_some((last, id));
        progress.annex.do_adders_skip = self.may_annex && last < id;
        layout::write(entry, &Role::Birth.name(self.name), birth);
        self.is_changed = true;
        self.save(entry);
    }

    /// The group for a command that writes nothing.
    pub fn read(entry: &mut Entry, name: &'a [u8]) -> Option<Self> {
        let (mut group, rulings) = Self::judge(entry, name, None)?;
        for (id, _) in rulings.into_iter().filter(|(_, staying)| staying.is_empty()) {
            group.hide(entry, id);
        }
        Some(group)
    }

    fn hide(&mut self, entry: &mut Entry, id: Id) {
        let holder = entry.unit(&self.pending_name(id)).and_then(Holder::of);
        self.acknowledged.extend(holder.map(|holder| (id, holder.consumer)));
    }

    /// Settles the group, for a command that may write and has checked its input.
    pub fn open(entry: &mut Entry, name: &'a [u8]) -> Option<Self> {
        Self::open_beside(entry, name, None)
    }

    /// The same with one more side, which is not stored.
    pub(super) fn open_beside(entry: &mut Entry, name: &'a [u8], side: Option<Progress>) -> Option<Self> {
        let (mut group, rulings) = Self::judge(entry, name, side)?;
        group.note_dropped(entry, &rulings);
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
            } else if entry.unit(&name).is_some_and(|unit| !unit.versions(TIE).is_empty()) {
                // It would end the delivery that stays.
                entry.remove(&name, TIE);
            }
        }
        entry.set_deleting(false);
        // A ruling may have taken a hidden delivery.
        for id in std::mem::take(&mut group.acknowledged).into_keys() {
            group.hide(entry, id);
        }
        group.shelf.save(entry, name);
        group.save(entry);
        Some(group)
    }

    fn judge(entry: &mut Entry, name: &'a [u8], side: Option<Progress>) -> Option<(Self, Vec<Ruling>)> {
        let birth = layout::read(entry.shown(), &Role::Birth.name(name)).into_iter().reduce(Birth::joined)?;
        let stored = entry.stored();
        let versions = stored.unit(&Role::Progress.name(name)).map_or(&[][..], |unit| unit.versions(ASSIGNMENT));
        let (mut dropped, mut foreign, mut foreign_sides) = (Vec::new(), Vec::new(), Vec::new());
        let sides = versions.iter().filter_map(|version| {
            let mut progress: Progress = payload::decode(version)?;
            dropped.extend(progress.setbacks.dropped.iter().cloned());
            progress.readers.insert(version.dot.actor, version.dot.sequence);
            let counts = !progress.births.is_disjoint(&birth.names);
            foreign.extend((!counts).then(|| version.clone()));
            foreign_sides.extend((!counts).then(|| progress.clone()));
            counts.then_some(progress)
        });
        let is_stored = side.is_none();
        let mut sides = sides.chain(side).collect_vec();
        let mut is_settled = is_stored && versions.len() == 1 && sides.len() == 1;
        let mut replays = foreign_sides.iter().filter_map(|side| Replay::of_foreign(stored, side)).collect_vec();
        let (mut shelf, united) = Shelf::read(stored, name, &birth, &sides);
        sides.extend(united);
        is_settled &= !shelf.is_changed;
        let may_annex = stored.allows(V7) || birth.annex.is_used() || sides.iter().any(|side| side.annex.is_used());
        let may_shelve = stored.allows(V8);
        dropped = dropped.into_iter().sorted().dedup().collect();
        for side in &mut sides {
            let (is_doubted, rewind) = (!birth.annex.revivals.is_subset(&side.births), birth.rewind_missed_by(side));
            is_settled &= !is_doubted && rewind.is_none();
            if is_settled {
                continue;
            }
            let given = side.given(stored, &birth);
            side.take_back_dropped(stored, name, &birth, &dropped);
            if is_doubted {
                side.take_back_doubted(stored, name, &birth);
            }
            if let Some(id) = rewind {
                side.rewind(stored, &birth, id);
            }
            let taken = given.without(&side.given(stored, &birth));
            replays.extend(Replay::of_side(stored, side, &taken));
        }
        let mut rulings = if is_settled { Vec::new() } else { settling::rulings(stored, name, &birth, &sides, &shelf) };
        for version in foreign.iter().filter(|_| may_shelve) {
            shelf.add(stored, name, version, &sides, &rulings);
        }
        shelf.judge(stored, name, &mut rulings);
        let progress = sides.pop_if(|_| is_settled).unwrap_or_else(|| {
            let mut joined = Progress::joined(stored, &birth, &sides);
            joined.setbacks.dropped = dropped;
            joined.add_replays(replays);
            joined
        });
        let (mut acknowledged, mut expired_consumers) = Default::default();
        if !birth.annex.is_clean && entry.has_expired_data() {
            let consumers = entry.expired_dependents(&Role::Consumer.name_in(name, b""));
            expired_consumers = consumers.iter().map(|it| Blob::new(layout::group_and_rest(it).1)).collect();
            acknowledged = leftovers::judge(entry, name, &mut rulings);
        }
        let is_changed = !is_settled;
        let has_noted_pending = false;
        let mut group = Self {
            name,
            birth,
            progress,
            acknowledged,
            shelf,
            expired_consumers,
            is_changed,
            may_annex,
            has_noted_pending,
        };
        Vec::from_iter(group.shelf.hidden()).into_iter().for_each(|id| group.hide(entry, id));
        Some((group, rulings))
    }

    /// Whether it has been given nothing since it was made or set.
    pub fn is_at_start(&self) -> bool {
        self.progress.marks == self.birth.start
    }

    fn with_backlog<T>(&self, key: &mut dyn Key, work: impl FnOnce(&mut Backlog, &mut dyn Key) -> T) -> T {
        Backlog::with(key, self.name, &self.progress, work)
    }

    /// It goes by the backlog that reads take from, and never by the order of ids.
    pub fn standing(&self, key: &mut dyn Key, Listed { id, ticket }: Listed) -> Standing {
        match self.with_backlog(key, |backlog, _| backlog.has_reached(ticket)) {
            false if self.progress.do_readers_skip(id) => Standing::Done,
            false => Standing::New,
            true if self.delivery(key, id).is_some() => Standing::Pending,
            true => Standing::Done,
        }
    }

    /// The lowest entry that it has yet to be given.
    pub fn next_entry(&self, key: &mut dyn Key) -> Option<Listed> {
        let heads = self.with_backlog(key, Backlog::heads);
        let unskipped = |head: Listed| match self.progress.skipped.filter(|_| self.progress.do_readers_skip(head.id)) {
            Some((_, last)) => {
                let Ticket { lane, number } = lanes::last_up_to(key, head.ticket.lane, last)?.ticket;
                lanes::first_after(key, lane, number)
            }
            None => Some(head),
        };
        heads.into_iter().filter_map(unskipped).min()
    }

    /// Takes up to so many entries that the group has not been given. It must then be saved.
    pub fn take(&mut self, entry: &mut Entry, count: usize) -> Vec<Listed> {
        let is_wanted = |id| !self.progress.do_readers_skip(id);
        let mut taken = self.with_backlog(entry.shown(), |backlog, key| backlog.take(key, count, is_wanted));
        if taken.is_empty() {
            return taken;
        }
        self.is_changed = true;
        let progress = &mut self.progress;
        let before = progress.marks.clone();
        taken.iter().for_each(|listed| progress.marks.raise(listed.ticket));
        if !progress.annex.gaps.is_empty() {
            let left = progress.annex.gaps.without(&taken.iter().map(|listed| only(listed.ticket.into())).collect());
            progress.annex.gaps = tickets::occupied(entry.stored(), &left);
        }
        if entry.has_expired_data() {
            let covered =
                tickets::under(entry.stored(), &progress.marks).without(&tickets::under(entry.stored(), &before));
            progress.annex.gaps = progress.annex.gaps.with(&tickets::expired(entry, &covered));
        }
        let has_forgotten = progress.marks.tickets().len() > before.tickets().len() && {
            let count = progress.marks.tickets().len();
            progress.shrink(entry.stored());
            progress.marks.tickets().len() < count
        };
        taken.retain(|listed| !progress.do_readers_skip(listed.id));
        let Progress { last_id, read_count, .. } = progress;
        let summary = Summary::read(entry.shown());
        for Listed { id, .. } in &taken {
            let is_next = *last_id >= summary.first && !summary.has_gap_from(*last_id);
            *read_count = read_count.filter(|_| is_next).map(|count| count + 1).or_else(|| summary.added_up_to(*id));
            *last_id = *id.max(last_id);
        }
        if has_forgotten {
            progress.forget_up_to(progress.last_id);
        }
        taken
    }

    /// How many entries it has been given and has yet to be, where those are known.
    pub fn read_and_lag(&self, key: &mut dyn Key) -> [Option<u64>; 2] {
        let Progress { last_id, read_count, annex, .. } = &self.progress;
        let (summary, header) = (Summary::read(key), Header::read(key));
        // Redis works the lag out from counts, which holds only while entries come and go in the order of their ids.
        let counted = |backlog: &mut Backlog, key: &mut dyn Key| {
            let has_one_adder = backlog.cells(key).chain(header.last_cell()).all_equal();
            (!has_one_adder
                || header.annex.is_mixed
                || header.misses_removals(key)
                || annex.is_mixed
                || !annex.gaps.is_empty())
            .then(|| backlog.count(key))
        };
        if let Some(lag) = self.with_backlog(key, counted) {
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
        self.note_pending(entry.shown());
        self.progress.births.extend(self.shelf.labels());
        entry.put(&Role::Progress.name(self.name), ASSIGNMENT, 0, self.encoded_progress());
        self.has_noted_pending = false;
        self.progress.readers.insert(actor, Dot::PENDING);
    }

    pub(super) fn encoded_progress(&self) -> Blob {
        match self.may_annex {
            true => payload::encode(&self.progress),
            false => payload::encode(&Progress {
                annex: Annex::default(),
                setbacks: Annex::default(),
                ..self.progress.clone()
            }),
        }
    }

    pub fn consumer(&self, key: &mut dyn Key, name: &[u8]) -> Option<Consumer> {
        let consumer = layout::read(key, &Role::Consumer.name_in(self.name, name)).into_iter().reduce(Consumer::joined);
        consumer
            .filter(|_| !self.expired_consumers.contains(&Blob::new(name)) || self.pending_count(key, Some(name)) > 0)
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
