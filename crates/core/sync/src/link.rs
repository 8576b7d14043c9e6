//! A link: the handle that a driver feeds and polls.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{CellId, Knowledge, Now, Span, Spans, Vector};
use cellmesh_replica::{Feed, Lsn, ReceiptFloor, Replica, Source, Taker, VoucherChecker};
use parking_lot::Mutex;

use crate::budget::Share;
use crate::far_end::FarEnd;
use crate::flow::{Flow, Gauge};
use crate::inquiry::Inquiry;
use crate::receipts::{self, Page, ReceiptSender, Refill};
use crate::receive::{self, Receiver};
use crate::send::{self, Sender};
use crate::spans::{Priorities, without};
use crate::wire::{self, Batch, Delivery, Malformed, Message, ToReceiver, ToSender, span_set};
use crate::{Budget, Config, Error, Pace, Status};

/// One of a link's two ordered, reliable streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncLane {
    /// Small messages, which should overtake the other lane.
    Control,
    /// Batches of frames.
    Bulk,
}

/// A half of a link, and so one of its two poll methods.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Half {
    /// [`LinkSync::poll_send`].
    Send,
    /// [`LinkSync::poll_receive`].
    Receive,
}

impl Half {
    /// The two halves.
    pub const BOTH: [Self; 2] = [Self::Send, Self::Receive];
}

/// How soon a half must be polled after a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Not at all.
    None,
    /// Within about the least time between two windows.
    Low,
    /// At once.
    High,
}

/// What the network knows of a link now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    /// The round trip with no queue.
    pub round_trip: Duration,
    /// The rate, or 0 if it is not known yet.
    pub bytes_per_second: u64,
    /// What waits on the bulk lane.
    pub queued_bytes: usize,
}

/// What one poll did, and when the half must be polled again even if nothing is fed to the link.
#[derive(Debug, Default)]
pub struct Step {
    /// Messages to send, in order, before this half is polled again.
    pub messages: Vec<(SyncLane, Bytes)>,
    /// At this uptime, which may be now.
    pub again: Option<Duration>,
    /// When the link's [feed](LinkSync::feed) next has a record.
    pub on_history: bool,
    /// That poll may be put off until this uptime, for as long as history keeps the record.
    pub history_from: Duration,
    /// When the replica's log is synced to here.
    pub on_synced: Option<Lsn>,
    /// Whether somebody waits for the next poll. If not, it and the sync of the log may wait for the time of a window.
    pub is_awaited: bool,
    /// Whether the half is working off a backlog, so that its next poll can yield to other work.
    pub backlog: bool,
    /// Whether new writes are next in it. Such a poll should not yield.
    pub has_new_writes: bool,
    /// Whether the spans that both ends want may have changed.
    pub pending_changed: bool,
    /// Whether [`LinkSync::flow`] has changed.
    pub flow_changed: bool,
}

impl Step {
    pub(crate) fn send(&mut self, lane: SyncLane, message: &Message) {
        self.messages.push((lane, wire::encode(message)));
    }

    pub(crate) fn again_at(&mut self, uptime: Duration) {
        self.again = Some(self.again.map_or(uptime, |again| again.min(uptime)));
    }
}

/// This end of the data protocol over one connection. A new connection takes a new link.
///
/// The two full `poll` methods read the replica and may take tens of milliseconds. They can run at the same time. All
/// other methods return at once; after one that changes something, poll both halves. Extra polls do no harm.
pub struct LinkSync {
    name: CellId,
    source: Source,
    pub(crate) config: Arc<Config>,
    budget: Arc<Budget>,
    peer: Arc<Mutex<FarEnd>>,
    /// For frames and for fetched keys.
    pub(crate) vouchers: Arc<Mutex<VoucherChecker>>,
    inbox: Mutex<Inbox>,
    sender: Mutex<Sender>,
    receipts: Mutex<ReceiptSender>,
    refill: Mutex<Refill>,
    receiver: Mutex<Receiver>,
    gauge: Mutex<Gauge>,
    inquiry: Mutex<Inquiry>,
    feed: Feed,
}

/// What history calls the frames from a cell. It outlasts a connection, so the next one echoes nothing of the last.
pub fn source_of(cell: &CellId) -> Source {
    Source(xxhash_rust::xxh3::xxh3_64(cell.as_str().as_bytes()))
}

/// What may wait for each half, besides the batches that have credit.
const SLACK_BYTES: usize = 16 << 20;

/// Adds a message to those that wait, unless they are over their limit already.
fn count_waiting(waiting_bytes: &mut usize, bytes: usize, bytes_max: usize) -> Result<(), Malformed> {
    let has_room = *waiting_bytes <= bytes_max;
    *waiting_bytes += bytes + size_of::<Message>();
    has_room.then_some(()).ok_or(Malformed("the peer sent more than its credit"))
}

#[derive(Default)]
struct Inbox {
    spans: Spans,
    /// What the peer is sent nothing of.
    withheld: Spans,
    priorities: Vec<(Span, i64)>,
    /// What goes before any priority.
    urgent: Spans,
    for_sender: Vec<send::Event>,
    is_hurried: bool,
    for_receiver: Vec<receive::Event>,
    receipts: VecDeque<Page>,
    /// What the peer's earlier links were sent the receipts of, and whether this end has said the same.
    receipts_sent_before: Knowledge,
    has_told_of_receipts: bool,
    receipts_wanted: Option<ReceiptFloor>,
    /// All that the link has ever synced.
    spans_so_far: Spans,
    /// The bytes of batches that the receiving half had left packed at its last poll, and of those since.
    packed_bytes: (usize, usize),
    /// The bytes of the messages that wait for the sending half.
    answer_bytes: usize,
}

impl Inbox {
    fn sent_spans(&self) -> Spans {
        without(&self.spans, &self.withheld)
    }

    fn tell_sender_of_spans(&mut self) {
        self.for_sender.push(send::Event::Spans(self.sent_spans()));
    }

    fn reorder(&mut self) {
        let urgent = self.urgent.iter().map(|span| (span.clone(), i64::MAX));
        let priorities = self.priorities.iter().cloned().chain(urgent).collect();
        self.for_sender.push(send::Event::Priorities(Priorities(priorities)));
    }
}

impl LinkSync {
    /// A link to this peer that syncs nothing yet.
    pub fn new(peer: &CellId, config: Config, budget: &Arc<Budget>) -> Self {
        let (source, receipts) = (source_of(peer), Mutex::new(ReceiptSender::new(peer, &config)));
        let vouchers = Arc::new(Mutex::new(VoucherChecker::new(peer.clone(), config.peer_tier())));
        let (name, config, peer) = (peer.clone(), Arc::new(config), Arc::<Mutex<FarEnd>>::default());
        let feed = Feed::default();
        Self {
            sender: Mutex::new(Sender::new(
                config.clone(),
                source,
                peer.clone(),
                Share::new(budget.clone()),
                feed.clone(),
            )),
            feed,
            receiver: Mutex::new(Receiver::new(
                config.clone(),
                source,
                peer.clone(),
                vouchers.clone(),
                Share::new(budget.clone()),
            )),
            receipts,
            refill: Mutex::default(),
            budget: budget.clone(),
            inbox: Mutex::default(),
            gauge: Mutex::default(),
            inquiry: Mutex::new(Inquiry::new(&config, &budget.neighbors)),
            name,
            source,
            config,
            peer,
            vouchers,
        }
    }

    /// Sets the spans to sync. Data flows both ways where both ends have set a span, in whatever order they do.
    ///
    /// Frames come only for what the replica accepts. Take a span off the link before dropping it.
    pub fn set_spans(&self, spans: Spans) {
        let mut inbox = self.inbox.lock();
        if inbox.spans != spans {
            inbox.for_receiver.push(receive::Event::Spans(spans.clone()));
            inbox.spans_so_far.extend(spans.clone());
            inbox.spans = spans;
            inbox.tell_sender_of_spans();
        }
    }

    /// Sets the spans in which frames only come, whatever the peer asks for.
    pub fn set_withheld(&self, spans: Spans) {
        let mut inbox = self.inbox.lock();
        inbox.withheld = spans;
        inbox.tell_sender_of_spans();
    }

    /// Sets the order in which this end sends a backlog, highest first. The default is 0, and later entries win.
    pub fn set_priorities(&self, priorities: &[(Span, i64)]) {
        let mut inbox = self.inbox.lock();
        inbox.priorities = priorities.iter().filter(|(span, _)| !span.is_empty()).cloned().collect();
        inbox.reorder();
    }

    /// Sets the spans that go first, since reads wait for them.
    pub fn set_urgent(&self, spans: Spans) {
        let mut inbox = self.inbox.lock();
        if inbox.urgent != spans {
            inbox.urgent = spans;
            inbox.reorder();
        }
    }

    /// Names the field cells that chains of neighbours join to the peer. It is never spared their clients' receipts.
    pub fn set_neighborhood<'a>(&self, cells: impl IntoIterator<Item = &'a CellId>) {
        self.peer.lock().neighborhood = cells.into_iter().map(Taker::of).collect();
    }

    /// Limits the rate at which this end sends batches.
    pub fn set_rate_limit(&self, bytes_per_second: Option<u64>) {
        self.inbox.lock().for_sender.push(send::Event::RateLimit(bytes_per_second));
    }

    /// Sets the time between this end's windows from now on.
    pub fn set_pace(&self, pace: Pace) {
        self.inbox.lock().for_sender.push(send::Event::Pace(pace));
    }

    /// Sends all that is synced so far without waiting for its window to close, since somebody waits on it.
    pub fn hurry(&self) {
        self.inbox.lock().is_hurried = true;
    }

    /// Whether the peer has confirmed all that is published for it, so that there is nothing to hurry.
    pub fn is_settled(&self) -> bool {
        let is_read = self.feed.count() == 0;
        let peer = self.peer.lock();
        is_read && !peer.has_open_window && peer.batches_confirmed() == peer.batches_sent()
    }

    /// The records of history that the sending half has yet to read.
    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// Sets what is called when the receiving half has waited for another link's merge, and must now be polled soon, since other
    /// links wait for it in turn. Only a driver that polls on several threads needs one.
    pub fn set_merge_waker(&self, waker: Waker) {
        self.receiver.lock().set_waker(waker);
    }

    /// Lets other links pass one that will not be polled again. If a poll is under way, call it again after that.
    pub fn leave_line(&self) {
        self.receiver.try_lock().iter_mut().for_each(|receiver| receiver.leave_line());
    }

    /// How soon a half must be polled for the messages so far.
    pub fn urgency(&self, half: Half, replica: &Replica) -> Urgency {
        let inbox = self.inbox.lock();
        let has_word = match half {
            Half::Send => !inbox.for_sender.is_empty() || inbox.receipts_wanted.is_some(),
            Half::Receive => inbox.for_receiver.iter().any(|event| !matches!(event, receive::Event::Batch(_))),
        };
        drop(inbox);
        match half {
            _ if has_word => Urgency::High,
            Half::Send if self.inquiry.lock().has_news() => Urgency::High,
            _ if self.config.is_from_field && self.peer.lock().unweighed.is_due() => Urgency::High,
            Half::Receive if self.peer.lock().is_waiting() => Urgency::High,
            // Only the gauge, the count of receipts' copies and what is homed follow confirmations.
            Half::Send if self.is_uplink() => Urgency::Low,
            Half::Send if !self.config.is_in_core && (self.config.is_to_holder || !replica.has_receipts()) => {
                Urgency::None
            }
            _ => Urgency::Low,
        }
    }

    /// Takes a message from either lane. Returns the half to poll.
    pub fn handle_message(&self, bytes: &[u8]) -> Result<Half, Error> {
        let event = match wire::decode(bytes)? {
            Message::ToSender(message) => {
                let event = self.handle_answer(message)?;
                let mut inbox = self.inbox.lock();
                if let Some(event) = event {
                    count_waiting(&mut inbox.answer_bytes, bytes.len(), SLACK_BYTES)?;
                    inbox.for_sender.push(event);
                }
                return Ok(Half::Send);
            }
            Message::ToReceiver(message) => {
                if let ToReceiver::Backlog(backlog) = message {
                    self.peer.lock().incoming = backlog;
                }
                self.count_packed(bytes.len())?;
                receive::Event::Message(message)
            }
            Message::ReceiptsHad(complete) => {
                self.inbox.lock().receipts_sent_before = complete;
                return Ok(Half::Send);
            }
            Message::ReceiptsWanted(floor) => {
                self.inbox.lock().receipts_wanted = self.config.is_in_core.then_some(floor);
                return Ok(Half::Send);
            }
            Message::Awaited(batches) => {
                self.peer.lock().awaited_batches = batches;
                return Ok(Half::Receive);
            }
            Message::HomedWanted(actors) => {
                return Ok(self.inquiry.lock().handle_question(actors).map(|()| Half::Send)?);
            }
            Message::Homed(known) => return Ok(self.inquiry.lock().handle_answer(&known).map(|()| Half::Send)?),
            Message::NamesWanted(writes) => {
                return Ok(self.inquiry.lock().handle_nameless(writes).map(|()| Half::Send)?);
            }
            Message::Names(names) => return Ok(self.inquiry.lock().handle_names(names).map(|()| Half::Send)?),
            Message::Shipment | Message::ShipAnew => return Err(Malformed("no cell ships its log").into()),
            Message::SoleCopy => return Ok(Half::Receive),
            Message::Receipts(page) => {
                self.count_packed(bytes.len())?;
                self.inbox.lock().receipts.push_back(page);
                return Ok(Half::Receive);
            }
            Message::Batch(delivery) => {
                self.count_packed(delivery.memory_bytes())?;
                receive::Event::Batch(delivery)
            }
            Message::BatchWithListings(..) if self.config.is_from_field => {
                return Err(Malformed("only a core cell shares windows").into());
            }
            Message::BatchWithListings(batch, listings) => {
                let delivery = Delivery { piece: None, batch: Batch { listings, ..batch } };
                self.count_packed(delivery.memory_bytes())?;
                receive::Event::Batch(delivery)
            }
        };
        self.inbox.lock().for_receiver.push(event);
        Ok(Half::Receive)
    }

    /// A sender starts a batch only within its credit.
    fn count_packed(&self, bytes: usize) -> Result<(), Malformed> {
        let (left, since) = &mut self.inbox.lock().packed_bytes;
        count_waiting(since, bytes, (self.config.credit_bytes_max + SLACK_BYTES).saturating_sub(*left))
    }

    fn handle_answer(&self, message: ToSender) -> Result<Option<send::Event>, Malformed> {
        let mut peer = self.peer.lock();
        if self.config.is_from_field {
            peer.unweighed.add_message(&message)?;
        }
        Ok(Some(match message {
            ToSender::Want { spans, knowledge, staged } => {
                let spans = span_set(spans);
                peer.confirmed.join(&knowledge);
                peer.has_risen = true;
                peer.wanted.extend(spans.clone());
                send::Event::Wanted(spans, knowledge, staged)
            }
            ToSender::Stop { spans, batches_sent } => {
                let spans = span_set(spans);
                spans.iter().for_each(|span| peer.handle_stop(span, batches_sent));
                send::Event::Stopped(spans)
            }
            ToSender::Reject(id) => send::Event::Rejected(peer.handle_reject(id)?),
            ToSender::Need(id, need) => send::Event::Need(id, need),
            ToSender::Response(id, response) => send::Event::Response(id, response),
            ToSender::Load(load) => {
                peer.load = load;
                return Ok(None);
            }
            ToSender::Transactions(transactions) => {
                peer.transactions.join(&transactions);
                peer.has_new_transactions = true;
                return Ok(None);
            }
            ToSender::HoldWriters(..) => return Ok(None),
            ToSender::Ration(rate) if !self.config.is_in_core => send::Event::Ration(rate),
            ToSender::Ration(_) => return Err(Malformed("only a field cell may ration its line")),
            ToSender::Answer(batch, answer) => send::Event::Answer(batch, answer),
            ToSender::Ack { batches, credit_bytes, staged } => {
                peer.handle_ack(batches, credit_bytes, &span_set(staged.clone()))?;
                return Ok((!staged.is_empty()).then_some(send::Event::Staged(staged)));
            }
            ToSender::Shown(knowledge) => {
                peer.confirmed.join(&knowledge);
                peer.has_risen = true;
                return Ok(None);
            }
        }))
    }

    fn weigh_claims(&self, replica: &Replica) -> Result<(), Error> {
        let peer = self.config.is_from_field.then(|| self.peer.lock());
        let Some(mut peer) = peer.filter(|peer| peer.unweighed.is_due()) else { return Ok(()) };
        peer.unweighed = Default::default();
        let bytes = peer.claimed_bytes();
        drop(peer);
        self.vouchers.lock().has_room_for_claims(bytes, replica).then_some(()).ok_or(Error::OverQuota)
    }

    /// Does one step of sending.
    pub fn poll_send(&self, replica: &Replica, path: Path, now: Now) -> Result<Step, Error> {
        self.weigh_claims(replica)?;
        self.note_copies(replica);
        let (mut sender, mut receipts) = (self.sender.lock(), self.receipts.lock());
        if receipts.is_holding() {
            sender.read_history(replica);
            sender.let_writers_go();
            return Ok(self.end_sending(receipts.resume(replica, path, now.uptime)?, replica, path, now));
        }
        self.pass_on_hurry(&mut sender, replica);
        let events = {
            let mut inbox = self.inbox.lock();
            inbox.answer_bytes = 0;
            receipts.skip(&std::mem::take(&mut inbox.receipts_sent_before));
            std::mem::take(&mut inbox.for_sender)
        };
        let pending_changed = events
            .iter()
            .any(|event| matches!(event, send::Event::Spans(_) | send::Event::Wanted(..) | send::Event::Stopped(_)));
        let mut step =
            receipts.precede(sender.poll(events, replica, path, now.uptime)?, replica, &self.peer, path, now.uptime)?;
        self.refill_receipts(replica, path, now, &mut step)?;
        step.pending_changed |= pending_changed;
        Ok(self.end_sending(step, replica, path, now))
    }

    fn pass_on_hurry(&self, sender: &mut Sender, replica: &Replica) {
        if std::mem::take(&mut self.inbox.lock().is_hurried) {
            sender.hurry(replica);
        }
    }

    fn refill_receipts(&self, replica: &Replica, path: Path, now: Now, step: &mut Step) -> Result<(), Error> {
        if !self.config.is_in_core {
            return Ok(());
        }
        let wanted = self.inbox.lock().receipts_wanted.take();
        let mut refill = self.refill.lock();
        wanted.into_iter().for_each(|floor| refill.handle_wanted(floor));
        refill.ask(|| self.shared(), replica, now.uptime, step);
        refill.answer((replica, self.config.receipts_per_read), path, now.uptime, step)
    }

    fn end_sending(&self, mut step: Step, replica: &Replica, path: Path, now: Now) -> Step {
        if self.config.is_in_core {
            self.gauge.lock().judge(&self.peer.lock(), path, now.uptime, &mut step);
        } else {
            self.note_copies(replica);
            self.inquiry.lock().poll(replica, &self.budget.neighbors, || self.spans(), now.uptime, &mut step);
        }
        step
    }

    /// How this end's writes cross a link between core cells.
    pub fn flow(&self) -> Flow {
        self.gauge.lock().flow
    }

    /// Reads history and sends nothing. Call it before history turns over while a poll of the sending half is put off.
    pub fn mind_history(&self, replica: &Replica) {
        self.sender.try_lock().iter_mut().for_each(|sender| sender.read_history(replica));
    }

    /// Whether batches have come since the receiving half's last poll.
    pub fn has_batches(&self) -> bool {
        self.inbox.lock().for_receiver.iter().any(|event| matches!(event, receive::Event::Batch(_)))
    }

    /// The bytes that have come for the receiving half since its last poll, unless it has more to do than merge new writes.
    pub fn calm_bytes(&self) -> Option<usize> {
        let inbox = self.inbox.lock();
        let is_window = |event: &_| matches!(event, receive::Event::Batch(delivery) if delivery.piece.is_none());
        let bytes = inbox.for_receiver.iter().all(is_window).then(|| inbox.packed_bytes.0 + inbox.packed_bytes.1);
        drop(inbox);
        bytes.filter(|_| self.peer.lock().incoming.bytes == 0)
    }

    /// Does the half's step if that is brief and waits for nothing. If it returns none, the half must be polled in full.
    pub fn poll_lightly(&self, half: Half, replica: &Replica, path: Path, now: Now) -> Result<Option<Step>, Error> {
        self.weigh_claims(replica)?;
        let inbox = self.inbox.lock();
        let has_events = match half {
            Half::Send => !inbox.for_sender.is_empty() || inbox.receipts_wanted.is_some(),
            Half::Receive => !inbox.for_receiver.is_empty() || !inbox.receipts.is_empty(),
        };
        drop(inbox);
        let step = match half {
            _ if has_events => Ok(None),
            Half::Send if self.refill.lock().is_answering() => Ok(None),
            Half::Send => {
                let (mut sender, mut receipts) = (self.sender.lock(), self.receipts.lock());
                self.pass_on_hurry(&mut sender, replica);
                let step = if receipts.is_holding() { None } else { sender.poll_lightly(replica, path, now.uptime)? };
                let step = step.map(|step| receipts.precede(step, replica, &self.peer, path, now.uptime));
                let mut step = step.transpose()?;
                step.iter_mut().try_for_each(|step| self.refill_receipts(replica, path, now, step))?;
                Ok(step.map(|step| self.end_sending(step, replica, path, now)))
            }
            Half::Receive => self.receiver.lock().poll_lightly(replica, now),
        };
        self.note_copies(replica);
        step
    }

    /// Tells the replica what the peer has newly confirmed, for the cell's links to holders and for `MESH SENT`.
    fn note_copies(&self, replica: &Replica) {
        let has_receipts = !self.config.is_to_holder && replica.has_receipts();
        if has_receipts || self.is_uplink() {
            let mut peer = self.peer.lock();
            if std::mem::take(&mut peer.has_risen) {
                has_receipts.then(|| replica.note_copied(&peer.confirmed));
                self.is_uplink().then(|| replica.note_homed(&peer.confirmed));
            }
        }
    }

    /// Does one step of receiving.
    pub fn poll_receive(&self, replica: &Replica, now: Now) -> Result<Step, Error> {
        self.weigh_claims(replica)?;
        let mut receiver = self.receiver.lock();
        let mut inbox = self.inbox.lock();
        let (mut pages, mut events) = (std::mem::take(&mut inbox.receipts), std::mem::take(&mut inbox.for_receiver));
        let (spans, packed_bytes) =
            (if pages.is_empty() { Spans::new() } else { inbox.spans_so_far.clone() }, inbox.packed_bytes);
        drop(inbox);
        receipts::save(&mut pages, &spans, (self.source, self.config.is_in_core), replica, now)?;
        let mut inbox = self.inbox.lock();
        if !pages.is_empty() {
            pages.append(&mut inbox.receipts);
            events.append(&mut inbox.for_receiver);
            // Frames must wait for their receipts, but reads wait for the peer's word on each new span.
            let changes = Vec::from_iter(events.extract_if(.., |event| matches!(event, receive::Event::Spans(_))));
            (inbox.receipts, inbox.for_receiver) = (pages, events);
            drop(inbox);
            let mut step = receiver.poll_spans(changes, replica, now.uptime)?;
            step.again_at(now.uptime + self.config.retry);
            return Ok(step);
        }
        inbox.packed_bytes = (0, inbox.packed_bytes.1 - packed_bytes.1);
        let is_first = !std::mem::replace(&mut inbox.has_told_of_receipts, true);
        drop(inbox);
        let mut step = receiver.poll(events, replica, now);
        let had = is_first.then(|| replica.receipts_ahead_from(self.source)).filter(|had| had.stretch_count() > 0);
        if let (Ok(step), Some(had)) = (&mut step, had) {
            // It goes before the first request for frames.
            step.messages.insert(0, (SyncLane::Control, wire::encode(&Message::ReceiptsHad(had))));
        }
        self.inbox.lock().packed_bytes.0 = receiver.packed_bytes();
        if let Some(step) = step.as_mut().ok().filter(|_| self.config.is_in_core && !receiver.is_in_line()) {
            self.tell_of_load(now.uptime, step);
        }
        self.note_copies(replica);
        step
    }

    /// Tells another home what its throttle needs to know.
    fn tell_of_load(&self, now: Duration, step: &mut Step) {
        let has_batches_waiting = step.again.is_some_and(|again| again <= now + self.config.retry);
        let load = wire::Load { has_batches_waiting, merges_backlog: self.budget.merges_backlog(now) };
        if std::mem::replace(&mut self.peer.lock().told_load, load) != load {
            step.send(SyncLane::Control, &Message::ToSender(ToSender::Load(load)));
        }
    }

    /// What the peer is known to have on its disk. It changes only in [`Self::handle_message`] and
    /// [`Self::poll_receive`].
    pub fn confirmed(&self) -> Knowledge {
        self.peer.lock().confirmed.clone()
    }

    /// The peer's own writes, in any range, without which the frames that it has sent may leave a transaction torn.
    pub fn transactions(&self) -> Knowledge {
        self.peer.lock().transactions.clone()
    }

    /// The same, if the peer has told of more since the last call.
    pub fn take_new_transactions(&self) -> Option<Knowledge> {
        let mut peer = self.peer.lock();
        std::mem::take(&mut peer.has_new_transactions).then(|| peer.transactions.clone())
    }

    /// Whether the peer is known to have this on its disk, all over the span.
    pub fn confirms(&self, span: &Span, vector: &Vector) -> bool {
        self.peer.lock().confirmed.covers(span, vector)
    }

    /// The peer.
    pub fn peer_name(&self) -> &CellId {
        &self.name
    }

    /// What history calls the peer.
    pub fn source(&self) -> Source {
        self.source
    }

    /// The spans that this end wants.
    pub fn spans(&self) -> Spans {
        self.inbox.lock().spans.clone()
    }

    /// Whether this end wants all of the span.
    pub fn syncs(&self, span: &Span) -> bool {
        self.inbox.lock().spans.gaps(span).next().is_none()
    }

    /// Whether the peer may be sent all of the span.
    pub fn sends(&self, span: &Span) -> bool {
        self.syncs(span) && !self.inbox.lock().withheld.overlaps(span)
    }

    /// Whether the peer takes frames for all of the span.
    pub fn is_wanted(&self, span: &Span) -> bool {
        self.peer.lock().wanted.gaps(span).next().is_none()
    }

    /// Whether it leads from a field cell to the core.
    pub fn is_uplink(&self) -> bool {
        self.config.shares_line
    }

    /// Whether it leads from a core cell to a field cell.
    pub fn is_to_holder(&self) -> bool {
        self.config.is_to_holder
    }

    /// Whether it joins two field cells.
    pub fn is_in_field(&self) -> bool {
        !self.is_uplink() && !self.is_to_holder() && !self.is_in_core()
    }

    /// Whether it joins two core cells.
    pub fn is_in_core(&self) -> bool {
        self.config.is_in_core
    }

    /// The spans that both ends want, and that the peer may be sent.
    pub fn shared(&self) -> Spans {
        let sent = self.inbox.lock().sent_spans();
        &sent & &self.peer.lock().wanted
    }

    /// The time that the longer of the two backlogs is expected to take.
    pub fn backlog_time(&self) -> Duration {
        let peer = self.peer.lock();
        Duration::from_millis(peer.incoming.milliseconds.max(peer.outgoing.milliseconds))
    }

    /// What the link has done so far.
    pub fn counters(&self) -> crate::Counters {
        self.peer.lock().counters
    }

    /// The state of the link.
    pub fn status(&self, replica: &Replica) -> Status {
        let (spans, published) = (self.spans(), replica.published());
        let peer = self.peer.lock();
        let level = |span: &Span| {
            let theirs = peer.confirmed.within(span);
            theirs == published.knowledge.within(span) && theirs == replica.latest(span).0
        };
        let mut outgoing = peer.outgoing;
        outgoing.bytes += peer.wire_bytes_in_flight() as u64;
        let caught_up = peer.incoming.bytes == 0 && peer.wanted == spans && spans.iter().all(level);
        Status { caught_up, outgoing, incoming: peer.incoming, counters: peer.counters }
    }
}

#[cfg(test)]
mod tests;
