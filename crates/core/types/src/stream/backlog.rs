//! What a group has yet to be given. It is kept beside the key, so a read looks only at the lanes that have news.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use cellmesh_crdt::{Actor, Blob, Key, Unit};

use super::entries::Stamp;
use super::id::Id;
use super::lanes::{self, Listed, Marks, Ticket};
use super::layout::{self, Role};
use super::passed::Passed;
use super::progress::Progress;
use super::tickets;
use crate::expiry::stretches::Stretches;
use crate::index;

/// What is remembered of a stream while it is cached.
#[derive(Default)]
pub(crate) struct Remembered {
    /// The highest entry, if that is known.
    pub top: Option<Listed>,
    /// The highest id beyond the end that a group is set at, if that is known.
    pub skipped_up_to: Option<Id>,
    pub passed: Passed,
    backlogs: BTreeMap<Blob, Backlog>,
}

impl Remembered {
    pub fn after_change(&mut self, unit: &Unit) {
        match Role::of(&unit.name) {
            Some(Role::Entry) => {
                let id = Id::ending(&unit.name);
                let listed = Stamp::of(unit).map(|stamp| Listed { id, ticket: stamp.ticket });
                if self.top.is_some_and(|top| top.id <= id) {
                    self.top = listed;
                }
                match listed {
                    Some(_) => self.passed.note_change(id),
                    None => _ = self.passed.changed.remove(&id),
                }
                let lane = listed.map(|listed| listed.ticket.lane);
                self.backlogs.values_mut().for_each(|backlog| backlog.waiting.extend(lane));
            }
            Some(Role::Pending) => self.passed.note_change(Id::ending(&unit.name)),
            Some(Role::Link) => self.backlogs.clear(),
            Some(Role::Birth) => {
                self.backlogs.remove(&Blob::new(layout::rest_of(&unit.name)));
                (self.skipped_up_to, self.passed) = Default::default();
            }
            _ => {}
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let lanes = |backlog: &Backlog| backlog.covered.tickets().len() + backlog.waiting.len();
        let backlogs = self.backlogs.values().map(|it| 4 * size_of::<Backlog>() + lanes(it) * size_of::<Listed>());
        backlogs.sum::<usize>() + self.passed.memory_bytes()
    }
}

pub(crate) struct Backlog {
    /// The stored marks that it was worked out from.
    marks: Marks,
    /// Those, and all that they follow.
    covered: Marks,
    /// What they cover, and the group has not reached.
    gaps: Stretches,
    /// No other lane has an entry beyond its mark.
    waiting: BTreeSet<Actor>,
}

impl Backlog {
    /// Works on that of a group with this progress. The key must not change meanwhile.
    pub(super) fn with<T>(
        key: &mut dyn Key,
        group: &[u8],
        Progress { marks, annex, .. }: &Progress,
        work: impl FnOnce(&mut Self, &mut dyn Key) -> T,
    ) -> T {
        let group = Blob::new(group);
        let kept = index::of(key).stream.get_or_insert_default().backlogs.remove(&group);
        let mut backlog = kept.filter(|kept| kept.marks == *marks).unwrap_or_else(|| Self {
            marks: marks.clone(),
            covered: marks.with_followed(key),
            gaps: Stretches::default(),
            waiting: lanes::heads(key).iter().map(|head| head.ticket.lane).collect(),
        });
        backlog.gaps.clone_from(&annex.gaps);
        let result = work(&mut backlog, key);
        index::of(key).stream.get_or_insert_default().backlogs.insert(group, backlog);
        result
    }

    /// Whether the group was given this entry, or has passed over it.
    pub fn has_reached(&self, ticket: Ticket) -> bool {
        self.covered.covers(ticket) && !self.gaps.has(ticket.into())
    }

    /// The next entry of each lane and gap that has one.
    pub fn heads(&mut self, key: &mut dyn Key) -> Vec<Listed> {
        let mut heads = Vec::from_iter(self.gaps.iter().filter_map(|gap| tickets::first_in(key, gap)));
        self.waiting.retain(|lane| {
            lanes::first_after(key, *lane, self.covered.get(*lane)).inspect(|head| heads.push(*head)).is_some()
        });
        heads
    }

    pub fn count(&self, key: &mut dyn Key) -> usize {
        let in_gaps: usize = self.gaps.iter().map(|gap| tickets::count_in(key, gap)).sum();
        let beyond = self.waiting.iter().map(|lane| lanes::ranks_after(key, *lane, self.covered.get(*lane)).len());
        in_gaps + beyond.sum::<usize>()
    }

    /// The name bits of the lanes that have a mark or an entry.
    pub fn cells(&mut self, key: &mut dyn Key) -> impl Iterator<Item = u32> + use<'_> {
        self.heads(key);
        self.covered.tickets().map(|it| it.lane).chain(self.waiting.iter().copied()).map(Actor::name_bits)
    }

    /// Takes the lowest so many wanted entries with the others between, and raises the marks to them.
    pub fn take(&mut self, key: &mut dyn Key, count: usize, is_wanted: impl Fn(Id) -> bool) -> Vec<Listed> {
        let mut heads = BinaryHeap::from_iter(self.heads(key).into_iter().map(Reverse));
        let (mut taken, mut wanted_count) = (Vec::new(), 0);
        while let Some(Reverse(listed @ Listed { ticket, .. })) = heads.pop() {
            let is_in_gap = self.gaps.has(ticket.into());
            self.marks.raise(ticket);
            self.covered.raise(ticket);
            taken.push(listed);
            wanted_count += usize::from(is_wanted(listed.id));
            if wanted_count == count {
                break;
            }
            let next = lanes::first_after(key, ticket.lane, ticket.number);
            heads.extend(
                next.filter(|next| !is_in_gap || self.gaps.has_all((ticket.number, next.ticket.into()))).map(Reverse),
            );
        }
        taken
    }
}
