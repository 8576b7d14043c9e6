//! The answers to a peer. Each message says what the replica knew when it answered, and leaves once that is on disk.
//!
//! Answers that show only what is on disk already go in messages of their own, which pass those that wait for the log.
//! Those for cluster clients have their own too, and hold up no others while they wait for a second home.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Dot, Knowledge, Now, Position};
use cellmesh_replica::{Lsn, Replica};

use super::reported::Reported;
use crate::wire::{self, Item};
use crate::{Answer, Handout, SessionId, Table};

/// Short messages let both cells work at the same time.
const ANSWERS_MAX: usize = 128;
const MESSAGE_BYTES_MAX: usize = 256 << 10;
const UNSENT_BYTES_MAX: usize = 1 << 20;

/// A message with less than four times this room is not worth copying into a smaller one.
const SPARE_BYTES_FREE: usize = 2 << 10;

/// A line keeps room for so many from one batch to the next.
const KEPT_ANSWERS_MAX: usize = 32;

const WAITING_SESSIONS_FEW: usize = 1024;

/// The answers of one turn.
pub struct Batches {
    /// Those that can leave at once.
    pub prompt: Batch,
    /// Those that may have to wait for the log.
    pub saved: Batch,
    /// Those that also wait until they are [released](Outbox::release).
    pub led: Batch,
    /// The place in the log up to which it was synced when the turn began.
    synced: Lsn,
}

impl Batches {
    /// Whether the turn is over.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.prompt.is_full() || self.saved.is_full() || self.led.is_full()
    }

    /// The numbers of the asks that have been answered.
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.prompt.answers.iter().chain(&self.saved.answers).chain(&self.led.answers).map(|(number, _)| *number)
    }
}

/// The answers that will share one message.
#[derive(Default)]
pub struct Batch {
    /// Each with the number of its ask.
    pub answers: Vec<(u64, Answer)>,
    /// Where the state that they show lies, each with the place in the log since which that has not changed, or else the greatest.
    pub positions: Vec<(Position, Lsn)>,
    /// Whether the peer takes this replica to lack something, and so should hear what it has.
    pub is_doubted: bool,
    /// What they may show of keys that were read ahead.
    pub fetched: Knowledge,
    /// What comes with the elements that they hand out.
    pub handout: Handout,
    /// The place in the log that they wait for.
    pub lsn: Lsn,
    /// Whether some answer may show more than the log holds up to `lsn`.
    pub shows_more: bool,
    /// Whether some answer shows more keys than those at `positions`.
    pub has_walked: bool,
    /// The start of the message, with the replies so far, once there are any.
    message: Vec<u8>,
    expected_bytes: usize,
    bytes_max: usize,
}

impl Batch {
    /// Answers the ask with this number with a reply.
    #[inline]
    pub fn reply(&mut self, number: u64, (dot, as_of): (Option<Dot>, Option<Lsn>), write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.message().len();
        write(&mut self.message);
        self.answers.push((number, Answer::Done { reply_bytes: self.message.len() - start, dot, as_of }));
    }

    #[inline]
    fn message(&mut self) -> &mut Vec<u8> {
        if self.message.is_empty() {
            self.message = wire::start_answers(self.expected_bytes);
        }
        &mut self.message
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.message.len() >= self.bytes_max || self.answers.len() >= ANSWERS_MAX
    }
}

/// The unsent messages of one link, or of some of its streams.
pub struct Outbox {
    disk_wait: Duration,
    prompt: Line,
    saved: Line,
    led: Line,
    /// How many of that line's messages have been released.
    released_count: usize,
    /// The sessions with answers in saved messages, each with how many of those must have left for all of its own to have.
    waiting: HashMap<SessionId, u64, foldhash::fast::FixedState>,
    sent_count: u64,
    unsent_bytes: usize,
    /// The mean size of the last message's answers. The next are likely as large.
    answer_bytes: usize,
    message_bytes_max: usize,
}

/// Messages that leave in order.
#[derive(Default)]
struct Line {
    reported: Reported,
    unsent: VecDeque<Unsent>,
    has_told_origins: bool,
    /// The emptied lists of its last batch.
    answers: Vec<(u64, Answer)>,
    positions: Vec<(Position, Lsn)>,
}

impl Line {
    fn keep_lists(&mut self, answers: Vec<(u64, Answer)>, mut positions: Vec<(Position, Lsn)>) {
        positions.clear();
        if answers.capacity().max(positions.capacity()) <= KEPT_ANSWERS_MAX {
            (self.answers, self.positions) = (answers, positions);
        }
    }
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
        let (prompt, saved, waiting, sent_count, unsent_bytes, answer_bytes) = Default::default();
        Self {
            disk_wait,
            prompt,
            saved,
            led: Line::default(),
            released_count: 0,
            waiting,
            sent_count,
            unsent_bytes,
            answer_bytes,
            message_bytes_max: MESSAGE_BYTES_MAX,
        }
    }

    /// Ends the next batches at this size, if that is below the usual.
    pub fn limit_messages(&mut self, bytes: usize) {
        self.message_bytes_max = bytes.min(MESSAGE_BYTES_MAX);
    }

    /// Whether another batch may be made.
    pub fn has_room(&self) -> bool {
        self.unsent_bytes < UNSENT_BYTES_MAX
    }

    /// Starts a turn with up to this many answers.
    pub fn start(&mut self, ask_count: usize, replica: &Replica) -> Batches {
        let bytes_max = self.message_bytes_max;
        let expected_bytes = (ask_count.min(ANSWERS_MAX) * self.answer_bytes).min(bytes_max) * 9 / 8;
        let [prompt, saved, led] = [&mut self.prompt, &mut self.saved, &mut self.led].map(|line| {
            let (answers, positions) = (std::mem::take(&mut line.answers), std::mem::take(&mut line.positions));
            Batch { answers, positions, expected_bytes, bytes_max, ..Batch::default() }
        });
        Batches { prompt, saved, led, synced: replica.synced() }
    }

    /// The batch for a session's reply. One that shows only its keys, as of some place in the log, gives that place.
    ///
    /// A session's answers keep their order. Should the link end, a read that is sent again could otherwise show a
    /// later state than the read behind it.
    #[inline]
    pub fn batch_for<'a>(
        &mut self,
        batches: &'a mut Batches,
        (session, is_led): (SessionId, bool),
        as_of: Option<Lsn>,
    ) -> &'a mut Batch {
        if is_led {
            return &mut batches.led;
        }
        let is_waiting = || self.waiting.get(&session).is_some_and(|count| *count > self.sent_count);
        if as_of.is_some_and(|lsn| lsn <= batches.synced) && !is_waiting() {
            return &mut batches.prompt;
        }
        self.waiting.insert(session, self.sent_count + self.saved.unsent.len() as u64 + 1);
        &mut batches.saved
    }

    /// Makes messages of a turn's answers.
    pub fn seal(&mut self, batches: Batches, replica: &Replica, table: &Table, reads_ahead: bool, now: Now) {
        for (mut batch, line) in
            [(batches.prompt, &mut self.prompt), (batches.saved, &mut self.saved), (batches.led, &mut self.led)]
        {
            let count = batch.answers.len();
            if count == 0 {
                line.keep_lists(batch.answers, batch.positions);
                continue;
            }
            let mut message = std::mem::take(batch.message());
            wire::end_replies(&mut message);
            wire::push(&mut message, &Item::from(now));
            let lsn = line.reported.report(&mut batch, (replica, table, reads_ahead), &mut message);
            let origins = std::mem::take(&mut batch.handout.origins);
            if (!origins.is_empty() || !line.has_told_origins) && replica.allows(V9) {
                line.has_told_origins = true;
                wire::push(&mut message, &Item::Origins(origins));
            }
            if !batch.handout.is_empty() {
                wire::push(&mut message, &Item::Handout(batch.handout));
            }
            for (number, answer) in batch.answers.drain(..) {
                wire::push(&mut message, &Item::Answer(number, answer));
            }
            line.keep_lists(batch.answers, batch.positions);
            self.answer_bytes = message.len() / count;
            if message.capacity() / 4 > message.len().max(SPARE_BYTES_FREE) {
                message.shrink_to_fit();
            }
            self.unsent_bytes += message.len();
            line.unsent.push_back(Unsent { message, lsn: batch.lsn.max(lsn), overdue_at: now.uptime + self.disk_wait });
        }
    }

    /// Lets the first message of [`Batches::led`] go that is still withheld.
    pub fn release(&mut self) {
        self.released_count += 1;
        assert!(self.released_count <= self.led.unsent.len(), "only a sealed message is released");
    }

    /// The next message that the log is synced far enough for.
    pub fn pop(&mut self, synced: Lsn) -> Option<Vec<u8>> {
        let Unsent { message, .. } = self
            .prompt
            .unsent
            .pop_front_if(|next| next.lsn <= synced)
            .or_else(|| {
                let next = self.saved.unsent.pop_front_if(|next| next.lsn <= synced)?;
                self.sent_count += 1;
                if self.saved.unsent.is_empty() || self.waiting.len() > WAITING_SESSIONS_FEW {
                    self.waiting.retain(|_, count| *count > self.sent_count);
                }
                Some(next)
            })
            .or_else(|| {
                let next = self.led.unsent.pop_front_if(|next| self.released_count > 0 && next.lsn <= synced)?;
                self.released_count -= 1;
                Some(next)
            })?;
        self.unsent_bytes -= message.len();
        Some(message)
    }

    /// The place in the log that the next message waits for.
    pub fn awaited_lsn(&self) -> Option<Lsn> {
        let released = self.led.unsent.front().filter(|_| self.released_count > 0);
        self.prompt.unsent.front().or(self.saved.unsent.front()).into_iter().chain(released).map(|next| next.lsn).min()
    }

    /// The uptime at which a message will have waited too long for the log.
    pub fn overdue_at(&self, synced: Lsn) -> Option<Duration> {
        let unsynced = [&self.saved, &self.led].map(|line| line.unsent.iter().find(|unsent| unsent.lsn > synced));
        unsynced.into_iter().flatten().map(|unsent| unsent.overdue_at).min()
    }
}
