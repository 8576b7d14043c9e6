//! The writes that leaders have shown to cluster clients and given [notice](super::notices) of, and that have yet to arrive here.
//!
//! A home keeps them on disk, and passes them to whoever takes over. A cluster client's command on such a key is refused
//! until the write has come, or is gone for good: its cell was retired, or has lost the disk. A dark cell still takes plain writes.
//!
//! A leader that holds only a part of a hash slot keeps those of the rest too, until a home there says that it has them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Knowledge, Now, Position, Span, Spans, overlap, without};
use cellmesh_map::{DiskId, Map, Stretch};
use cellmesh_mesh::View;
use cellmesh_replica::{Note, Refusal, Replica, StorageError};
use parking_lot::RwLock;

use crate::Service;
use crate::wire::Noticed;
use crate::work::Executor;

pub(crate) const WITH_A_LOST_LEADER: &str =
    "BEHIND this key's last leader is out of reach, and alone has a write that it has confirmed";

/// Then a number. Each note is a `Vec<Noticed>`.
const PREFIX: &[u8] = b"noticed1/";
/// Past this many stretches of one writer, each grows to its hash slot.
const STRETCHES_MAX: usize = 1 << 16;
/// The time between two looks at what has arrived.
const REVIEW_GAP: Duration = Duration::from_secs(1);

pub(crate) struct Missing {
    has_any: AtomicBool,
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    writes: BTreeMap<(CellId, Option<DiskId>), Knowledge>,
    notes: Vec<Blob>,
    /// Whether those have more than is missing, or less.
    are_notes_old: bool,
    reviewed_at: Duration,
}

impl Missing {
    pub fn open(replica: &Replica) -> Result<Self, Refusal> {
        let mut state = State::default();
        for (name, value) in replica.notes(PREFIX, b"", usize::MAX)? {
            state.join(postcard::from_bytes(&value).map_err(StorageError::from)?);
            state.notes.push(name);
        }
        Ok(Self { has_any: (!state.notes.is_empty()).into(), state: state.into() })
    }

    #[inline]
    pub fn has_any(&self) -> bool {
        self.has_any.load(Ordering::Acquire)
    }

    /// It waits for no disk, since a slow one is what makes sync late.
    pub(super) fn add(&self, noticed: Vec<Noticed>, replica: &Replica) {
        let state = &mut *self.state.write();
        let kept = |it: &Noticed| state.writes.get(&(it.writer.clone(), it.disk));
        if noticed.iter().all(|it| it.writes.is_empty() || kept(it).is_some_and(|kept| kept.covers_all(&it.writes))) {
            return;
        }
        let note = state.note_of(&noticed);
        state.save(vec![note], replica);
        state.join(noticed);
        self.has_any.store(true, Ordering::Release);
    }

    /// Those that lie in these spans. Some may have arrived.
    pub fn over(&self, spans: &[Span]) -> Vec<Noticed> {
        let state = self.state.read();
        let parts = state.writes.iter().map(|((writer, disk), writes)| Noticed {
            writer: writer.clone(),
            disk: *disk,
            writes: writes.over(spans),
        });
        parts.filter(|it| !it.writes.is_empty()).collect()
    }

    /// Takes a cell's word on all that it has in a span, where it leads no longer. Any other write of its own is gone.
    pub(super) fn bound(&self, writer: &CellId, span: &Span, known: &Knowledge) {
        let state = &mut *self.state.write();
        for (_, writes) in state.writes.iter_mut().filter(|((cell, _), _)| cell == writer) {
            for (piece, _) in writes.within(span).beyond(known).iter() {
                let kept = writes.within(piece).meet(known);
                writes.set(piece.clone(), Default::default());
                writes.join(&kept);
                state.are_notes_old = true;
            }
        }
    }
}

impl State {
    fn join(&mut self, noticed: Vec<Noticed>) {
        for Noticed { writer, disk, writes } in noticed {
            self.writes.entry((writer, disk)).or_default().join(&writes);
        }
    }

    fn note_of(&self, noticed: &[Noticed]) -> Note {
        let last = self.notes.last().and_then(|name| name.last_chunk()).map_or(0, |it| u64::from_be_bytes(*it));
        let value = postcard::to_stdvec(noticed).expect("notes are plain data").into();
        Note { name: [PREFIX, &(last + 1).to_be_bytes()].concat().into(), value: Some(value) }
    }

    /// What a full or failed disk refuses stays in memory, and is saved once there is room.
    fn save(&mut self, changes: Vec<Note>, replica: &Replica) -> bool {
        let added = Vec::from_iter(changes.iter().filter(|it| it.value.is_some()).map(|it| it.name.clone()));
        let is_saved = replica.put_notes(changes).is_ok();
        self.notes.extend(added.into_iter().filter(|_| is_saved));
        self.are_notes_old |= !is_saved;
        is_saved
    }

    /// Replaces all notes by one, or by none if nothing is missing.
    fn rewrite(&mut self, replica: &Replica) {
        let all = self.writes.iter().map(|((writer, disk), writes)| Noticed {
            writer: writer.clone(),
            disk: *disk,
            writes: writes.clone(),
        });
        let (all, old_count) = (Vec::from_iter(all), self.notes.len());
        let removals = self.notes.iter().map(|name| Note { name: name.clone(), value: None });
        let changes = removals.chain((!all.is_empty()).then(|| self.note_of(&all))).collect();
        if self.save(changes, replica) {
            self.notes.drain(..old_count);
            self.are_notes_old = false;
        }
    }
}

pub(super) fn may_still_come((writer, disk): &(CellId, Option<DiskId>), map: &Map, view: &View) -> bool {
    map.cell(writer).is_some_and(|cell| !cell.is_retired()) && (disk.is_none() || *disk == view.disk_of(writer))
}

/// The same writes, each over all that its hash slot has of its range.
fn widened(writes: &Knowledge, map: &Map) -> Knowledge {
    let mut wide = Knowledge::default();
    for (span, vector) in writes.iter() {
        let Some(stretch) = Stretch::around(span) else { continue };
        let hash_slots = Border::around(Position::of_hash_slots(stretch.start.hash_slot()..=stretch.end.hash_slot()));
        for piece in map.ranges_in(stretch).filter_map(|range| overlap(&range.span(), &hash_slots)) {
            wide.raise(&piece, vector);
        }
    }
    wide
}

impl Service {
    /// Takes a home's word on what it has. In the ranges that this cell forwards, the router sees to that from now on.
    pub(super) fn note_merged_at(&self, home: &CellId, merged: &Knowledge, now: Now) {
        let Some(map) = self.executor.view.load().map.clone().filter(|_| self.executor.missing.has_any()) else {
            return;
        };
        let forwarded = without(&merged.spans(), &self.executor.held_spans(&map));
        let state = &mut *self.executor.missing.state.write();
        for writes in state.writes.values_mut() {
            let (kept, merged) = (writes.over(forwarded.iter()), merged.over(forwarded.iter()));
            let left = writes.lacked_by(&merged);
            if left != *writes {
                self.forwarder.owe_where_forwarded(home, &kept.meet(&merged), now);
                (*writes, state.are_notes_old) = (left, true);
            }
        }
    }
}

impl Executor {
    fn held_spans(&self, map: &Map) -> Spans {
        map.ranges_of(&self.cell).map(|(range, _)| range.span()).collect()
    }

    /// Whether a write is missing in a part of the stretch that this cell does not hold, so that it never arrives here.
    pub(super) fn misses_any_elsewhere(&self, stretch: Stretch, map: &Map) -> bool {
        let forwarded = || map.ranges_in(stretch).filter(|range| range.member(&self.cell).is_none());
        self.missing.has_any() && !self.missing.over(&Vec::from_iter(forwarded().map(|range| range.span()))).is_empty()
    }

    pub fn take_notice(&self, writer: &CellId, writes: &Knowledge) {
        let noticed =
            Noticed { writer: writer.clone(), disk: self.view.load().disk_of(writer), writes: writes.clone() };
        self.missing.add(vec![noticed], &self.replica);
    }

    /// What is missing in a span, and whether all of it is with cells that are running.
    pub fn missing_in(&self, span: &Span) -> Option<(Knowledge, bool)> {
        let noticed = self.missing.has_any().then(|| self.missing.over(std::slice::from_ref(span)));
        let (noticed, view) = (noticed.filter(|it| !it.is_empty())?, self.view.load());
        let (known, map) = (self.replica.latest(span).0, view.map.as_ref()?);
        let (mut lacked, mut is_in_reach) = (Knowledge::default(), true);
        for Noticed { writer, disk, writes } in noticed {
            if !known.covers_all(&writes) && may_still_come(&(writer.clone(), disk), map, &view) {
                lacked.join(&writes);
                is_in_reach &= self.leaders.is_up(&writer);
            }
        }
        (!lacked.is_empty()).then_some((lacked, is_in_reach))
    }

    /// Forgets what has arrived, never will, or lies in ranges that this cell neither holds nor leads.
    #[inline]
    pub(super) fn review_missing(&self, now: Duration) {
        if !self.missing.has_any() || now < self.missing.state.read().reviewed_at + REVIEW_GAP {
            return;
        }
        let view = self.view.load();
        let Some(map) = view.map.as_ref() else { return };
        let (mut held, layout) = (self.held_spans(map), self.leaders.layout.load());
        held.extend(layout.leads.iter().filter(|lead| lead.leader.cell == self.cell).map(|lead| lead.stretch().span()));
        let known = self.replica.published().knowledge;
        let state = &mut *self.missing.state.write();
        let mut has_changed = false;
        state.writes.retain(|source, writes| {
            let mut left = writes.over(held.iter().filter(|_| may_still_come(source, map, &view))).lacked_by(&known);
            if left.stretch_count() > STRETCHES_MAX {
                left = widened(&left, map);
            }
            has_changed |= std::mem::replace(writes, left) != *writes;
            !writes.is_empty()
        });
        if has_changed || state.are_notes_old || state.notes.len() > 1 {
            state.rewrite(&self.replica);
        }
        state.reviewed_at = now;
        self.missing.has_any.store(!state.writes.is_empty() || !state.notes.is_empty(), Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Dot, Tier, Vector};
    use cellmesh_map::{CellSpec, Change, ClusterId, first_voters};

    use super::*;

    #[test]
    fn widened_writes_cover_their_hash_slots_and_cross_no_border_of_a_range() {
        let specs = [CellSpec::new("a", Tier::Core)];
        let mut map = Map::first(ClusterId(1), 1, &specs, &first_voters(&specs));
        map.apply(&Change::Split { slot: map.slot_at(Position(0)).id, at: Position(1000) }).unwrap();
        let point = |at: u64| Border::around(Position(at)..=Position(at));
        let write = |at, sequence| (point(at), Vector::from_iter([Dot { actor: Actor(1), sequence }]));
        let writes = Knowledge::from(vec![write(5, 9), write(7, 3), write(2000, 4)]);
        let wide = widened(&writes, &map);
        assert!(wide.covers_all(&writes));
        assert_eq!([0, 999, 1000, 1 << 50].map(|at| wide.least(&point(at)).get(Actor(1))), [9, 9, 4, 0]);
    }
}
