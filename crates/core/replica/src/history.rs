//! History: the latest synced changes, decoded once for all the links that tail them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cellmesh_crdt::{Frame, KeyDelta, Knowledge, Removals, Span, Spans, Unit, Vector};

use crate::cache::entry::weight;
use crate::feed::Feeds;
use crate::{Feed, Lsn, Replica};

/// The link that a frame came over, by a number of the caller's choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source(pub u64);

/// What caused a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Writes at this cell, or a rise of its own entry or of the round.
    Local,
    /// A frame, or a piece of one.
    Frame {
        /// The link that it came over.
        source: Source,
        /// What its sender knew.
        upto: Vector,
        /// Whether it was marked as swept.
        swept: bool,
    },
    /// The span was dropped, so no window may reach back across this record.
    Drop,
    /// The knowledge gained a [retraction](cellmesh_crdt::Dot::retraction). Only a sweep has the writes that must go with it.
    Retraction,
    /// Rows went to the store in sorted files. The record lists none of them, so only a sweep finds them.
    Ingested,
}

/// One step of the knowledge over a span, with the items that it touched.
///
/// At any one place, each record's `before` is the `after` of the record before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Where it applies.
    pub span: Span,
    /// The knowledge all over the span before the change.
    pub before: Vector,
    /// The knowledge all over the span after the change.
    pub after: Vector,
    /// What caused it.
    pub origin: Origin,
    /// The touched items with their state after the change, sorted by [`KeyDelta::order`].
    pub keys: Vec<KeyDelta>,
    /// Whether one of its writes, made at this cell, changed several keys. Such a record is kept short.
    pub has_transaction: bool,
    /// Whether the next record may have more of such a write.
    pub is_continued: bool,
    /// Which of the change's writes removed from which items.
    pub removals: Removals,
}

impl Record {
    /// The part of it that lies in the span, as a frame. There is none for an [ingestion](Origin::Ingested).
    pub fn frame(&self, span: Span) -> Frame {
        assert!(self.origin != Origin::Ingested, "a frame would bring a fill's knowledge without its keys");
        let (base, upto) = (self.before.clone(), self.after.clone());
        let (keys, removals) =
            (KeyDelta::all_within(&self.keys, &span).collect(), self.removals.between(&span, &base, &upto));
        Frame { span, base, upto, swept: matches!(self.origin, Origin::Frame { swept: true, .. }), keys, removals }
    }
}

/// A record as history keeps it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Weighed {
    /// It is shared by all links.
    pub record: Arc<Record>,
    /// The memory of its keys and removals, so that no link has to walk them for that.
    pub item_bytes: usize,
    bytes: usize,
}

impl From<Record> for Weighed {
    fn from(record: Record) -> Self {
        let key_bytes = |delta: &KeyDelta| {
            size_of::<KeyDelta>() - size_of::<Unit>() + delta.key.len() + delta.units.iter().map(weight).sum::<usize>()
        };
        let item_bytes = record.removals.memory_bytes() + record.keys.iter().map(key_bytes).sum::<usize>();
        let bytes = size_of::<Record>() + record.after.memory_bytes_beside(&record.before) * 2 + item_bytes;
        Self { record: Arc::new(record), item_bytes, bytes }
    }
}

/// A record with its position in history.
type Placed = (u64, Weighed);

/// The synced state that links work from.
#[derive(Clone, Debug, Default)]
pub struct Published {
    /// The knowledge after the last record.
    pub knowledge: Arc<Knowledge>,
    /// For each range, how far this run's writes went when it last had one that changed several keys.
    pub transactions: Arc<Knowledge>,
    /// The same for those that may have changed several ranges.
    pub crossings: Arc<Knowledge>,
    /// The positions of the records that history still has.
    pub history: Range<u64>,
    /// The place in the log that this reflects.
    pub lsn: Lsn,
}

#[derive(Default)]
pub(crate) struct History {
    pub published: Published,
    records: VecDeque<Weighed>,
    bytes: usize,
    /// Whether no record is pushed out, since the store cannot take them.
    pub is_kept_whole: bool,
    feeds: Feeds,
}

impl History {
    /// Replaces all records by those that were read back from the log.
    pub fn keep_whole(&mut self, published: Published, records: Vec<Weighed>) {
        self.feeds.restart(published.history.start);
        *self = Self { published, is_kept_whole: true, feeds: std::mem::take(&mut self.feeds), ..Self::default() };
        self.extend(records, 0);
    }

    /// Takes records, and returns those that they push out, to be freed outside the lock.
    pub fn extend(&mut self, records: Vec<Weighed>, bytes_max: usize) -> Vec<Arc<Record>> {
        self.bytes += records.iter().map(|weighed| weighed.bytes).sum::<usize>();
        for Weighed { record, .. } in &records {
            self.feeds.add(record, self.published.history.end, self.published.history.start);
            self.published.history.end += 1;
        }
        self.records.extend(records);
        let mut expelled = Vec::new();
        while self.bytes > bytes_max
            && !self.is_kept_whole
            && let Some(Weighed { record, bytes, .. }) = self.records.pop_front()
        {
            self.bytes -= bytes;
            self.published.history.start += 1;
            expelled.push(record);
        }
        expelled
    }
}

impl Replica {
    /// The published knowledge, and how far history reaches.
    pub fn published(&self) -> Published {
        // Commands ask this, and must not queue behind a publication that waits for a slow reader of records.
        self.history.read_recursive().published.clone()
    }

    /// From now on the feed lists the records that touch these spans. Read it to its end first, or that must read all records.
    pub fn feed(&self, feed: &Feed, spans: &Spans) {
        let history = &mut *self.history.write();
        history.feeds.set(feed, spans, history.published.history.end);
    }

    /// Up to `count_max` records from this position on, among them all that touch the feed's spans, each with its position.
    /// The position to go on from comes with them. There are none if history no longer has one of them.
    pub fn read_feed(&self, feed: &Feed, from: u64, count_max: usize) -> Option<(Vec<Placed>, u64)> {
        let history = self.history.read();
        let Range { start, end } = history.published.history;
        let (positions, next) = feed.positions(from, count_max, end);
        let record = |position: u64| Some((position, history.records[position.checked_sub(start)? as usize].clone()));
        Some((positions.into_iter().map(record).collect::<Option<_>>()?, next))
    }

    /// Up to `count_max` records from this position on, or none if history no longer reaches back to it.
    pub fn history(&self, from: u64, count_max: usize) -> Option<Vec<Arc<Record>>> {
        let history = self.history.read();
        let skipped = from.checked_sub(history.published.history.start)?.min(history.records.len() as u64);
        Some(history.records.range(skipped as usize..).take(count_max).map(|weighed| weighed.record.clone()).collect())
    }
}
