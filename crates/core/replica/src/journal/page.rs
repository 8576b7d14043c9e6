//! One row of a journal: a floor, and short sections of marks, each of one actor.
//!
//! A section's head lets a reader skip it if a peer has seen its last dot, or if it lies outside a span. In it each
//! position is a step from the one before, and each name is told by how much it shares with the one before.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Dot, Knowledge, Packed, Position, Span, Vector};
use serde::{Deserialize, Serialize};

use super::mark::{Mark, Name, positions};
use super::open::Section;
use crate::StorageError;
use crate::store::{malformed, put, take};

const HAS_NAME: u64 = 1;
const HAS_BULK: u64 = 2;
const FLAG_BITS: u32 = 2;

/// A reader decodes about this many marks in vain at each end of its span. A head takes as much as five of them.
const SECTION_MARKS_MAX: usize = 128;

#[derive(Serialize, Deserialize)]
struct Head<'a> {
    newest: Dot,
    positions: (Position, Position),
    /// If all its marks are of units of one key: that key, and the first and last unit.
    #[serde(borrow)]
    units: Option<[&'a [u8]; 3]>,
}

impl<'a> Head<'a> {
    fn of(marks: &'a [Mark]) -> Self {
        let (first, last) = (&marks[0], &marks[marks.len() - 1]);
        let unit_of =
            |mark: &'a Mark| mark.name.as_deref().and_then(|name| Some((&*name.key, &*name.item.as_ref()?.0)));
        // A mark of a whole position or key sorts before those of its units.
        let ends = unit_of(first).zip(unit_of(last)).filter(|(first, last)| marks.len() > 1 && first.0 == last.0);
        Self {
            newest: marks.iter().map(|mark| mark.dot).max().unwrap_or(first.dot),
            positions: (first.position, last.position),
            units: ends.map(|((key, first), (_, last))| [key, first, last]),
        }
    }

    fn may_meet(&self, span: &Span) -> bool {
        let ((first, last), (start, end)) = (self.positions, positions(span));
        let is_outside =
            |[key, low, high]: [&[u8]; 3]| !span.start.precedes(last, key, high) || span.end.precedes(first, key, low);
        last >= start && first <= end && !self.units.is_some_and(is_outside)
    }
}

#[derive(Serialize, Deserialize)]
struct Floor(#[serde(with = "Packed")] Knowledge);

/// The last key, unit and part in a section.
#[derive(Default)]
struct LastName([Vec<u8>; 3]);

impl LastName {
    fn put(&mut self, Name { key, item }: &Name, output: &mut Vec<u8>) {
        put(output, &item.is_some());
        let names = [key].into_iter().chain(item.iter().flat_map(|(unit, part)| [unit, part]));
        for (last, name) in self.0.iter_mut().zip(names) {
            let shared = last.iter().zip(name.iter()).take_while(|(last, next)| last == next).count();
            let is_same = shared == name.len() && shared == last.len();
            put(output, &if is_same { 0 } else { shared + 1 });
            if !is_same {
                put(output, &(name.len() - shared));
                output.extend_from_slice(&name[shared..]);
                last.truncate(shared);
                last.extend_from_slice(&name[shared..]);
            }
        }
    }

    /// Returns whether the name has an item.
    fn take(&mut self, input: &mut &[u8]) -> Result<bool, StorageError> {
        let has_item: bool = take(input)?;
        for last in &mut self.0[..if has_item { 3 } else { 1 }] {
            if let Some(shared) = take::<usize>(input)?.checked_sub(1) {
                last.truncate(shared);
                last.extend_from_slice(take(input)?);
            }
        }
        Ok(has_item)
    }

    fn get(&self, has_item: bool) -> Name {
        let [key, unit, part] = &self.0;
        Name { key: Blob::new(key), item: has_item.then(|| (Blob::new(unit), Blob::new(part))) }
    }
}

/// The marks must be [settled](Mark::settle).
pub(super) fn encode(floor: &Knowledge, marks: &[Mark]) -> Vec<u8> {
    let (mut page, mut section) = (Vec::new(), Vec::new());
    put(&mut page, &Floor(floor.clone()));
    let of_actors = marks.chunk_by(|left, right| left.dot.actor == right.dot.actor);
    for marks in of_actors.flat_map(|marks| marks.chunks(SECTION_MARKS_MAX)) {
        let head = Head::of(marks);
        let (mut position, mut last_name) = (head.positions.0.0, LastName::default());
        section.clear();
        for Mark { dot, position: Position(next), name, bulk } in marks {
            let flags = u64::from(name.is_some()) * HAS_NAME + u64::from(*bulk > 0) * HAS_BULK;
            // No actor makes 2^62 writes. A forged dot only makes the older marks look newer.
            let age = (head.newest.sequence - dot.sequence).min(u64::MAX >> FLAG_BITS);
            put(&mut section, &(next - std::mem::replace(&mut position, *next), age << FLAG_BITS | flags));
            section.extend((*bulk > 0).then_some(bulk));
            name.iter().for_each(|name| last_name.put(name, &mut section));
        }
        put(&mut page, &(head, section.len()));
        page.extend_from_slice(&section);
    }
    page
}

/// A page's floor, and the rest of it.
pub(super) fn open(mut page: &[u8]) -> Result<(Knowledge, Sections<'_>), StorageError> {
    let Floor(floor) = take(&mut page)?;
    Ok((floor, Sections(page)))
}

pub(super) struct Sections<'a>(pub &'a [u8]);

impl Sections<'_> {
    /// Each of them, given the length of the page that they end.
    pub fn list(mut self, page_bytes: usize) -> Result<Vec<Section>, StorageError> {
        let mut sections = Vec::new();
        while !self.0.is_empty() {
            let start = page_bytes - self.0.len();
            let (Head { newest, positions, .. }, _): (_, &[u8]) = take(&mut self.0)?;
            sections.push(Section { bytes: start..page_bytes - self.0.len(), newest, positions });
        }
        Ok(sections)
    }

    /// Visits the marks in the span that `known` lacks. A break skips the rest of that section.
    pub fn visit(
        mut self,
        span: &Span,
        known: &Vector,
        mut visit: impl FnMut(Mark) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let (first, last) = positions(span);
        while !self.0.is_empty() {
            let (head @ Head { newest, .. }, mut section): (Head, &[u8]) = take(&mut self.0)?;
            if !head.may_meet(span) || known.has(newest) {
                continue;
            }
            let ages = newest.sequence - known.get(newest.actor);
            let (mut position, mut last_name) = (head.positions.0, LastName::default());
            while !section.is_empty() && position <= last {
                let (step, tagged): (u64, u64) = take(&mut section)?;
                position.0 = position.0.checked_add(step).ok_or_else(|| malformed("a mark lies off the ring"))?;
                let bulk = if tagged & HAS_BULK == 0 { 0 } else { take(&mut section)? };
                let has_item = (tagged & HAS_NAME != 0).then(|| last_name.take(&mut section)).transpose()?;
                if tagged >> FLAG_BITS < ages && position >= first {
                    let dot = Dot { sequence: newest.sequence - (tagged >> FLAG_BITS), ..newest };
                    let mark = Mark { dot, position, name: has_item.map(|it| last_name.get(it).into()), bulk };
                    if mark.meets(span) && visit(mark).is_break() {
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}
