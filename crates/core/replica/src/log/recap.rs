//! A recap: what each block repeats of those before it, in case both of their copies are lost.
//!
//! It has their entries without the large payloads, so a replay loses nothing but [those](crate::lost). Of a block with too
//! many items it has only *summaries*, which tell a replay which keys are out of date from there on.

use std::collections::VecDeque;

use cellmesh_crdt::{Actor, Blob, Dot, Position, Unit, Version};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Lsn;
use super::entry::{self, Entry, Head, WrittenRange};
use super::tail::Merged;
use crate::store::{malformed, put, take};
use crate::{Config, Note, StorageError};

/// A block whose notes take more than this has no summaries, which would be no smaller than the block.
const NOTES_BYTES_MAX: usize = 1 << 20;
/// Leaving out a larger entry's payloads would take too much memory.
const REPEATED_ENTRY_BYTES_MAX: usize = 2 << 20;

/// One entry, with the positions of its keys in place of their items.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub head: Head,
    pub sequence: u64,
    pub positions: Vec<Position>,
}

#[derive(Serialize, Deserialize)]
enum Line {
    /// A write to the key at this position, with no notes, under the dot after that of the last write.
    NextWrite(#[serde(with = "postcard::fixint::le")] u64),
    Whole(Box<Summary>),
    /// All entries of a block, with stand-ins for their large payloads.
    Entries(Blob),
}

/// What a recap has of one entry.
pub(crate) enum Recalled {
    Summary(Summary),
    /// As a block's content has it.
    Entry(Blob),
}

/// The lines for the next block.
#[derive(Default)]
pub(crate) struct Recap {
    /// The place of the last entry in it.
    last: Lsn,
    /// Those of each block, the oldest first.
    blocks: VecDeque<Vec<u8>>,
}

impl Recap {
    /// Its lines, if it ends with this entry.
    pub fn lines_upto(&self, last: Lsn) -> impl Iterator<Item = &[u8]> {
        self.blocks.iter().filter(move |_| self.last == last).map(Vec::as_slice)
    }

    /// Adds the lines of the block between two places, if it has any, and forgets the blocks that it has no more room for.
    pub fn push(&mut self, [after, last]: [Lsn; 2], lines: Option<Vec<u8>>, config: &Config) {
        let lines = lines.filter(|lines| i32::try_from(lines.len()).is_ok());
        if std::mem::replace(&mut self.last, last) != after || lines.is_none() {
            self.blocks.clear();
        }
        self.blocks.extend(lines);
        // Beyond two, it keeps about what the padding of a small block has room for.
        let bytes_max = |count| if count > 2 { config.repeated_bytes_max / 6 } else { config.repeated_bytes_max * 8 };
        let mut bytes: usize = self.blocks.iter().map(Vec::len).sum();
        while self.blocks.len() > 1 && bytes > bytes_max(self.blocks.len()) {
            bytes -= self.blocks.pop_front().map_or(0, |oldest| oldest.len());
        }
    }
}

/// The lines for a block's content. Releases before 0.7.0 cannot read one that repeats it.
pub(crate) fn lines_of(content: &[u8], merged: &[Merged], config: &Config) -> Result<Option<Vec<u8>>, StorageError> {
    let repeated = repeat(content, merged, config)?;
    if repeated.is_some() { Ok(repeated) } else { summarize(content, merged) }
}

/// The line that repeats a block's content, unless that would be too long.
pub(crate) fn repeat(mut content: &[u8], merged: &[Merged], config: &Config) -> Result<Option<Vec<u8>>, StorageError> {
    let (mut entries, mut merged) = (Vec::new(), merged.iter());
    let has_only_small_payloads = |merged: &Merged| {
        let mut versions = merged.keys.iter().flat_map(|delta| &delta.units).flat_map(Unit::all_versions);
        versions.all(|version| version.payload.len() < config.payload_apart_bytes_min)
    };
    while !content.is_empty() {
        let (before, entry) = (content, Entry::take(&mut content)?);
        let merged = matches!(entry.head, Head::Merge { .. }).then(|| merged.next()).flatten();
        match before.len() - content.len() {
            REPEATED_ENTRY_BYTES_MAX.. => return Ok(None),
            bytes if bytes < config.payload_apart_bytes_min || merged.is_some_and(has_only_small_payloads) => {
                entries.extend_from_slice(&before[..bytes]);
            }
            _ => {
                let (mut keys, mut body): (Vec<_>, _) = (entry.keys().try_collect()?, Vec::new());
                let parts = keys.iter_mut().flat_map(|delta| &mut delta.units).flat_map(|unit| &mut unit.parts);
                for version in parts.flat_map(|part| &mut part.versions) {
                    if version.payload.len() >= config.payload_apart_bytes_min && !version.is_lost() {
                        version.payload = Version::stand_in(version.dot, Actor(0));
                    }
                }
                entry.head.encode(&keys, &mut body);
                entry::frame(entry.sequence, &body, &mut entries);
            }
        }
        if entries.len() > config.repeated_bytes_max {
            return Ok(None);
        }
    }
    let mut line = Vec::new();
    put(&mut line, &Line::Entries(entries.into()));
    Ok(Some(line))
}

/// The lines that sum up a block's content. `merged` has the keys of its merges, if they are at hand.
pub(crate) fn summarize(mut content: &[u8], merged: &[Merged]) -> Result<Option<Vec<u8>>, StorageError> {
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
            Head::Merge { span, gain, removals } if !removals.is_empty() => Head::MergeWithoutRemovals { span, gain },
            head => head,
        };
        put(&mut bytes, &Line::Whole(Box::new(Summary { head, sequence, positions })));
    }
    Ok(Some(bytes))
}

/// The entries in a recap. A write may come with a smaller range than it had.
pub(crate) fn read(mut bytes: &[u8]) -> Result<Vec<Recalled>, StorageError> {
    let (mut recalled, mut next_dot) = (Vec::new(), None);
    while !bytes.is_empty() {
        let summary = match take(&mut bytes)? {
            Line::Whole(summary) => *summary,
            Line::Entries(entries) => {
                let mut rest = &entries[..];
                while !rest.is_empty() {
                    let start = entries.len() - rest.len();
                    Entry::take(&mut rest)?;
                    recalled.push(Recalled::Entry(entries.slice(start..entries.len() - rest.len())));
                }
                continue;
            }
            Line::NextWrite(at) => {
                let Dot { actor, sequence } = next_dot.ok_or_else(|| malformed("a recap's first write has no dot"))?;
                Summary { head: write_at(actor, at), sequence, positions: vec![Position(at)] }
            }
        };
        next_dot = dot_of(&summary.head, summary.sequence).map(after).or(next_dot);
        recalled.push(Recalled::Summary(summary));
    }
    Ok(recalled)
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
