//! The deliveries that a group has dropped, since they were made in an earlier group of its name.
//!
//! A third cell may unite the two groups later. The reader's progress then counts, and a delivery that has gone would pass for an
//! acknowledgement. So the progress notes what was dropped, and a side that had that and has not heard of it is [doubted](super::doubts).

use std::collections::BTreeMap;

use cellmesh_crdt::protocol::V8;
use cellmesh_crdt::{Actor, Key};
use serde::{Deserialize, Serialize};

use super::entries;
use super::group::{Group, fresh_name};
use super::id::Id;
use super::pending::deliveries;
use super::progress::{Birth, Progress};
use super::settling::Ruling;
use crate::entry::Entry;

/// Beyond this many, the first two become one.
const NOTES_MAX: usize = 4;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Dropped {
    name: u64,
    /// Each reader's first write among them.
    readers: BTreeMap<Actor, u64>,
    /// The lowest and the highest id.
    span: [Id; 2],
}

impl Dropped {
    fn widen(&mut self, [first, last]: [Id; 2], readers: impl IntoIterator<Item = (Actor, u64)>) {
        self.span = [self.span[0].min(first), self.span[1].max(last)];
        for (reader, write) in readers {
            self.readers.entry(reader).and_modify(|known| *known = write.min(*known)).or_insert(write);
        }
    }
}

impl Group<'_> {
    /// Notes the deliveries that no side has seen or that were shelved, before these rulings remove them.
    pub(super) fn note_dropped(&mut self, entry: &mut Entry, rulings: &[Ruling]) {
        if !self.is_changed || !entry.allows(V8) {
            return;
        }
        let mut note = Dropped { name: 0, readers: BTreeMap::new(), span: [Id::MAX, Id::MIN] };
        for (id, _) in rulings {
            let unit = entry.stored().unit(&self.pending_name(*id));
            for foreign in
                unit.into_iter().flat_map(deliveries).filter(|it| !self.progress.has_seen(it) || self.shelf.has(it))
            {
                note.widen([*id; 2], [(foreign.dot.actor, foreign.dot.sequence)]);
            }
        }
        let notes = &mut self.progress.setbacks.dropped;
        notes.retain(|Dropped { span: [first, last], .. }| !entries::ranks(entry.stored(), *first, *last).is_empty());
        if !note.readers.is_empty() {
            notes.push(Dropped { name: fresh_name(entry), ..note });
        }
        while notes.len() > NOTES_MAX {
            let Dropped { span, readers, .. } = notes.remove(0);
            notes[0].widen(span, readers);
        }
    }
}

impl Progress {
    /// Takes back what it was given by deliveries that another side has dropped without its knowledge.
    #[cold]
    pub(super) fn take_back_dropped(&mut self, stored: &mut dyn Key, group: &[u8], birth: &Birth, notes: &[Dropped]) {
        let had_them = |note: &&Dropped| note.readers.iter().any(|(it, first)| self.readers.get(it) >= Some(first));
        let missed = notes.iter().filter(|note| !self.setbacks.dropped.contains(note)).filter(had_them);
        let spans = Vec::from_iter(missed.map(|note| note.span));
        if !spans.is_empty() {
            self.take_back_in(stored, group, birth, &spans);
        }
    }
}
