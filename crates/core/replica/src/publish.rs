//! Turning synced blocks into history and published knowledge.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use cellmesh_crdt::{
    Actor, Border, Dot, KeyDelta, Knowledge, Position, RING, Removal, Removals, Span, Spans, Unit, Vector, overlap,
    probe,
};
use itertools::Itertools;

use crate::history::{Published, Weighed};
use crate::log::entry::{Entry, Head, WrittenRange};
use crate::log::tail::{Commit, Merged};
use crate::snapshot::Stored;
use crate::{Config, Event, Origin, Record, Refusal, Replica, Source, StorageError};

/// A record with a transaction ends at about this size, so that a slow link can carry it in one piece.
const TRANSACTIONS_BYTES_MAX: usize = 16 << 10;
/// The same for the records of all the ranges that transactions have joined. More would fill a slow link for seconds.
const JOINED_BYTES_MAX: usize = 64 << 10;

/// Local writes to one map range that will share a record.
struct Writes {
    last: u64,
    dot: Dot,
    keys: Vec<KeyDelta>,
    bytes: usize,
    has_transaction: bool,
    removals: Vec<Removal>,
}

#[derive(Default)]
pub(crate) struct Publisher {
    knowledge: Knowledge,
    /// The knowledge and the history position at the last cut.
    pub at_cut: (Arc<Knowledge>, u64),
    /// Whether history is left empty, because no link will read it.
    discards_history: bool,
    /// Whether something other than a link reads it, so that it is kept all the same.
    is_followed: bool,
    /// By the first position of their range.
    writes: BTreeMap<u64, Writes>,
    /// What `writes` have gained since a transaction crossed ranges. They then all end together.
    joined_bytes: Option<usize>,
    /// The last record with a transaction in each range.
    transactions: Arc<Knowledge>,
    crossings: Arc<Knowledge>,
    /// The last write to each shattered range, by which its untouched stretches are still to be raised.
    deferred: BTreeMap<(WrittenRange, Actor), u64>,
    /// A range with more stretches of knowledge than this is shattered.
    stretches_max: usize,
    records: Vec<Record>,
    /// The history position of the first of `records`.
    position: u64,
    /// How many of `records` came before a cut, and so must stay as they are.
    sealed: usize,
}

impl Publisher {
    /// Goes on from recovered knowledge, at this history position.
    pub fn resume(&mut self, config: &Config, knowledge: Knowledge, position: u64) {
        (self.stretches_max, self.knowledge, self.position) = (config.raised_stretches_max, knowledge, position);
    }

    /// One for the writes that another cell has made on this knowledge.
    pub fn for_carbon(knowledge: Knowledge) -> Self {
        Self { knowledge, stretches_max: usize::MAX, ..Self::default() }
    }

    pub fn into_records(mut self) -> Vec<Record> {
        self.end_writes(&RING);
        self.records
    }

    fn read(&mut self, commit: &mut Commit) -> Result<(), StorageError> {
        let mut merged = take(&mut commit.merged).into_iter();
        let mut content = commit.block.content();
        while !content.is_empty() {
            self.read_entry(Entry::take(&mut content)?, || merged.next())?;
        }
        Ok(())
    }

    /// The same for an entry that is read back from the disk, which does not say what link a merge came over.
    fn reread_entry(&mut self, mut entry: Entry) -> Result<(), StorageError> {
        if let Head::MergeWithoutRemovals { span, gain } = entry.head {
            entry.head = Head::Merge { span, removals: Removals::unknown(&gain), gain };
        }
        let merged = match &entry.head {
            Head::Merge { gain, removals, .. } => Some(Merged {
                // A frame that names all its removals lists every item that it touches.
                origin: Origin::Frame {
                    source: Source(u64::MAX),
                    upto: gain.clone(),
                    swept: !removals.forgotten.is_empty(),
                },
                keys: entry.keys().try_collect()?,
            }),
            _ => None,
        };
        self.read_entry(entry, || merged)
    }

    pub fn read_entry(&mut self, entry: Entry, merged: impl FnOnce() -> Option<Merged>) -> Result<(), StorageError> {
        let mut keys = entry.keys();
        match entry.head {
            Head::Write { actor, ranges, .. } => {
                let is_transaction = ranges.len() > 1;
                ranges.iter().for_each(|range| self.keep_transactions_short(*range, is_transaction));
                if is_transaction && !ranges.iter().all_equal() {
                    self.joined_bytes.get_or_insert(0);
                }
                for range in ranges {
                    let delta =
                        if self.discards_history && !self.is_followed { None } else { keys.next().transpose()? };
                    let dot = Dot { actor, sequence: entry.sequence };
                    let writes = self.writes_to(range, dot);
                    writes.removals.extend(delta.iter().flat_map(|delta| Removal::of_write(delta, dot)));
                    writes.has_transaction |= is_transaction;
                    let bytes = delta.as_ref().map_or(0, |delta| size_of::<KeyDelta>() + delta.content_bytes());
                    writes.bytes += bytes;
                    writes.keys.extend(delta);
                    self.joined_bytes.iter_mut().for_each(|joined| *joined += bytes);
                }
            }
            Head::MergeWithoutRemovals { .. } => unreachable!("only earlier releases log it"),
            Head::Merge { span, removals, .. } => {
                let merged = merged().expect("each merge entry has its keys beside the block");
                self.end_writes(&span);
                let Origin::Frame { upto, .. } = &merged.origin else { unreachable!("a merge comes from a frame") };
                self.record(self.knowledge.pieces(&span), &merged.origin, (merged.keys, removals), |before| {
                    before.join(upto)
                });
            }
            Head::Raise { span, dot } => {
                self.end_writes(&span);
                self.raise(&span, dot);
            }
            Head::Ingested { span, gain } => {
                self.end_writes(&span);
                self.record(self.knowledge.pieces(&span), &Origin::Ingested, Default::default(), |it| it.join(&gain));
            }
            Head::Drop { positions, .. } => self.forget(&Border::around(positions)),
            Head::Cut => {
                self.end_writes(&RING);
                self.end_deferred();
                self.sealed = self.records.len();
                self.at_cut = (Arc::new(self.knowledge.clone()), self.position + self.sealed as u64);
            }
        }
        Ok(())
    }

    pub fn forget(&mut self, span: &Span) {
        self.end_writes(span);
        self.end_deferred();
        self.record(self.knowledge.pieces(span), &Origin::Drop, Default::default(), |_| Vector::default());
    }

    /// Ends the range's record before the next write, if it is long and would have a transaction.
    fn keep_transactions_short(&mut self, range: WrittenRange, is_transaction: bool) {
        let is_long =
            |writes: &Writes| (is_transaction || writes.has_transaction) && writes.bytes > TRANSACTIONS_BYTES_MAX;
        if self.writes.get(&range.first).is_some_and(is_long) || self.joined_bytes > Some(JOINED_BYTES_MAX) {
            self.end_writes(&range.span());
        }
    }

    /// The writes that one with this dot to this range joins.
    fn writes_to(&mut self, range: WrittenRange, dot: Dot) -> &mut Writes {
        let WrittenRange { first, last } = range;
        if self.writes.get(&first).is_none_or(|writes| writes.last != last || writes.dot.actor != dot.actor) {
            self.end_writes(&range.span());
        }
        let empty = || Writes { last, dot, keys: Vec::new(), removals: Vec::new(), bytes: 0, has_transaction: false };
        let writes = self.writes.entry(first).or_insert_with(empty);
        writes.dot = dot;
        writes
    }

    /// Makes records of the gathered writes that overlap the span, so that they come before its next change.
    fn end_writes(&mut self, span: &Span) {
        let Some(start) = span.start.position() else { return };
        let end = span.end.position().map_or(u64::MAX, |end| end.0);
        let reaching = self.writes.range(..=end).rev().take_while(|(_, writes)| writes.last >= start.0);
        let overlapping = reaching.map(|(first, _)| *first).filter(|first| Border::before(Position(*first)) < span.end);
        let overlapping = overlapping.collect_vec();
        let are_joined = !overlapping.is_empty() && self.joined_bytes.take().is_some();
        let mut ending = if are_joined { self.writes.keys().copied().collect() } else { overlapping }.into_iter();
        while let Some(first) = ending.next() {
            let Writes { last, dot, keys, removals, has_transaction, .. } =
                self.writes.remove(&first).expect("it was just found");
            let (range, keys) = (WrittenRange { first, last }, coalesce(keys));
            // Keys that were merged one by one can leave thousands of stretches. A record for each of them, every
            // few milliseconds, would cost this cell and its links far more than the writes do.
            let pieces = if self.knowledge.stretches_over(range.span()).nth(self.stretches_max).is_some() {
                probe!("a rise over a shattered range is deferred");
                self.deferred.insert((range, dot.actor), dot.sequence);
                let mut written = Spans::new();
                for key in keys.iter().map(|delta| Border::around_key(delta.position, &delta.key)) {
                    let stretches = self.knowledge.stretches_over(key.clone());
                    written.extend(stretches.filter_map(|stretch| overlap(stretch, &range.span())).chain([key]));
                }
                written.iter().flat_map(|span| self.knowledge.pieces(span)).collect()
            } else {
                self.knowledge.pieces(&range.span())
            };
            let first_new = self.records.len();
            self.record(pieces, &Origin::Local, (keys, Removals::new(removals, Vector::default())), |before| {
                before.with(dot)
            });
            if has_transaction {
                for known in [&mut self.transactions].into_iter().chain(are_joined.then_some(&mut self.crossings)) {
                    Arc::make_mut(known).raise(&range.span(), &Vector::from_iter([dot]));
                }
            }
            for (later_count, record) in self.records[first_new..].iter_mut().rev().enumerate() {
                record.has_transaction = has_transaction || are_joined;
                record.is_continued =
                    (has_transaction && later_count > 0) || (are_joined && later_count + ending.len() > 0);
            }
        }
    }

    /// Brings the knowledge level with the log's again.
    fn end_deferred(&mut self) {
        for ((range, actor), sequence) in take(&mut self.deferred) {
            self.raise(&range.span(), Dot { actor, sequence });
        }
    }

    fn raise(&mut self, span: &Span, dot: Dot) {
        self.record(self.knowledge.pieces(span), &Origin::Local, Default::default(), |before| before.with(dot));
    }

    /// Adds a record for each of these stretches of uniform knowledge, which hold all the keys.
    fn record(
        &mut self,
        pieces: Vec<(Span, Vector)>,
        origin: &Origin,
        (mut keys, mut removals): (Vec<KeyDelta>, Removals),
        step: impl Fn(&Vector) -> Vector,
    ) {
        let is_uniform = pieces.len() == 1;
        for (span, before) in pieces {
            let after = step(&before);
            let keys = if is_uniform { take(&mut keys) } else { KeyDelta::all_within(&keys, &span).collect() };
            let removals = if is_uniform { take(&mut removals) } else { removals.between(&span, &before, &after) };
            if after == before && keys.is_empty() {
                continue;
            }
            self.knowledge.set(span.clone(), after.clone());
            let record = Record {
                span,
                origin: if after.retracts_from(&before) { Origin::Retraction } else { origin.clone() },
                before,
                after,
                keys,
                removals,
                has_transaction: false,
                is_continued: false,
            };
            match self.records[self.sealed..].last_mut() {
                Some(last) if continues(last, &record) => {
                    last.span.end = record.span.end;
                    last.keys.extend(record.keys);
                    last.removals.named.extend(record.removals.named);
                }
                _ => self.records.push(record),
            }
        }
    }
}

/// Whether two records are pieces of one frame that can be one record again.
fn continues(earlier: &Record, later: &Record) -> bool {
    /// A fast backlog's pieces would otherwise be copied into one record of many megabytes, again and again.
    const KEYS_MAX: usize = 2048;
    (earlier.keys.len() < KEYS_MAX || !matches!(later.origin, Origin::Frame { swept: true, .. }))
        && matches!(&later.span.start, Border::At { unit, .. } if unit.is_empty())
        && matches!(later.origin, Origin::Frame { .. })
        && earlier.removals.forgotten == later.removals.forgotten
        && earlier.span.end == later.span.start
        && (&earlier.origin, &earlier.before, &earlier.after) == (&later.origin, &later.before, &later.after)
}

/// Sorts deltas that are in the order of their writes, and keeps each item's last state.
fn coalesce(mut deltas: Vec<KeyDelta>) -> Vec<KeyDelta> {
    deltas.sort_by_cached_key(|delta| (delta.position, delta.key.clone()));
    deltas.dedup_by(|later, earlier| {
        let same_key = later.order() == earlier.order();
        if same_key && later.whole {
            std::mem::swap(earlier, later);
        } else if same_key {
            earlier.units.append(&mut later.units);
        }
        same_key
    });
    for delta in deltas.iter_mut().filter(|delta| delta.units.len() > 1) {
        delta.units.sort_by_cached_key(|unit| unit.name.clone());
        delta.units.dedup_by(|later: &mut Unit, earlier| {
            let same_unit = later.name == earlier.name;
            if same_unit {
                earlier.parts.append(&mut later.parts);
            }
            same_unit
        });
        delta.units.iter_mut().filter(|unit| unit.parts.len() > 1).for_each(keep_last_states);
        delta.units.shrink_to_fit();
    }
    deltas.shrink_to_fit();
    deltas
}

/// Sorts parts that are in the order of their writes.
fn keep_last_states(unit: &mut Unit) {
    unit.parts.sort_by(|left, right| left.name.cmp(&right.name));
    unit.parts.dedup_by(|later, earlier| {
        let same_part = later.name == earlier.name;
        if same_part {
            std::mem::swap(earlier, later);
        }
        same_part
    });
    unit.parts.shrink_to_fit();
}

impl Replica {
    /// Adds all that is synced to history and to the published knowledge, and returns whether there was any.
    ///
    /// The less often it is called, the more local writes share a record.
    pub fn publish(&self) -> bool {
        let mut publisher = self.publisher.lock();
        let mut commits = self.log.take_synced();
        let Some(lsn) = commits.last().map(|commit| commit.block.last) else { return false };
        for commit in &mut commits {
            publisher.read(commit).expect("the block was encoded by this process");
        }
        publisher.end_writes(&RING);
        let records = take(&mut publisher.records).into_iter().map(Weighed::from).collect_vec();
        (publisher.position, publisher.sealed) = (publisher.position + records.len() as u64, 0);
        let knowledge = (!records.is_empty()).then(|| Arc::new(publisher.knowledge.clone()));

        let mut history = self.history.write();
        let is_unread = publisher.discards_history && !publisher.is_followed;
        let expelled = history.extend(records, if is_unread { 0 } else { self.config.history_bytes });
        let outdated = knowledge.map(|knowledge| std::mem::replace(&mut history.published.knowledge, knowledge));
        (history.published.lsn, history.published.transactions) = (lsn, publisher.transactions.clone());
        history.published.crossings = publisher.crossings.clone();
        drop(history);
        self.health.announce(Event::Published);
        drop((expelled, outdated));

        let mut tail = self.log.tail.lock();
        commits.into_iter().for_each(|commit| tail.recycle(commit.block, self.config.unpublished_bytes_max));
        self.log.relieve(tail);
        true
    }

    /// Makes history anew from the log, if it no longer reaches back to a store that takes no writes. Nothing else could
    /// then hand over what lies between. Readers find a gap before the new records, and begin again from the store.
    ///
    /// No write-back may be under way.
    pub(crate) fn reread_history(&self, stored: &Stored) -> Result<(), StorageError> {
        let mut publisher = self.publisher.lock();
        let published = self.published();
        if stored.history_position() >= published.history.start || publisher.discards_history {
            return Ok(());
        }
        probe!("history is read back from the log");
        let (start, transactions) = (published.history.end + 1, publisher.transactions.clone());
        let (is_followed, crossings) = (publisher.is_followed, publisher.crossings.clone());
        let mut anew = Publisher { is_followed, transactions, crossings, ..Publisher::default() };
        anew.resume(&self.config, (*stored.knowledge).clone(), start);
        self.log.reread(stored.lsn, published.lsn, |entry| anew.reread_entry(entry))?;
        anew.end_writes(&RING);
        anew.end_deferred();
        anew.records.iter_mut().flat_map(|record| &mut record.keys).try_for_each(|delta| self.redeem(delta))?;
        let records = take(&mut anew.records).into_iter().map(Weighed::from).collect_vec();
        (anew.position, anew.sealed) = (start + records.len() as u64, 0);
        let published = Published { knowledge: Arc::new(anew.knowledge.clone()), history: start..start, ..published };
        self.history.write().keep_whole(published, records);
        stored.set_history_position(start);
        *publisher = anew;
        self.health.announce(Event::Published);
        Ok(())
    }

    /// Whether what is synced should be published without waiting for more: it is much, or keyspace notifications follow it.
    pub fn is_publication_due(&self) -> bool {
        self.log.tail.lock().unpublished_bytes > self.config.unpublished_bytes_max / 32
            || self.has_unpublished_lot()
            || self.publisher.try_lock().is_some_and(|publisher| publisher.is_followed)
    }

    /// Says whether any link may tail history. A cell with no peers saves the work of keeping it.
    pub fn keep_history(&self, keep: bool) {
        self.publisher.lock().discards_history = !keep;
    }

    /// Says whether keyspace notifications read history, whatever links do.
    pub fn follow_history(&self, is_followed: bool) {
        self.publisher.lock().is_followed = is_followed;
    }

    /// Syncs and publishes all that is in the log.
    pub fn settle(&self) -> Result<(), Refusal> {
        self.write_log()?;
        self.publish();
        Ok(())
    }
}
