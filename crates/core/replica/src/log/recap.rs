//! A recap: all that a block says but for its items, which the next block repeats.
//!
//! If both copies of a block are lost, its recap tells a replay which keys are out of date from there on. The rest of the
//! log is then as good as ever.

use cellmesh_crdt::{Actor, Dot, Position};
use serde::{Deserialize, Serialize};

use super::Lsn;
use super::entry::{Entry, Head, WrittenRange};
use super::tail::Merged;
use crate::store::{malformed, put, take};
use crate::{Note, StorageError};

/// A block whose notes take more than this has no recap, which would be no smaller than the block.
const NOTES_BYTES_MAX: usize = 1 << 20;

/// One entry, with the positions of its keys in place of their items.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub head: Head,
    pub sequence: u64,
    pub positions: Vec<Position>,
}

/// A recap has one for each entry.
#[derive(Serialize, Deserialize)]
enum Line {
    /// A write to the key at this position, with no notes, under the dot after that of the last write.
    NextWrite(#[serde(with = "postcard::fixint::le")] u64),
    Whole(Box<Summary>),
}

pub(crate) struct Recap {
    /// The place of the last entry in it.
    pub last: Lsn,
    pub bytes: Vec<u8>,
}

impl Recap {
    /// That of a block's content. `merged` has the keys of its merges, if they are at hand.
    pub fn of(mut content: &[u8], last: Lsn, merged: &[Merged]) -> Result<Option<Self>, StorageError> {
        let (mut bytes, mut notes_bytes, mut next_dot, mut merged) = (Vec::new(), 0, None, merged.iter());
        while !content.is_empty() {
            let entry = Entry::take(&mut content)?;
            let sequence = entry.sequence;
            let dot = dot_of(&entry.head, sequence);
            let is_next = dot == next_dot;
            next_dot = dot.map(after).or(next_dot);
            let positions = match &entry.head {
                Head::Write { ranges, notes, .. }
                    if is_next && notes.is_empty() && ranges.len() == 1 && entry.has_keys() =>
                {
                    put(&mut bytes, &Line::NextWrite(entry.only_position()?.0));
                    continue;
                }
                Head::Write { ranges, .. } if ranges.len() == 1 && entry.has_keys() => vec![entry.only_position()?],
                Head::Merge { .. } if let Some(merged) = merged.next() => {
                    merged.keys.iter().map(|delta| delta.position).collect()
                }
                _ => entry.keys().map(|delta| Ok(delta?.position)).collect::<Result<_, StorageError>>()?,
            };
            if let Head::Write { notes, .. } | Head::Drop { notes, .. } = &entry.head {
                notes_bytes += notes.iter().map(size).sum::<usize>();
            }
            if notes_bytes > NOTES_BYTES_MAX {
                return Ok(None);
            }
            let head = match entry.head {
                Head::Merge { span, gain, removals } if !removals.is_empty() => {
                    Head::MergeWithoutRemovals { span, gain }
                }
                head => head,
            };
            put(&mut bytes, &Line::Whole(Box::new(Summary { head, sequence, positions })));
        }
        Ok(Some(Self { last, bytes }))
    }
}

/// The entries in a recap. A write may come with a smaller range than it had.
pub(crate) fn read(mut bytes: &[u8]) -> Result<Vec<Summary>, StorageError> {
    let (mut summaries, mut next_dot) = (Vec::new(), None);
    while !bytes.is_empty() {
        let summary = match take(&mut bytes)? {
            Line::Whole(summary) => *summary,
            Line::NextWrite(at) => {
                let Dot { actor, sequence } = next_dot.ok_or_else(|| malformed("a recap's first write has no dot"))?;
                Summary { head: write_at(actor, at), sequence, positions: vec![Position(at)] }
            }
        };
        next_dot = dot_of(&summary.head, summary.sequence).map(after).or(next_dot);
        summaries.push(summary);
    }
    Ok(summaries)
}

fn write_at(actor: Actor, at: u64) -> Head {
    Head::Write { actor, ranges: [WrittenRange { first: at, last: at }].into(), notes: Vec::new() }
}

fn dot_of(head: &Head, sequence: u64) -> Option<Dot> {
    if let Head::Write { actor, .. } = head { Some(Dot { actor: *actor, sequence }) } else { None }
}

fn after(dot: Dot) -> Dot {
    Dot { sequence: dot.sequence.wrapping_add(1), ..dot }
}

fn size(note: &Note) -> usize {
    note.name.len() + note.value.as_ref().map_or(0, |value| value.len())
}
