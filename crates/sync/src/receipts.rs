//! Sends receipts ahead of the batches that may carry their writes, so that no peer has a write without its receipt.

use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Border, CellId, Dot, Frame, Knowledge, Spans};
use cellmesh_replica::{Receipt, Refusal, Replica, Taker};
use parking_lot::Mutex;

use crate::peer::Peer;
use crate::wire::Message;
use crate::{Config, Error, Lane, Path, Step};

/// Receipts have no credit, so a backlog of them waits for the lane instead.
const QUEUED_BYTES_MAX: usize = 256 << 10;
const QUEUE_POLL: Duration = Duration::from_millis(20);
/// What a receipt takes on the wire.
pub(crate) const RECEIPT_BYTES: usize = 32;
/// A field cell is sent the receipts of other cells' clients up to this share of its link, and this many at once. A hot
/// key with tokens would otherwise cost every holder's link bytes for each increment.
const LINK_SHARE: f64 = 0.05;
const ALLOWANCE_MAX: f64 = 4096.0;
/// The rate that is assumed for a link that has carried too little to tell.
const BYTES_PER_SECOND_MIN: u64 = 32 << 10;

/// The most receipts that come with a fetched key, and the most that a holder is sent with one.
const FETCHED_MAX: usize = 1 << 16;
const FETCHED_BY_HOLDER_MAX: usize = 256;

/// Holds a sender's batches back until their receipts have left.
pub(crate) struct Escort {
    /// The peer, if it is a holder. It needs its own clients' receipts, and the others only in case a home is lost.
    holder: Option<Taker>,
    /// How many of the others it may still be sent, as of when.
    allowance: (f64, Duration),
    /// The holder, while it is out of that allowance.
    only_of: Option<Taker>,
    page_receipts: usize,
    /// The peer has been sent the receipts of all this.
    told: Knowledge,
    /// What it will have been sent those of, and the stretches of dots that are still to be read for that.
    goal: Knowledge,
    unread: Vec<(Dot, u64)>,
    held: Vec<(Lane, Bytes)>,
}

impl Escort {
    pub fn new(peer: &CellId, config: &Config) -> Self {
        let (only_of, told, goal, unread, held) = Default::default();
        let holder = config.is_to_holder.then(|| Taker::of(peer));
        Self {
            holder,
            allowance: (ALLOWANCE_MAX, Duration::ZERO),
            only_of,
            page_receipts: config.receipts_per_read,
            told,
            goal,
            unread,
            held,
        }
    }

    /// While it is, the sender must not be polled.
    pub fn is_holding(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Puts the receipts that the peer lacks before the batches of a sender's step.
    pub fn escort(
        &mut self,
        mut step: Step,
        replica: &Replica,
        peer: &Mutex<Peer>,
        path: Path,
        uptime: Duration,
    ) -> Result<Step, Error> {
        let is_bulk = |message: &(Lane, Bytes)| message.0 == Lane::Bulk;
        if !step.messages.iter().any(is_bulk) || !replica.has_receipts() {
            return Ok(step);
        }
        // The batches were made from no more than is published now.
        let (known, peer) = (replica.published().knowledge, peer.lock());
        self.goal = Vec::from_iter(peer.wanted.iter().flat_map(|span| known.pieces(span))).into();
        self.told.join(&peer.confirmed);
        drop(peer);
        let (left, since) = self.allowance;
        let per_second = path.bytes_per_second.max(BYTES_PER_SECOND_MIN) as f64 * LINK_SHARE / RECEIPT_BYTES as f64;
        self.allowance = ((left + uptime.saturating_sub(since).as_secs_f64() * per_second).min(ALLOWANCE_MAX), uptime);
        self.plan_reads(replica);
        self.held = step.messages.extract_if(.., |message| is_bulk(message)).collect();
        self.send_page(&mut step, replica)?;
        if self.is_holding() {
            step.again_at(uptime);
        }
        Ok(step)
    }

    /// Goes on with a backlog of receipts.
    pub fn resume(&mut self, replica: &Replica, path: Path, uptime: Duration) -> Result<Step, Error> {
        let mut step = Step { again: Some(uptime + QUEUE_POLL), backlog: true, ..Step::default() };
        if path.queued_bytes < QUEUED_BYTES_MAX {
            self.send_page(&mut step, replica)?;
            step.again_at(uptime);
        }
        Ok(step)
    }

    fn send_page(&mut self, step: &mut Step, replica: &Replica) -> Result<(), Error> {
        let (mut receipts, mut room) = (Vec::new(), self.page_receipts);
        while room > 0
            && let Some((after, last)) = self.unread.pop()
        {
            let count = room.min((last - after.sequence) as usize);
            let page = replica.receipts_after(after, count)?;
            room -= page.len();
            let rest = page.last().filter(|receipt| page.len() == count && receipt.dot.sequence < last);
            self.unread.extend(rest.map(|receipt| (receipt.dot, last)));
            receipts.extend(page.into_iter().filter(|receipt| self.is_due(receipt)));
        }
        self.allowance.0 -= receipts.iter().filter(|receipt| Some(receipt.taker()) != self.holder).count() as f64;
        if !receipts.is_empty() {
            step.send(Lane::Bulk, &Message::Receipts(receipts));
        }
        if self.is_holding() && self.only_of != self.spared_holder(replica) {
            self.plan_reads(replica);
        }
        if !self.is_holding() {
            self.told.join(&std::mem::take(&mut self.goal));
            step.messages.append(&mut self.held);
        }
        Ok(())
    }

    /// Decides whose receipts the peer is sent, and lists the stretches to read for them.
    fn plan_reads(&mut self, replica: &Replica) {
        self.only_of = self.spared_holder(replica);
        self.unread = replica.receipt_stretches(&self.told, &self.goal, self.only_of);
    }

    /// The holders of an only home are all that could give its receipts back, so they are never spared.
    fn spared_holder(&self, replica: &Replica) -> Option<Taker> {
        self.holder.filter(|_| self.allowance.0 < 1.0 && !replica.is_only_home())
    }

    fn is_due(&self, receipt: &Receipt) -> bool {
        self.only_of.is_none_or(|taker| receipt.taker() == taker)
            && receipt.is_in(&self.goal)
            && !receipt.is_in(&self.told)
    }
}

/// The receipts that must go with a fetched key, since the peer may merge it. None if they cannot be read or do not fit.
///
/// As with batches, a holder is spared most of those of a hot key, unless this is an only home.
pub(crate) fn of_fetch(
    frame: &Frame,
    is_to_holder: bool,
    room_bytes: usize,
    replica: &Replica,
) -> Option<Vec<Receipt>> {
    let read = |count_max| replica.receipts_at(frame.keys[0].position, frame, count_max).ok();
    if !replica.has_receipts() {
        return Some(Vec::new());
    } else if is_to_holder && !replica.is_only_home() {
        return read(FETCHED_BY_HOLDER_MAX);
    }
    let count_max = FETCHED_MAX.min(room_bytes / RECEIPT_BYTES);
    read(count_max + 1).filter(|receipts| receipts.len() <= count_max)
}

/// Saves a peer's receipts, which may speak only for the spans that the link has synced. Returns false if the disk is full.
pub(crate) fn save(receipts: &mut Vec<Receipt>, spans: &Spans, replica: &Replica) -> Result<bool, Error> {
    receipts.retain(|receipt| spans.contains(&Border::before(receipt.position)));
    if receipts.is_empty() {
        return Ok(true);
    }
    match replica.add_receipts(receipts) {
        Err(Refusal::DiskFull) => Ok(false),
        saved => {
            receipts.clear();
            Ok(saved.map(|()| true)?)
        }
    }
}
