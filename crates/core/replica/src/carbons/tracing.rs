//! The writer's side: it follows its synced log, and sorts its own writes by range, each with the knowledge that it was made on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::task::Waker;

use cellmesh_crdt::{Actor, Border, Dot, Knowledge, RING, Span, Vector};
use itertools::Itertools;
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::log::block::Block;
use crate::log::entry::{Entry, Head, WrittenRange};
use crate::{Lsn, Positions, Replica, Serial};

/// A larger write is cheaper as a frame, which is compressed and may be a difference.
const ENTRY_BYTES_MAX: usize = 64 << 10;
/// A tracer that leaves more than this unread must begin again.
const UNREAD_BYTES_MAX: usize = 4 << 20;
/// The writes to a range with more stretches of knowledge go by sync alone.
const STRETCHES_MAX: usize = 16;

/// Where the log's thread leaves what a tracer needs of each commit.
#[derive(Default)]
pub(crate) struct Tap(Mutex<Option<Opening>>);

struct Opening {
    actor: Actor,
    /// The place whose knowledge the tracer began with.
    after: Lsn,
    unread: Unread,
    waker: Waker,
}

#[derive(Default)]
struct Unread {
    lines: Vec<Line>,
    entries: Vec<u8>,
}

enum Line {
    /// It has an entry if it can go in a carbon.
    Write {
        ranges: SmallVec<[WrittenRange; 1]>,
        sequence: u64,
        entry: Option<Range<usize>>,
    },
    Rise(Span, Vector),
}

impl Tap {
    /// Takes a block that has been synced. Returns whom to wake.
    pub fn copy(&self, block: &Block) -> Option<Waker> {
        let mut tap = self.0.lock();
        let Opening { actor, after, unread, waker } = tap.as_mut()?;
        let (mut content, mut lsn, mut has_writes) = (block.content(), block.after, false);
        while !content.is_empty() {
            let (start, entry) = (content, Entry::take(&mut content).expect("this process encoded the block"));
            let (bytes, has_keys) = (&start[..start.len() - content.len()], entry.has_keys());
            lsn.0 += 1;
            let line = match entry.head {
                _ if lsn <= *after => continue,
                Head::Write { ranges, .. } if ranges.is_empty() => continue,
                Head::Write { actor: writer, ranges, .. } if writer == *actor => {
                    has_writes = true;
                    // Only links keep a transaction over several ranges whole, and carry a closing, which has no key.
                    let fits = has_keys && ranges.iter().all_equal() && bytes.len() <= ENTRY_BYTES_MAX;
                    let place = fits.then(|| unread.entries.len()..unread.entries.len() + bytes.len());
                    unread.entries.extend_from_slice(if fits { bytes } else { &[] });
                    Line::Write { ranges, sequence: entry.sequence, entry: place }
                }
                Head::Merge { span, gain, .. }
                | Head::MergeWithoutRemovals { span, gain }
                | Head::Ingested { span, gain } => Line::Rise(span, gain),
                // No write lies in such a rise, so a frame need not build on it.
                Head::Raise { dot, .. } if dot.actor == *actor => continue,
                Head::Raise { span, dot } => Line::Rise(span, Vector::from_iter([dot])),
                Head::Cut => continue,
                Head::Write { .. } | Head::Drop { .. } => return tap.take().map(|it| it.waker),
            };
            unread.lines.push(line);
        }
        if unread.entries.len() + unread.lines.len() * size_of::<Line>() > UNREAD_BYTES_MAX {
            return tap.take().map(|it| it.waker);
        }
        has_writes.then(|| waker.clone())
    }
}

/// Writes that followed each other in one range.
pub struct Sheet {
    /// The first of them.
    pub first: Serial,
    /// The last.
    pub last: Dot,
    /// What the cell knew there, but for the writes of earlier sheets. It is the same allocation until it changes.
    /// There is none if they cannot go in a carbon.
    pub basis: Option<Arc<Knowledge>>,
    pub(super) range: WrittenRange,
    pub(super) before: u64,
    pub(super) entries: Vec<u8>,
}

impl Sheet {
    /// Its range.
    pub fn positions(&self) -> Positions {
        self.range.positions()
    }

    /// About what it adds to a carbon.
    pub fn bytes(&self) -> usize {
        self.entries.len()
    }
}

/// Reads a replica's own writes as they are synced. A replica has one at a time.
pub struct Tracer {
    replica: Arc<Replica>,
    actor: Actor,
    /// The writes of the run's earlier actors.
    earlier_count: u64,
    read_upto: Serial,
    /// The knowledge at its start, with all rises since but the cell's own.
    known: Knowledge,
    /// By their first position.
    ranges: BTreeMap<u64, Traced>,
}

struct Traced {
    range: WrittenRange,
    last_sequence: u64,
    /// That of its next sheet, once it has been looked up.
    basis: Option<Option<Arc<Knowledge>>>,
    /// The sheet that its next write may join, during one read.
    sheet: Option<usize>,
}

impl Tracer {
    /// Begins at the end of the log, and returns each served range with all that the cell knows there by then.
    ///
    /// `waker` is woken when there are sheets.
    pub fn begin(replica: &Arc<Replica>, waker: &Waker) -> (Self, Vec<(Positions, Knowledge)>) {
        let (knowledge, tail) = (replica.knowledge.lock(), replica.log.lock_tail());
        let (Dot { actor, sequence }, mut known) = (tail.last_dot, knowledge.clone());
        *replica.log.tap.0.lock() =
            Some(Opening { actor, after: tail.lsn(), unread: Unread::default(), waker: waker.clone() });
        let (rises, served) = (tail.rises.over_span(&RING), tail.rises.served().collect_vec());
        let earlier_count = tail.ended.iter().map(|last| last.sequence).sum::<u64>();
        drop((knowledge, tail));
        crate::latest::raise_own_entry(&mut known, &RING, actor, rises);
        let with_knowledge = |range: Positions| (range.clone(), known.within(&Border::around(range)));
        let (served, read_upto) = (served.into_iter().map(with_knowledge).collect(), Serial(earlier_count + sequence));
        (Self { replica: replica.clone(), actor, earlier_count, read_upto, known, ranges: BTreeMap::new() }, served)
    }

    /// The actor of all its sheets.
    pub fn actor(&self) -> Actor {
        self.actor
    }

    /// The last write that came before its start or has been in a sheet.
    pub fn read_upto(&self) -> Serial {
        self.read_upto
    }

    /// The sheets of what has been synced since the last call, in order within each range.
    ///
    /// There are none if it has fallen behind, or the cell's ranges or its actor have changed. Another must then begin.
    pub fn read(&mut self) -> Option<Vec<Sheet>> {
        let Unread { lines, entries } = std::mem::take(&mut self.replica.log.tap.0.lock().as_mut()?.unread);
        let mut sheets = Vec::new();
        for line in lines {
            match line {
                Line::Write { ranges, sequence, entry } => {
                    self.read_upto = Serial(self.earlier_count + sequence);
                    for range in ranges.into_iter().dedup() {
                        self.add_write(range, sequence, entry.clone().map(|place| &entries[place]), &mut sheets)?;
                    }
                }
                Line::Rise(span, gain) => {
                    self.known.raise(&span, &gain);
                    self.over(&span).for_each(|traced| (traced.basis, traced.sheet) = (None, None));
                }
            }
        }
        for sheet in &sheets {
            self.ranges.entry(sheet.range.first).and_modify(|traced| traced.sheet = None);
        }
        Some(sheets)
    }

    fn over(&mut self, span: &Span) -> impl Iterator<Item = &mut Traced> {
        let (start, end) = (span.start.position().map_or(u64::MAX, |at| at.0), span.end.position());
        let before_end = self.ranges.range_mut(..=end.map_or(u64::MAX, |at| at.0)).rev().map(|(_, traced)| traced);
        let reaching = before_end.take_while(move |traced| traced.range.last >= start);
        reaching.filter(|traced| traced.range.span().start < span.end)
    }

    fn add_write(
        &mut self,
        range: WrittenRange,
        sequence: u64,
        entry: Option<&[u8]>,
        sheets: &mut Vec<Sheet>,
    ) -> Option<()> {
        if self.ranges.get(&range.first).is_none_or(|traced| traced.range != range) {
            self.over(&range.span()).next().is_none().then_some(())?;
            self.ranges.insert(range.first, Traced { range, last_sequence: 0, basis: None, sheet: None });
        }
        let traced = self.ranges.get_mut(&range.first)?;
        let look_up = || {
            let is_plain = self.known.stretches_over(range.span()).nth(STRETCHES_MAX).is_none();
            is_plain.then(|| Arc::new(self.known.within(&range.span())))
        };
        let basis = traced.basis.get_or_insert_with(look_up).as_ref().filter(|_| entry.is_some());
        let (before, last) =
            (std::mem::replace(&mut traced.last_sequence, sequence), Dot { actor: self.actor, sequence });
        let index =
            traced.sheet.filter(|index| sheets[*index].basis.is_some() == basis.is_some()).unwrap_or_else(|| {
                sheets.push(Sheet {
                    first: self.read_upto,
                    last,
                    basis: basis.cloned(),
                    range,
                    before,
                    entries: Vec::new(),
                });
                sheets.len() - 1
            });
        (traced.sheet, sheets[index].last) = (Some(index), last);
        sheets[index].entries.extend_from_slice(entry.filter(|_| basis.is_some()).unwrap_or_default());
        Some(())
    }
}

impl Drop for Tracer {
    fn drop(&mut self) {
        self.replica.log.tap.0.lock().take();
    }
}
