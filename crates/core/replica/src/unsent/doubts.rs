//! The versions that homes may have only as stand-ins.
//!
//! A stand-in crosses under its write's dot, so a home that confirms the dot may lack the payload. A field cell therefore
//! doubts each version that it lists as lost or has listed, and each that a home has asked it for. It says nothing of homes
//! at such a key, to a client or a neighbour, until a home has the payload or the change that replaced it.

use std::collections::BTreeMap;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Blob, Border, Knowledge, Now, Position, Vector};
use itertools::Itertools;

use super::{Homed, Page};
use crate::{Kept, LostCursor, LostValue, Note, Positions, Refusal, Replica, StorageError};

/// Starts the name of each note. That of the value's note as a lost one follows.
const PREFIX: &[u8] = b"unsent/doubted/";
/// With more positions than these, neighbours hear nothing of any between the first and the last.
const HOLES_MAX: usize = 256;
/// How many lost values are read at a time.
const PAGE: usize = 256;

/// Those that are not listed as lost, by their places in that list.
pub(super) type Doubts = BTreeMap<LostCursor, LostValue>;

fn note_name(value: &LostValue) -> Blob {
    Blob::fused(PREFIX, &value.note().name)
}

impl Replica {
    /// Doubts that homes have these payloads, if this is a field cell.
    pub fn doubt_payloads(&self, values: &[LostValue]) {
        let (homed, mut doubts) = (self.homed_now(), self.unsent.doubts.lock());
        let is_new = |it: &&LostValue| doubts.insert(LostCursor::at(it), (*it).clone()).is_none();
        let of_field = values.iter().filter(|it| homed.is_heard() && !homed.is_of_core(it.dot.actor));
        let notes = of_field.filter(is_new).map(|it| Note::encoding(&note_name(it), it)).collect_vec();
        if !notes.is_empty() {
            self.allows(V9).then(|| self.log_notes(notes));
            self.lost.count_listed();
        }
    }

    /// Ends that doubt, since a home has the payload on its disk.
    pub fn note_payload_homed(&self, value: &LostValue) {
        let mut doubts = self.unsent.doubts.lock();
        if doubts.remove(&LostCursor::at(value)).is_some() {
            self.log_notes(vec![Note { name: note_name(value), value: None }]);
        }
    }

    /// The first doubted value from this place on that is not listed as lost.
    pub fn next_doubted(&self, from: &LostCursor) -> Option<LostValue> {
        self.unsent.doubts.lock().range(from..).next().map(|(_, value)| value.clone())
    }

    /// Ends a doubt if the version has gone, and a home has the change that took it.
    pub fn review_doubt(&self, value: &LostValue, now: Now) -> Result<(), Refusal> {
        let is_gone = matches!(self.kept_of(value, now)?, Kept::Gone | Kept::Unseen);
        if is_gone && self.follows_unsent() && self.are_changes_homed(&value.key)? {
            self.note_payload_homed(value);
        }
        Ok(())
    }

    /// Takes all keys with doubted values out of a word about what homes have.
    pub fn leave_out_doubted(&self, homed: &mut Knowledge) {
        // A value passes from the lost ones to the others, so they are read in that order.
        let mut positions = self.lost.first_and_last(HOLES_MAX);
        let doubts = self.unsent.doubts.lock();
        positions.extend(doubts.values().take(HOLES_MAX).chain(doubts.values().next_back()).map(LostValue::position));
        match positions.iter().minmax().into_option().filter(|_| positions.len() > HOLES_MAX) {
            Some((first, last)) => homed.set(Border::around(*first..=*last), Vector::default()),
            None => positions.iter().for_each(|at| homed.set(Border::around(*at..=*at), Vector::default())),
        }
    }

    pub(super) fn has_doubted_value(&self, key: &[u8], homed: &Homed) -> Result<bool, Refusal> {
        let (position, mut page) = (Position::of(key), Page::of_one_position(Position::of(key)));
        self.add_doubted(&mut page, position, homed)?;
        Ok(page.keys.iter().any(|(_, other)| **other == *key))
    }

    pub(super) fn add_doubted(&self, page: &mut Page, first: Position, homed: &Homed) -> Result<(), Refusal> {
        let mut from = self.has_lost_values(first..=page.last).then(|| LostCursor::before(first));
        while let Some(cursor) = from {
            let values = self.lost_values(&cursor, PAGE)?;
            from = values.last().filter(|last| last.position() <= page.last).map(LostCursor::after);
            let mut of_field = values.iter().filter(|it| !homed.is_of_core(it.dot.actor));
            _ = of_field.try_for_each(|it| page.add(it.position(), &it.key));
        }
        let doubts = self.unsent.doubts.lock();
        _ = doubts.range(LostCursor::before(first)..).try_for_each(|(_, it)| page.add(it.position(), &it.key));
        Ok(())
    }

    /// Follows the drop of a range.
    pub(crate) fn forget_doubts(&self, positions: &Positions) {
        let first = || self.next_doubted(&LostCursor::before(*positions.start()));
        while let Some(value) = first().filter(|it| positions.contains(&it.position())) {
            self.note_payload_homed(&value);
        }
    }

    pub(crate) fn recall_doubts(&self) -> Result<(), Refusal> {
        for (_, note) in self.notes(PREFIX, b"", usize::MAX)? {
            let value = postcard::from_bytes(&note).map_err(StorageError::from)?;
            self.unsent.doubts.lock().insert(LostCursor::at(&value), value);
        }
        Ok(())
    }
}
