//! What a group has yet to be given. It is kept beside the key, so a read looks only at the lanes that have news.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use cellmesh_crdt::{Actor, Blob, Key, Unit};

use super::entries::Stamp;
use super::id::Id;
use super::lanes::{self, Listed, Marks};
use super::layout::{self, Role};
use crate::index;

/// What is remembered of a stream while it is cached.
#[derive(Default)]
pub(crate) struct Remembered {
    /// The highest entry, if that is known.
    pub top: Option<Listed>,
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
                let lane = listed.map(|listed| listed.ticket.lane);
                self.backlogs.values_mut().for_each(|backlog| backlog.waiting.extend(lane));
            }
            Some(Role::Link) => self.backlogs.clear(),
            Some(Role::Birth) => _ = self.backlogs.remove(&Blob::new(layout::rest_of(&unit.name))),
            _ => {}
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let lanes = |backlog: &Backlog| backlog.given.tickets().len() + backlog.waiting.len();
        self.backlogs.values().map(|backlog| 4 * size_of::<Backlog>() + lanes(backlog) * size_of::<Listed>()).sum()
    }
}

pub(crate) struct Backlog {
    /// The stored marks that it was worked out from.
    marks: Marks,
    /// Those, and all that they follow.
    pub given: Marks,
    /// No other lane has an entry beyond its mark.
    waiting: BTreeSet<Actor>,
}

impl Backlog {
    /// Works on that of a group with these marks. The key must not change meanwhile.
    pub fn with<T>(
        key: &mut dyn Key,
        group: &[u8],
        marks: &Marks,
        work: impl FnOnce(&mut Self, &mut dyn Key) -> T,
    ) -> T {
        let group = Blob::new(group);
        let kept = index::of(key).stream.get_or_insert_default().backlogs.remove(&group);
        let mut backlog = kept.filter(|kept| kept.marks == *marks).unwrap_or_else(|| Self {
            marks: marks.clone(),
            given: marks.with_followed(key),
            waiting: lanes::heads(key).iter().map(|head| head.ticket.lane).collect(),
        });
        let result = work(&mut backlog, key);
        index::of(key).stream.get_or_insert_default().backlogs.insert(group, backlog);
        result
    }

    /// The next entry of each lane that has one.
    pub fn heads(&mut self, key: &mut dyn Key) -> Vec<Listed> {
        let mut heads = Vec::new();
        self.waiting.retain(|lane| {
            lanes::first_after(key, *lane, self.given.get(*lane)).inspect(|head| heads.push(*head)).is_some()
        });
        heads
    }

    pub fn count(&self, key: &mut dyn Key) -> usize {
        self.waiting.iter().map(|lane| lanes::ranks_after(key, *lane, self.given.get(*lane)).len()).sum()
    }

    /// Whether the lanes that it knows of are those of more than one cell.
    pub fn has_several_cells(&self) -> bool {
        let mut cells =
            self.given.tickets().map(|it| it.lane).chain(self.waiting.iter().copied()).map(Actor::name_bits);
        cells.next().is_some_and(|first| cells.any(|cell| cell != first))
    }

    /// Takes the lowest entries until so many are wanted. Also returns the marks that cover them.
    pub fn take(&mut self, key: &mut dyn Key, count: usize, is_wanted: impl Fn(Id) -> bool) -> (Vec<Listed>, Marks) {
        let mut heads = BinaryHeap::from_iter(self.heads(key).into_iter().map(Reverse));
        let lane_count = self.marks.tickets().len();
        let mut taken = Vec::new();
        while let Some(Reverse(listed)) = heads.pop() {
            self.marks.raise(listed.ticket);
            self.given.raise(listed.ticket);
            taken.extend(is_wanted(listed.id).then_some(listed));
            if taken.len() == count {
                break;
            }
            heads.extend(lanes::first_after(key, listed.ticket.lane, listed.ticket.number).map(Reverse));
        }
        if self.marks.tickets().len() > lane_count {
            self.marks.shrink(key);
        }
        (taken, self.marks.clone())
    }
}
