//! Follows the replica's history, and turns it into frames.
//!
//! Records are taken when the window closes, or once they grow old, whatever the link can carry. History is shared, and a busy
//! cell turns it over in a moment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, Frame, KeyDelta, RING, Span, Spans, Vector, overlap, probe};
use cellmesh_replica::{Feed, Origin, Record, Replica, Source, Weighed};
use itertools::Itertools;
use parking_lot::Mutex;
use rangemap::RangeMap;

use super::aside::Aside;
use super::busy::BusyRanges;
use super::crowd::SharedWindow;
use super::deferred::{Deferrals, Deferred, Kind, Waiting};
use super::queue::{Cutting, Mark, Queue};
use super::swept::{Bulk, Forgotten};
use super::traffic::Taken;
use super::window::Window;
use crate::budget::Share;
use crate::far_end::FarEnd;
use crate::spans::{Priorities, entries_within, is_inside_key};
use crate::{Config, weight};

type WindowsBySpan = BTreeMap<(Border, Border), Vec<Arc<SharedWindow>>>;

pub(super) struct Tail {
    source: Source,
    peer: Arc<Mutex<FarEnd>>,
    pub feed: Feed,
    /// For each span that is followed, the position of the next record to take.
    cursors: RangeMap<Border, u64>,
    /// Whether the last reading ended for want of room.
    pub has_stopped_short: bool,
    pub deferred: Deferrals,
    window: Window,
    /// What its runs may keep, and what may be deferred without a crowd.
    run_weight_max: usize,
    forgotten: Forgotten,
    bulk: Bulk,
    busy: BusyRanges,
    /// That of the open window's frames.
    cutting: Cutting,
    /// Whether the next record may have the rest of a transaction, so that the window must stay open for it.
    is_in_transaction: bool,
    pub aside: Aside,
    pub queue: Queue,
    pub priorities: Priorities,
    pub taken: Taken,
    /// Whether chunks come a lot at a time, and whether it has queued any since it was last asked.
    pub takes_lots: bool,
    pub has_new_chunks: bool,
}

impl Tail {
    pub fn new(source: Source, peer: Arc<Mutex<FarEnd>>, feed: Feed) -> Self {
        let (cursors, window, cutting, queue, priorities, taken) = Default::default();
        Self {
            source,
            peer,
            feed,
            cursors,
            has_stopped_short: false,
            deferred: Deferrals::default(),
            window,
            run_weight_max: 0,
            forgotten: Forgotten::default(),
            bulk: Bulk::default(),
            busy: BusyRanges::default(),
            cutting,
            is_in_transaction: false,
            aside: Aside::default(),
            takes_lots: false,
            has_new_chunks: false,
            queue,
            priorities,
            taken,
        }
    }

    pub fn weight(&self) -> usize {
        self.window_weight() + self.queue.weight()
    }

    pub fn window_weight(&self) -> usize {
        self.window.weight() + self.deferred.weight()
    }

    pub fn has_open_window(&self) -> bool {
        !self.window.is_empty() || self.deferred.weight() > 0
    }

    /// The position of the next record that any span needs.
    pub fn cursor(&self) -> Option<u64> {
        self.cursors.iter().map(|(_, cursor)| *cursor).min()
    }

    /// Follows a span from this position on. The peer must cover the state just before it.
    pub fn follow(&mut self, span: Span, position: u64) {
        self.stop_deferring(&span);
        self.cursors.insert(span, position);
    }

    /// Stops following a span, and forgets what was not yet sent of it.
    pub fn abandon(&mut self, span: &Span) {
        self.stop_deferring(span);
        self.cursors.remove(span.clone());
        self.window.take(span);
        self.forgotten.mark(span, Vec::new());
        self.queue.discard(span);
        self.busy.forget(span);
    }

    /// The same for all that is followed of the span and of the keys that it cuts. Returns that.
    pub fn abandon_with_cut_keys(&mut self, span: &Span) -> Vec<Span> {
        let followed = entries_within(&self.cursors, &Border::around_cut_keys(span));
        followed.into_iter().map(|(span, _)| span).inspect(|span| self.abandon(span)).collect()
    }

    /// Notes a span whose frame crosses in pieces, before it is abandoned.
    pub fn set_aside(&mut self, span: &Span) {
        if self.cutting == Cutting::Avoided {
            self.close_window();
        }
        self.aside.add(span, self.queue.with_transactions());
    }

    /// What it follows of the spans whose queued frames must be read again, since they lack a half of a transaction.
    pub fn take_torn(&mut self) -> Vec<Span> {
        if !self.aside.take_is_torn() {
            return Vec::new();
        }
        self.close_window();
        let spans = Spans::from_iter(self.queue.with_transactions().map(|frame| frame.span.clone()));
        spans.iter().flat_map(|span| entries_within(&self.cursors, span)).map(|(span, _)| span).collect()
    }

    /// Follows the spans of the next transactions no further, if one of their keys is set aside.
    fn wait_with_aside(&mut self, records: &[(u64, Weighed)]) {
        let count = records.iter().position(|(_, it)| !it.record.is_continued).map_or(records.len(), |last| last + 1);
        if !records[..count].iter().any(|(_, it)| self.aside.has_key_of(&it.record)) {
            return;
        }
        for (position, Weighed { record, .. }) in &records[..count] {
            for (span, _) in entries_within(&self.cursors, &record.span).into_iter().filter(|it| it.1 <= *position) {
                probe!("sync: a transaction waits with a key that is set aside");
                self.cursors.remove(span.clone());
                self.aside.hold(span);
            }
        }
    }

    pub fn close_window(&mut self) {
        self.close_window_over(&RING);
    }

    pub fn close_window_except(&mut self, resting: &Spans) {
        resting.gaps(&RING).for_each(|span| self.close_window_over(&span));
    }

    /// Closes it, except over [busy ranges](super::busy) that lag. One that is full or has transactions closes whole.
    pub fn close_window_between_homes(&mut self, is_full: bool, config: &Config, round_trip: Duration, now: Duration) {
        let mut resting = self.busy.resting(&self.peer.lock().confirmed, round_trip, now);
        (is_full || self.cutting == Cutting::Avoided).then(|| resting.clear());
        let mark = self.queue.mark();
        self.close_window_except(&resting);
        let followed = |frame: &Frame| self.cursors.get_key_value(&frame.span.start).map(|(span, _)| span);
        for (span, frames) in &self.queue.frames_since(&mark).chunk_by(|(frame, _)| followed(frame)) {
            span.inspect(|span| self.busy.note_window(span, &Vec::from_iter(frames), config, now));
        }
    }

    /// About what each followed span's windows will take on the wire, of those that were queued since the mark.
    pub fn window_bytes_since(&self, mark: &Mark, bytes_per_weight: f64) -> Vec<(Span, usize)> {
        let mut sums = BTreeMap::<&Border, (Span, usize)>::new();
        for (span, bytes) in self.queue.windows_since(mark, bytes_per_weight) {
            if let Some((followed, _)) = self.cursors.get_key_value(&span.start) {
                sums.entry(&followed.start).or_insert_with(|| (followed.clone(), 0)).1 += bytes;
            }
        }
        sums.into_values().collect()
    }

    fn close_window_over(&mut self, span: &Span) {
        let frames = self.forgotten.mark(span, self.window.take(span));
        self.queue.push_window(frames, self.cutting, &self.priorities);
        if self.window.is_empty() {
            self.cutting = Cutting::Allowed;
        }
    }

    /// A window's frames are in the order of their keys. So one with transactions closes while a batch can hold it.
    fn keep_transactions_whole(&mut self, record: &Record, config: &Config) {
        if record.has_transaction || self.cutting == Cutting::Avoided {
            let weight = self.window.weight() + record.keys.iter().map(weight::of_key).sum::<usize>();
            if weight > config.transactions_bytes_max && !self.is_in_transaction {
                self.close_window();
            }
            if record.has_transaction {
                self.cutting = Cutting::Avoided;
            }
        }
    }

    /// Takes new records, until it holds `weight_max`. Returns the spans that it can follow no longer.
    pub fn read(&mut self, replica: &Replica, config: &Config, weight_max: usize, share: &Share) -> Vec<Span> {
        self.feed.arm();
        (self.has_stopped_short, self.run_weight_max) = (false, weight_max / 4);
        let may_share = config.is_to_holder && !config.keeps_transactions_whole;
        let share = may_share.then_some(share);
        let (mut lost, head) = (Vec::new(), replica.published().history.end);
        while let Some(from) = self.cursor().filter(|from| *from < head) {
            let Some((records, mut reached)) = replica.read_feed(&self.feed, from, config.records_per_read) else {
                probe!("sync: history ran out under a tail");
                let behind = self.spans_before(from + 1);
                behind.iter().for_each(|span| self.abandon(span));
                lost.extend(behind);
                continue;
            };
            for (index, &(position, ref weighed @ Weighed { ref record, .. })) in records.iter().enumerate() {
                if self.weight() >= weight_max && !self.is_in_transaction {
                    (reached, self.has_stopped_short) = (position, true);
                    break;
                }
                if record.has_transaction && !self.aside.is_empty() {
                    self.wait_with_aside(&records[index..]);
                }
                let is_bulk = self.bulk.takes(record, config.batch_bytes_min);
                for (span, cursor) in entries_within(&self.cursors, &record.span) {
                    if cursor <= position && config.keeps_transactions_whole {
                        self.keep_transactions_whole(record, config);
                        self.is_in_transaction = record.has_transaction;
                    }
                    let weight_before = self.weight();
                    let is_followed =
                        cursor > position || self.take((position, weighed), &span, is_bulk, share, weight_max);
                    self.taken.count(&record.origin, self.weight().saturating_sub(weight_before), is_followed);
                    if !is_followed {
                        self.abandon(&span);
                        lost.push(span);
                    }
                }
                self.is_in_transaction &= record.is_continued;
            }
            self.taken.record_count += reached - from;
            if reached == from {
                break;
            }
            self.spans_before(reached).into_iter().for_each(|span| self.cursors.insert(span, reached));
        }
        self.feed.note_read(self.cursor().unwrap_or(head));
        lost
    }

    fn spans_before(&self, position: u64) -> Vec<Span> {
        self.cursors.iter().filter(|(_, cursor)| **cursor < position).map(|(span, _)| span.clone()).collect()
    }

    /// Takes the part of a record that lies in the span. Returns whether the span can still be followed.
    ///
    /// It comes with the link's share of the budget if the link may share windows.
    fn take(
        &mut self,
        (position, weighed @ Weighed { record, .. }): (u64, &Weighed),
        span: &Span,
        is_bulk: bool,
        share: Option<&Share>,
        weight_max: usize,
    ) -> bool {
        let their_upto = self.their_upto(record);
        // A peer that was restored, or has dropped the span, has forgotten its own frames and needs them back.
        let echo = their_upto.filter(|upto| self.peer.lock().confirmed.covers(span, upto));
        if their_upto != echo {
            probe!("sync: the peer forgot its own frame");
        }
        let kind = match &record.origin {
            Origin::Drop | Origin::Retraction | Origin::Ingested => return false,
            // A backlog's chunk is a window by itself, and the peer's own is an empty one.
            _ if is_bulk && echo.is_some() => {
                self.stop_deferring(span);
                self.close_window_over(span);
                return true;
            }
            _ if is_bulk && self.weight() >= weight_max / 8 * if self.takes_lots { 7 } else { 4 } => {
                // Chunks come faster than this link carries them. Sweeping them later spares the other spans.
                probe!("sync: a chunk was left for a later sweep");
                return false;
            }
            _ if is_bulk => Kind::Bulk,
            _ if echo.is_some() => Kind::Echo,
            _ => Kind::News,
        };
        if !share.is_some_and(|share| self.defer((position, weighed), span, kind, share)) {
            self.stop_deferring(span);
            self.add(record, span, kind);
        }
        true
    }

    /// What the record's frame reached, if that came from the peer.
    fn their_upto<'a>(&self, record: &'a Record) -> Option<&'a Vector> {
        match &record.origin {
            Origin::Frame { source, upto, .. } if *source == self.source => Some(upto),
            _ => None,
        }
    }

    /// Adds the part of a record that lies in the span to the link's own window.
    fn add(&mut self, record: &Arc<Record>, span: &Span, kind: Kind) {
        match kind {
            Kind::News => {
                self.forgotten.add(record, span);
                self.window.add(record, span, None, self.run_weight_max);
            }
            Kind::Echo => {
                // An echo raises the base, and the peer looks for unnamed removals only above that.
                self.forgotten.within(span).iter().for_each(|span| self.close_window_over(span));
                self.window.add(record, span, self.their_upto(record), self.run_weight_max);
            }
            Kind::Bulk => {
                probe!("sync: a chunk was passed on");
                self.has_new_chunks = true;
                self.close_window_over(span);
                self.queue.push(record.frame(span.clone()), Cutting::Allowed, &self.priorities);
            }
            Kind::Sent => {}
        }
    }

    /// Keeps the record with the others of all that is followed around the piece, if a shared window may come of them.
    fn defer(
        &mut self,
        (position, Weighed { record, item_bytes, .. }): (u64, &Weighed),
        piece: &Span,
        kind: Kind,
        share: &Share,
    ) -> bool {
        let span = self.cursors.get_key_value(&piece.start).expect("the piece is followed").0.clone();
        let is_in_crowd = self.deferred.of(&span).map(|deferred| deferred.is_in_crowd);
        let (has_room, gain) = (self.deferred.weight() <= self.run_weight_max, share.crowds().gain(&span));
        let is_deferred = match (kind, is_in_crowd) {
            (Kind::Bulk, _) if is_inside_key(&record.span.start) || is_inside_key(&record.span.end) => false,
            (_, Some(true)) => true,
            (Kind::Bulk, _) => has_room && gain.is_some(),
            _ if gain > Some(1) => true,
            (Kind::News, _) | (Kind::Echo, Some(false)) => has_room,
            _ => false,
        };
        if is_deferred {
            is_in_crowd.is_none().then(|| self.stop_deferring(&span));
            let weight = match record.span == *piece {
                true => *item_bytes,
                false => KeyDelta::reaching(&record.keys, piece).map(weight::of_key).sum(),
            };
            let (weight, record) = (weight.max(1), record.clone());
            let charge = weight.div_ceil(gain.filter(|_| kind != Kind::Bulk).unwrap_or(1));
            self.deferred.push(&span, Waiting { position, record, weight, charge, kind });
        }
        is_deferred
    }

    /// Adds all that is deferred of the span, and with it, to the link's own window.
    fn stop_deferring(&mut self, span: &Span) {
        self.deferred.take(span).iter().for_each(|deferred| self.add_all(&deferred.records, &deferred.span));
    }

    fn add_all<'a>(&mut self, records: impl IntoIterator<Item = &'a Waiting>, span: &Span) {
        for Waiting { record, kind, .. } in records {
            self.add(record, &overlap(span, &record.span).expect("it was deferred for touching the span"), *kind);
        }
    }

    /// Queues the windows of each span's crowd. What came after a crowd's last window waits for the next, and so does all of a resting
    /// span. The other spans' records go to the link's own window, unless that is left to [`Self::hurry_deferred`].
    pub fn close_deferred(
        &mut self,
        (crowds, resting): (&WindowsBySpan, &Spans),
        is_hurried: bool,
        wire_bytes_max: usize,
        config: &Config,
    ) {
        for mut deferred in self.deferred.take(&RING) {
            if resting.overlaps(&deferred.span) {
                probe!("sync: a span rested on a full line");
                self.deferred.put_back(Deferred { is_in_crowd: false, ..deferred });
            } else if let Some(windows) = crowds.get(&(deferred.span.start.clone(), deferred.span.end.clone())) {
                windows.iter().for_each(|window| self.take_part(&mut deferred, window, wire_bytes_max, config));
                self.deferred.put_back(Deferred { is_in_crowd: true, ..deferred });
            } else if is_hurried {
                self.deferred.put_back(deferred);
            } else {
                self.add_all(&deferred.records, &deferred.span);
            }
        }
    }

    /// Adds all that still waits to the link's own window. A crowd's records stay if they are few, so that the link can make its next.
    pub fn hurry_deferred(&mut self, config: &Config) {
        for mut deferred in self.deferred.take(&RING) {
            self.add_all(&deferred.records, &deferred.span);
            deferred.records.iter_mut().for_each(|waiting| waiting.kind = Kind::Sent);
            let stays = deferred.is_in_crowd && deferred.weight() < config.sharing.window_bytes_min;
            stays.then(|| self.deferred.put_back(deferred));
        }
    }

    /// Sends the records up to the end of a shared window, in that window if it suits the link.
    fn take_part(&mut self, deferred: &mut Deferred, window: &SharedWindow, wire_bytes_max: usize, config: &Config) {
        let (span, is_whole) = (deferred.span.clone(), deferred.from <= window.positions.start);
        self.add_all(&deferred.take_before(window.positions.start), &span);
        let records = deferred.take_before(window.positions.end);
        let weight_of = |kind| records.iter().filter(|it| it.kind == kind).map(|it| it.weight).sum::<usize>() as f64;
        let (new, echoed) = (weight_of(Kind::News) + weight_of(Kind::Bulk), weight_of(Kind::Echo));
        let is_nearly = |all: f64| new >= all * (1.0 - config.sharing.repeated_share_max);
        let has_all_use = is_whole && is_nearly(new + echoed + weight_of(Kind::Sent));
        let made = match new > 0.0 && is_nearly(new + echoed) {
            true if has_all_use => window.make(&span, &records, config),
            // Where the same items keep changing, a part of the records lists about as much as all do.
            true => window.made().filter(|made| is_nearly(made.weight as f64)),
            false => None,
        };
        match made.filter(|made| made.batches.iter().map(|it| it.listing.bytes.len()).sum::<usize>() <= wire_bytes_max)
        {
            Some(made) => {
                probe!("sync: a link took a shared window");
                if !is_whole {
                    probe!("sync: a link took a shared window that began before its records");
                }
                self.close_window_over(&span);
                made.batches.iter().for_each(|batch| self.queue.push_shared(batch.clone(), &self.priorities));
            }
            None => self.add_all(&records, &span),
        }
    }
}
