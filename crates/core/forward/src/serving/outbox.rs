//! The answers to a peer. Each message says what the replica knew when it answered, and leaves once that is on disk.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Border, Dot, Knowledge, Now, Position, Span, Spans, overlap};
use cellmesh_replica::{Lsn, Replica};
use itertools::Itertools;

use crate::wire::{self, Item};
use crate::{Answer, Table};

/// A range with more stretches of knowledge is not reported whole.
const STRETCHES_MAX: usize = 64;
/// Short messages let both cells work at the same time.
const ANSWERS_MAX: usize = 128;
const MESSAGE_BYTES_MAX: usize = 256 << 10;
const UNSENT_BYTES_MAX: usize = 1 << 20;

/// The answers that will share one message.
#[derive(Default)]
pub struct Batch {
    /// Each with the number of its ask.
    pub answers: Vec<(u64, Answer)>,
    /// Where the state that they show lies.
    pub positions: Vec<Position>,
    /// What they may show of keys that were read ahead.
    pub fetched: Knowledge,
    /// The place in the log that they wait for.
    pub lsn: Lsn,
    /// Whether some answer may show more than the log holds up to `lsn`.
    pub shows_more: bool,
    /// Whether some answer shows more keys than those at `positions`.
    pub has_walked: bool,
    /// The start of the message, with the replies so far.
    message: Vec<u8>,
    bytes_max: usize,
}

impl Batch {
    /// Writes a reply into the message, and returns its answer.
    #[inline]
    pub fn reply(&mut self, dot: Option<Dot>, write: impl FnOnce(&mut Vec<u8>)) -> Answer {
        let start = self.message.len();
        write(&mut self.message);
        Answer::Done { reply_bytes: self.message.len() - start, dot }
    }

    /// Whether it takes no more answers.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.message.len() >= self.bytes_max || self.answers.len() >= ANSWERS_MAX
    }
}

/// The unsent messages of one link, or of some of its streams.
pub struct Outbox {
    disk_wait: Duration,
    /// The join of all its reports.
    reported: Knowledge,
    unsent: VecDeque<Unsent>,
    unsent_bytes: usize,
    /// The mean size of the last message's answers. The next are likely as large.
    answer_bytes: usize,
    message_bytes_max: usize,
}

struct Unsent {
    message: Vec<u8>,
    /// The place in the log that it waits for.
    lsn: Lsn,
    overdue_at: Duration,
}

impl Outbox {
    /// An outbox whose messages are overdue once they have waited this long for the log.
    pub fn new(disk_wait: Duration) -> Self {
        let (reported, unsent, unsent_bytes, answer_bytes) = Default::default();
        Self { disk_wait, reported, unsent, unsent_bytes, answer_bytes, message_bytes_max: MESSAGE_BYTES_MAX }
    }

    /// Ends the next batches at this size, if that is below the usual.
    pub fn limit_messages(&mut self, bytes: usize) {
        self.message_bytes_max = bytes.min(MESSAGE_BYTES_MAX);
    }

    /// Whether another batch may be made.
    pub fn has_room(&self) -> bool {
        self.unsent_bytes < UNSENT_BYTES_MAX
    }

    /// Starts a batch for up to this many answers.
    pub fn start(&self, ask_count: usize) -> Batch {
        let bytes_max = self.message_bytes_max;
        let expected_bytes = (ask_count.min(ANSWERS_MAX) * self.answer_bytes).min(bytes_max);
        Batch { message: wire::start_answers(expected_bytes * 9 / 8), bytes_max, ..Batch::default() }
    }

    /// Makes the batch a message.
    pub fn seal(&mut self, mut batch: Batch, replica: &Replica, table: &Table, reads_ahead: bool, now: Now) {
        let (mut message, count) = (std::mem::take(&mut batch.message), batch.answers.len());
        if count == 0 {
            return;
        }
        wire::end_replies(&mut message);
        wire::push(&mut message, &Item::from(now));
        let spans = self.spans_to_report(&batch, replica, table, reads_ahead);
        if let Some((report, lsn)) = self.report(&batch, spans, replica) {
            batch.lsn = batch.lsn.max(lsn);
            wire::push(&mut message, &Item::Report(report));
        }
        for (number, answer) in batch.answers {
            wire::push(&mut message, &Item::Answer(number, answer));
        }
        self.answer_bytes = message.len() / count;
        if message.capacity() / 4 > message.len() {
            message.shrink_to_fit();
        }
        self.unsent_bytes += message.len();
        self.unsent.push_back(Unsent { message, lsn: batch.lsn, overdue_at: now.uptime + self.disk_wait });
    }

    /// The next message, if the log is synced far enough.
    pub fn pop(&mut self, synced: Lsn) -> Option<Vec<u8>> {
        let Unsent { message, .. } = self.unsent.pop_front_if(|next| next.lsn <= synced)?;
        self.unsent_bytes -= message.len();
        Some(message)
    }

    /// The place in the log that the next message waits for.
    pub fn awaited_lsn(&self) -> Option<Lsn> {
        self.unsent.front().map(|next| next.lsn)
    }

    /// The uptime at which a message will have waited too long for the log.
    pub fn overdue_at(&self, synced: Lsn) -> Option<Duration> {
        self.unsent.iter().find(|unsent| unsent.lsn > synced).map(|unsent| unsent.overdue_at)
    }

    /// The ranges of the answers. Reading ahead can cut one into thousands of stretches, and then only theirs are told.
    fn spans_to_report(&self, batch: &Batch, replica: &Replica, table: &Table, reads_ahead: bool) -> Vec<Span> {
        let mut spans = Vec::new();
        for (index, positions) in &batch.positions.iter().sorted_unstable().chunk_by(|at| table.index_of(**at)) {
            let range = table.stretch(index).span();
            let is_cut_up =
                |knowledge: &Knowledge| knowledge.stretches_over(range.clone()).nth(STRETCHES_MAX).is_some();
            // A report on the whole range is what joins the stretches again.
            let stays_so = || reads_ahead || is_cut_up(&replica.published().knowledge);
            if batch.has_walked || !is_cut_up(&self.reported) || !stays_so() {
                spans.push(range);
                continue;
            }
            let around = positions.map(|at| Border::around(*at..=*at));
            let around = around.flat_map(|at| self.reported.stretches_over(at.clone()).cloned().chain([at]));
            spans.extend(Spans::from_iter(around).iter().filter_map(|span| overlap(span, &range)));
        }
        spans
    }

    /// What the replica has learnt in these spans since it last told the peer, if anything.
    ///
    /// Reads of keys that did not change just now need only the published knowledge. That is synced already, so they
    /// wait for no other client's write, and is older, so another replica has it sooner.
    fn report(&mut self, batch: &Batch, spans: Vec<Span>, replica: &Replica) -> Option<(Knowledge, Lsn)> {
        let published = Some(replica.published()).filter(|at| batch.lsn <= at.lsn && !batch.shows_more);
        let (mut report, mut report_lsn) = (Knowledge::default(), None);
        for span in spans {
            let (mut known, lsn) = match &published {
                Some(published) => (published.knowledge.within(&span), published.lsn),
                None => replica.latest(&span),
            };
            known.join(&batch.fetched.within(&span));
            for (span, vector) in known.iter() {
                for (piece, told) in self.reported.pieces(span).into_iter().filter(|(_, told)| !told.covers(vector)) {
                    report.set(piece.clone(), vector.beyond(&told).collect());
                    self.reported.set(piece, vector.join(&told));
                    report_lsn = Some(lsn);
                }
            }
        }
        Some((report, report_lsn?))
    }
}
