//! All that one home lacks of one key, made by another so that it can pass their link's backlog.
//!
//! It is merged at once, which cuts the knowledge around the key until the backlog has passed there.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Border, Dot, Frame, KeyDelta, Now, Position, Span, Spans, Vector, Version, probe};
use cellmesh_replica::{Lsn, Origin, Record, Refusal, Replica};
use cellmesh_sync::fetch;

use crate::ReadAhead;
use crate::overlay::{Fetched, SOURCE, bare, versions};
use crate::wire::{Change, Excerpt, ExcerptContent};

/// A key with more news is fetched as frames.
const BYTES_MAX: usize = 256 << 10;
/// History is read in pages of this many records. Beyond the first, a small key's whole state is cheaper.
const PAGE_RECORDS: u64 = 2048;
/// Transactions are looked for in no more records than these.
const JOINED_RECORDS_MAX: usize = 1 << 15;
/// A replica whose knowledge has this many stretches takes no excerpt that would add more.
const STRETCHES_MAX: usize = 1 << 14;

/// Makes the excerpts of one moment.
pub struct Excerpts<'a> {
    ahead: &'a ReadAhead,
    /// The last of history, from its end back to this position.
    records: Vec<Arc<Record>>,
    from: u64,
}

impl Excerpts<'_> {
    /// What brings a home that knows `base` of the key up to `need` at least, and the place in the log that it must wait for.
    ///
    /// There is none for a large key that history does not reach back for. A base that `is_guess` is worth only a short look at history.
    pub fn make(&mut self, key: &Blob, [base, need]: [&Vector; 2], is_guess: bool, now: Now) -> Option<(Blob, Lsn)> {
        let (replica, span) = (&*self.ahead.overlay.replica, Border::around_key(Position::of(key), key));
        let (content, upto, lsn) = self
            .changes(&span, base, PAGE_RECORDS as usize)
            .or_else(|| {
                (!is_guess).then(|| self.state(key, base, now).or_else(|| self.changes(&span, base, usize::MAX)))?
            })
            .filter(|(_, upto, _)| upto.covers(need) && !upto.retracts_from(base) && !base.retracts_from(upto))?;
        let outline = Frame { upto, ..bare(key.clone(), base.clone()) };
        let receipts = fetch::receipts_for_home(&outline, BYTES_MAX, replica)?;
        let closings = replica.closings_between(&span, base, &outline.upto);
        let excerpt = Excerpt { base: outline.base, upto: outline.upto, content, receipts, closings };
        let bytes = postcard::to_stdvec(&excerpt).expect("a key is plain data");
        (bytes.len() <= 2 * BYTES_MAX).then(|| (bytes.into(), lsn))
    }

    /// The keys in a span that this run's transactions join to these, directly or not, where a home lacks those transactions.
    /// Each has the last write that it needs. There are none if there would be more than `count_max`.
    ///
    /// The home has `confirmed` all over the span, and `knows` more of some keys.
    pub fn joined(
        &mut self,
        keys: &[&Blob],
        span: &Span,
        (confirmed, knows): (&Vector, impl Fn(&Blob, Dot) -> bool),
        count_max: usize,
    ) -> BTreeMap<Blob, Dot> {
        let replica = &self.ahead.overlay.replica;
        let actor = replica.actor();
        let last = Dot { actor, sequence: replica.published().transactions.most(span).get(actor) };
        if keys.iter().all(|key| knows(key, last)) {
            return BTreeMap::new();
        }
        // A record's writes count as one transaction. So do those of the records that it goes on in.
        let mut transactions = Vec::<Vec<(Blob, Dot)>>::new();
        for index in 0..JOINED_RECORDS_MAX {
            let Some(record) = self.record(index) else { break };
            let dot = Dot { actor, sequence: record.after.get(actor) };
            if record.has_transaction && !record.is_continued {
                transactions.push(Vec::new());
            }
            if let Some(writes) = transactions.last_mut().filter(|_| record.has_transaction) {
                writes.extend(KeyDelta::reaching(&record.keys, span).map(|delta| (delta.key.clone(), dot)));
            }
            if record.span.start <= span.start && span.end <= record.span.end && confirmed.covers(&record.before) {
                break;
            }
        }
        let mut by_key = BTreeMap::<&Blob, Vec<usize>>::new();
        for (index, writes) in transactions.iter().enumerate() {
            let lacked = writes.iter().filter(|(key, dot)| !knows(key, *dot));
            lacked.for_each(|(key, _)| by_key.entry(key).or_default().push(index));
        }
        let (mut joined, mut open) = (BTreeMap::<Blob, Dot>::new(), keys.to_vec());
        let mut left = Vec::from_iter(transactions.iter().map(Some));
        while let Some(key) = open.pop() {
            for (key, dot) in by_key.remove(key).into_iter().flatten().filter_map(|at| left[at].take()).flatten() {
                joined.entry(key.clone()).and_modify(|last| *last = *dot.max(last)).or_insert(*dot);
                open.push(key);
            }
            if joined.len() > count_max {
                probe!("ahead: too many keys are joined to pass a backlog together");
                return BTreeMap::new();
            }
        }
        joined
    }

    fn state(&self, key: &Blob, base: &Vector, now: Now) -> Option<(ExcerptContent, Vector, Lsn)> {
        let Frame { upto, mut keys, .. } = self.ahead.overlay.look(key, now)?.for_peer(base.clone());
        Some((ExcerptContent::State(keys.pop()?.units.into_vec()), upto, self.ahead.overlay.replica.appended()))
    }

    /// What the last records did to the key, if no more than so many lie beyond `base`.
    fn changes(&mut self, span: &Span, base: &Vector, count_max: usize) -> Option<(ExcerptContent, Vector, Lsn)> {
        let (mut changes, mut last, mut bytes) = (Vec::new(), None, 0);
        for index in 0..count_max {
            let record = self.record(index)?;
            if record.span.end <= span.start || span.end <= record.span.start {
                continue;
            }
            let has_all_of_key = record.span.start <= span.start && span.end <= record.span.end;
            (has_all_of_key && matches!(record.origin, Origin::Local | Origin::Frame { .. })).then_some(())?;
            let Frame { upto, swept, keys, removals, .. } = record.frame(span.clone());
            bytes += keys.iter().map(KeyDelta::content_bytes).sum::<usize>();
            let is_sound = !keys.iter().flat_map(|delta| versions(&delta.units)).any(Version::is_lost);
            (is_sound && bytes <= BYTES_MAX).then_some(())?;
            last.get_or_insert_with(|| upto.clone());
            if !keys.is_empty() || !removals.is_empty() {
                changes.push(Change { upto, swept, keys, removals });
            }
            if base.covers(&record.before) {
                changes.reverse();
                return Some((ExcerptContent::Changes(record.before.clone(), changes), last?, Lsn::default()));
            }
        }
        None
    }

    fn record(&mut self, index: usize) -> Option<&Record> {
        if index == self.records.len() {
            let replica = &self.ahead.overlay.replica;
            let count = self.from.checked_sub(replica.published().history.start)?.min(PAGE_RECORDS);
            self.records.extend(replica.history(self.from - count, count as usize)?.into_iter().rev());
            self.from -= count;
        }
        self.records.get(index).map(|record| &**record)
    }
}

impl ReadAhead {
    /// Begins to make excerpts of what is published now. That may read the disk.
    pub fn excerpts(&self) -> Excerpts<'_> {
        Excerpts { ahead: self, records: Vec::new(), from: self.overlay.replica.published().history.end }
    }

    /// Merges what has been fetched of a key for which no excerpt can be made.
    pub fn merge_fetched(&self, key: &[u8], now: Now) -> Result<(), Refusal> {
        self.overlay.merge(key, now)
    }

    /// Whether the replica has room for an excerpt of a key and all that it builds on, or needs it no longer.
    pub fn takes_excerpt(&self, key: &Blob, excerpt: &[u8]) -> bool {
        let (replica, span) = (&*self.overlay.replica, Border::around_key(Position::of(key), key));
        // An excerpt begins with these two.
        postcard::take_from_bytes::<(Vector, Vector)>(excerpt).is_ok_and(|((base, upto), _)| {
            let known = replica.latest(&span).0;
            known.covers(&span, &upto) || (known.covers(&span, &base) && has_room_for(&span, replica))
        })
    }

    /// Merges a core cell's excerpt of a key. The replica's knowledge says how far that has worked.
    pub fn merge_excerpt(&self, key: &Blob, excerpt: &[u8], now: Now) -> Result<(), Refusal> {
        let (replica, span) = (&*self.overlay.replica, Border::around_key(Position::of(key), key));
        let Ok(Excerpt { base, upto, content, receipts, closings }) = postcard::from_bytes(excerpt) else {
            return Ok(());
        };
        if !self.takes_excerpt(key, excerpt) || replica.latest(&span).0.covers(&span, &upto) {
            return Ok(());
        }
        probe!("ahead: a key passes a backlog between homes");
        replica.add_closings(&closings)?;
        let position = || Spans::from_iter([Border::around(Position::of(key)..=Position::of(key))]);
        fetch::save_receipts_in(receipts, position, replica, now).then_some(()).ok_or(Refusal::Busy)?;
        let (mut reached, changes) = match content {
            ExcerptContent::Changes(from, changes) => (from, changes),
            ExcerptContent::State(units) => {
                return self.overlay.merge_gift(&Fetched::new(key.clone(), base, upto, units), SOURCE, now).map(drop);
            }
        };
        // Nothing touched the key between two changes.
        for Change { upto, swept, keys, removals } in changes {
            let base = std::mem::replace(&mut reached, upto.clone());
            replica.accept(&Frame { span: span.clone(), base, upto, swept, keys, removals }, SOURCE, now)?;
        }
        replica.accept(&Frame::rise(span, reached, upto), SOURCE, now).map(drop)
    }
}

fn has_room_for(key: &Span, replica: &Replica) -> bool {
    let known = replica.published().knowledge;
    known.stretch_count() < STRETCHES_MAX || known.stretches_over(key.clone()).next() == Some(key)
}
