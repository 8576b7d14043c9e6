//! Feeds: which records of history touch the spans of each link, so that none has to read those that do not.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::task::Waker;

use cellmesh_crdt::{Border, Span, Spans, overlap};
use parking_lot::{Mutex, MutexGuard};
use rangemap::RangeMap;
use smallvec::SmallVec;

use crate::Record;

/// One reader's view of history: see [`Replica::feed`](crate::Replica::feed).
#[derive(Clone, Default)]
pub struct Feed(Arc<Mutex<Unread>>);

struct Unread {
    /// From this position on, each record that touches the spans is among `positions`.
    since: u64,
    positions: VecDeque<u64>,
    /// Whether the reader has been told of a record since it last read.
    is_woken: bool,
    waker: Option<Waker>,
}

impl Default for Unread {
    fn default() -> Self {
        Self { since: u64::MAX, positions: VecDeque::new(), is_woken: false, waker: None }
    }
}

impl Unread {
    fn forget_before(&mut self, position: u64) {
        while let Some(forgotten) = self.positions.pop_front_if(|listed| *listed < position) {
            self.since = self.since.max(forgotten + 1);
        }
    }
}

impl Feed {
    /// Sets what is woken by the first record after [`Self::arm`]. It is called under locks.
    pub fn set_waker(&self, waker: Waker) {
        self.0.lock().waker = Some(waker);
    }

    /// Has the next record wake the reader. Call it before reading.
    pub fn arm(&self) {
        self.0.lock().is_woken = false;
    }

    /// How many records it lists.
    pub fn count(&self) -> usize {
        self.0.lock().positions.len()
    }

    /// The position of the oldest of them.
    pub fn oldest(&self) -> Option<u64> {
        self.0.lock().positions.front().copied()
    }

    /// Forgets the records before a position, which the reader has taken or does not need.
    pub fn note_read(&self, position: u64) {
        self.0.lock().forget_before(position);
    }

    /// The next positions to read, and the one after them from which the reader goes on.
    pub(crate) fn positions(&self, from: u64, count_max: usize, end: u64) -> (Vec<u64>, u64) {
        let unread = self.0.lock();
        if from < unread.since {
            let next = from.saturating_add(count_max as u64).min(unread.since).min(end).max(from);
            return ((from..next).collect(), next);
        }
        let mut listed = unread.positions.range(unread.positions.partition_point(|listed| *listed < from)..).copied();
        (listed.by_ref().take(count_max).collect(), listed.next().unwrap_or(end.max(from)))
    }
}

/// All feeds of a replica.
#[derive(Default)]
pub(crate) struct Feeds {
    by_number: BTreeMap<u64, (Weak<Mutex<Unread>>, Spans)>,
    numbers_at: RangeMap<Border, SmallVec<[u64; 4]>>,
    /// The feeds of the records of one transaction.
    touched: Vec<u64>,
}

impl Feeds {
    /// `end` is the position of the next record.
    pub fn set(&mut self, feed: &Feed, spans: &Spans, end: u64) {
        let own = Arc::downgrade(&feed.0);
        let is_gone = |_: &u64, (other, _): &mut (Weak<_>, Spans)| other.strong_count() == 0 || other.ptr_eq(&own);
        for (gone, (_, spans)) in Vec::from_iter(self.by_number.extract_if(.., is_gone)) {
            spans.iter().for_each(|span| self.change(span, |numbers| numbers.retain(|number| *number != gone)));
        }
        let number = self.by_number.last_key_value().map_or(0, |(last, _)| last + 1);
        spans.iter().for_each(|span| self.change(span, |numbers| numbers.push(number)));
        self.by_number.insert(number, (own, spans.clone()));
        feed.0.lock().since = end;
    }

    fn change(&mut self, span: &Span, change: impl Fn(&mut SmallVec<[u64; 4]>)) {
        let listed = self.numbers_at.overlapping(span).filter_map(|(at, all)| Some((overlap(at, span)?, all.clone())));
        let unlisted = self.numbers_at.gaps(span).map(|gap| (gap, SmallVec::new()));
        for (piece, mut numbers) in Vec::from_iter(listed.chain(unlisted)) {
            change(&mut numbers);
            if numbers.is_empty() { self.numbers_at.remove(piece) } else { self.numbers_at.insert(piece, numbers) }
        }
    }

    /// Lists a new record with the feeds that it touches, or whose last record it ends. History now starts at `start`.
    pub fn add(&mut self, record: &Record, position: u64, start: u64) {
        self.touched.extend(self.numbers_at.overlapping(&record.span).flat_map(|(_, numbers)| numbers));
        self.touched.sort_unstable();
        self.touched.dedup();
        for feed in self.touched.iter().filter_map(|number| self.by_number.get(number)?.0.upgrade()) {
            let mut unread = feed.lock();
            unread.forget_before(start);
            unread.positions.push_back(position);
            wake(unread);
        }
        if !record.is_continued {
            self.touched.clear();
        }
    }

    /// Has each reader find that history begins anew at this position.
    pub fn restart(&self, start: u64) {
        for feed in self.by_number.values().filter_map(|(feed, _)| feed.upgrade()) {
            let mut unread = feed.lock();
            (unread.since, unread.positions) = (start, VecDeque::new());
            wake(unread);
        }
    }
}

fn wake(mut unread: MutexGuard<Unread>) {
    let waker = if std::mem::replace(&mut unread.is_woken, true) { None } else { unread.waker.clone() };
    drop(unread);
    waker.into_iter().for_each(Waker::wake);
}
