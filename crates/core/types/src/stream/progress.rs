//! A group's two records: its birth, which only `XGROUP` writes, and its progress, which each delivery rewrites.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Actor, Key};
use serde::{Deserialize, Serialize};

use super::dropped::Dropped;
use super::id::Id;
use super::lanes::Marks;
use super::layout::Annex;
use super::replays::Replay;
use super::tickets::{self, Packed};
use crate::expiry::stretches::Stretches;

/// A side that has missed this many rewinds is also taken back by all earlier ones.
const REWINDS_MAX: usize = 8;

/// What makes a group exist. No reader writes it, so a concurrent removal stands.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Birth {
    /// They tell the group from an earlier one of its name.
    pub(super) names: BTreeSet<u64>,
    /// Where it was last set.
    pub(super) start: Marks,
    /// Whether `XGROUP SETID` wrote it.
    pub is_moved: bool,
    pub(super) annex: Annex<Settings>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Settings {
    /// Whether the progress says what was passed over. Otherwise that is all before the start.
    pub are_passes_noted: bool,
    /// The last times that the group was set back, each as a name and an id.
    rewinds: Vec<(u64, Id)>,
    /// Whether its maker is known to have removed an expired group of its name, so that it has no [leftovers](super::leftovers).
    pub is_clean: bool,
    /// A name for each time that the group has come back from a backup.
    pub revivals: BTreeSet<u64>,
}

impl Birth {
    /// With a concurrent version.
    pub(super) fn joined(mut self, other: Self) -> Self {
        self.annex.are_passes_noted = self.has_noted_passes() && other.has_noted_passes();
        self.annex.is_clean |= other.annex.is_clean;
        self.names.extend(&other.names);
        self.annex.revivals.extend(&other.annex.revivals);
        self.start.join(&other.start);
        self.annex.rewinds.retain(|rewind| !other.annex.rewinds.contains(rewind));
        self.annex.rewinds.splice(..0, other.annex.rewinds.iter().copied());
        self.annex.are_passes_noted &= !self.start.is_empty();
        self
    }

    fn has_noted_passes(&self) -> bool {
        self.annex.are_passes_noted || self.start.is_empty()
    }

    pub(super) fn note_rewind(&mut self, name: u64, id: Id) {
        let rewinds = &mut self.annex.rewinds;
        rewinds.push((name, id));
        while rewinds.len() > REWINDS_MAX {
            let (_, id) = rewinds.remove(0);
            rewinds[0].1 = rewinds[0].1.min(id);
        }
    }

    /// Its own, and those of its rewinds and revivals.
    pub(super) fn all_names(&self) -> BTreeSet<u64> {
        let rewinds = self.annex.rewinds.iter().map(|(name, _)| name);
        self.names.iter().chain(rewinds).chain(&self.annex.revivals).copied().collect()
    }

    /// The lowest id that the group was set back to without that side's knowledge.
    pub(super) fn rewind_missed_by(&self, side: &Progress) -> Option<Id> {
        self.annex.rewinds.iter().filter(|(name, _)| !side.births.contains(name)).map(|(_, id)| *id).min()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The names of the births, rewinds and revivals that it comes from, and the labels of its [shelf](super::shelf).
    /// It counts while one of those births is there.
    pub(super) births: BTreeSet<u64>,
    /// What the group has *reached*, but for the gaps: it was given that, or has passed over it.
    pub(super) marks: Marks,
    /// The last write of each earlier reader that it has seen, unless none of that one's deliveries was left.
    pub(super) readers: BTreeMap<Actor, u64>,
    pub last_id: Id,
    /// If the group was set beyond the stream's end, the ids between the two. The first is not included.
    pub(super) skipped: Option<(Id, Id)>,
    pub read_count: Option<u64>,
    pub(super) annex: Annex<Exceptions>,
    /// From protocol 8 on. Only a progress that was [joined](Self::joined) or set has any, and that always has the annex before it.
    pub(super) setbacks: Annex<Setbacks>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Setbacks {
    pub dropped: Vec<Dropped>,
    pub replays: Vec<Replay>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Exceptions {
    /// The entries under the marks that the group has yet to be given.
    pub gaps: Stretches,
    forgotten: Option<Id>,
    /// What it has reached without being given it, and so has not acknowledged.
    passed: Packed,
    /// Whether several cells have had a part in it, so that `read_count` says nothing of the lag.
    pub is_mixed: bool,
    /// Whether only adders pass over the skipped ids. Those of protocol 6 left that to the readers.
    pub do_adders_skip: bool,
    /// Spans of ids with all that was pending before this was written, if that is known. See [`super::doubts`].
    pub pending: Option<Vec<[Id; 2]>>,
}

/// Each method that takes a key wants the stored one.
impl Progress {
    pub(super) fn new() -> Self {
        Self { annex: Annex(Exceptions { forgotten: Some(Id::MIN), ..Exceptions::default() }), ..Self::default() }
    }

    /// Up to this id, it may have been given entries that have gone and that no mark covers any more.
    pub(super) fn forgotten(&self) -> Id {
        self.annex.forgotten.unwrap_or(self.last_id)
    }

    pub(super) fn forget_up_to(&mut self, id: Id) {
        self.annex.forgotten = Some(id.max(self.forgotten()));
    }

    /// The highest id that the stream had reached when the group passed it.
    pub fn last_passed(&self) -> Id {
        self.skipped.filter(|(_, set_at)| *set_at == self.last_id).map_or(self.last_id, |(end, _)| end)
    }

    /// Whether the group was set beyond this id while an adder could be of protocol 6.
    pub(super) fn do_readers_skip(&self, id: Id) -> bool {
        !self.annex.do_adders_skip && self.skips(id)
    }

    pub(super) fn skips(&self, id: Id) -> bool {
        self.skipped.is_some_and(|(after, last)| after < id && id <= last)
    }

    pub(super) fn reached(&self, stored: &mut dyn Key) -> Stretches {
        tickets::under(stored, &self.marks).without(&self.annex.gaps)
    }

    pub(super) fn given(&self, stored: &mut dyn Key, birth: &Birth) -> Stretches {
        let Packed { marks, gaps } = &self.annex.passed;
        let given = self.reached(stored).without(&tickets::under(stored, marks).without(gaps));
        if birth.has_noted_passes() { given } else { given.without(&tickets::under(stored, &birth.start)) }
    }

    /// Has the group reach just this set, with no delivery.
    pub(super) fn move_to(&mut self, stored: &mut dyn Key, birth: &Birth, reached: &Stretches) {
        let passed = reached.without(&self.given(stored, birth));
        self.note_passed(stored, &passed);
        let Packed { marks, gaps } = tickets::pack(stored, reached);
        (self.marks, self.annex.gaps) = (marks, gaps);
        self.forget_up_to(self.last_passed());
    }

    fn note_passed(&mut self, stored: &mut dyn Key, passed: &Stretches) {
        let passed = tickets::occupied(stored, passed);
        self.annex.passed = tickets::pack(stored, &passed);
    }

    /// Drops the marks that are no longer needed.
    pub(super) fn shrink(&mut self, stored: &mut dyn Key) {
        self.marks.shrink(stored);
        let Packed { marks, gaps } = &mut self.annex.passed;
        marks.shrink(stored);
        *gaps = tickets::occupied(stored, gaps);
    }

    /// Takes it back as a concurrent rewind would have, had that come later.
    pub(super) fn rewind(&mut self, stored: &mut dyn Key, birth: &Birth, id: Id) {
        let reached = self.reached(stored).common(&tickets::up_to(stored, id));
        self.move_to(stored, birth, &reached);
        (self.last_id, self.annex.forgotten) = (self.last_id.min(id), Some(self.forgotten().min(id)));
        (self.skipped, self.read_count) = (None, None);
    }

    /// That of concurrent sides together. With none, the group is at its start.
    pub(super) fn joined(stored: &mut dyn Key, birth: &Birth, sides: &[Self]) -> Self {
        let mut all = Self { births: birth.all_names(), ..Self::new() };
        let (mut reached, mut given) = (Stretches::default(), Stretches::default());
        if sides.is_empty() {
            (all.marks, reached) = (birth.start.clone(), tickets::under(stored, &birth.start));
        }
        for side in sides {
            all.marks.join(&side.marks);
            reached = reached.with(&side.reached(stored));
            given = given.with(&side.given(stored, birth));
            for (reader, last) in &side.readers {
                all.readers.entry(*reader).and_modify(|known| *known = *last.max(known)).or_insert(*last);
            }
            all.last_id = all.last_id.max(side.last_id);
            all.forget_up_to(side.forgotten());
            (all.skipped, all.annex.do_adders_skip) =
                (all.skipped, all.annex.do_adders_skip).max((side.skipped, side.annex.do_adders_skip));
            all.read_count = all.read_count.max(side.read_count);
        }
        let gaps = tickets::under(stored, &all.marks).without(&reached);
        all.annex.gaps = tickets::occupied(stored, &gaps);
        all.annex.is_mixed = true;
        all.add_replays(sides.iter().flat_map(|side| side.setbacks.replays.iter().copied()));
        all.note_passed(stored, &reached.without(&given));
        all
    }
}
