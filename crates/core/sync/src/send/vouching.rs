//! The vouchers that a link's sending half gives, and what it does when a frame is rejected.

use std::time::Duration;

use cellmesh_crdt::{Span, Spans, Tier};
use cellmesh_replica::{Replica, Voucher, VoucherGiver};
use parking_lot::Mutex;

use super::ask;
use crate::Step;
use crate::far_end::FarEnd;
use crate::wire::Parcel;

/// A frame that lacks a voucher is refused until the peer has those writes from elsewhere. It is tried this often.
const RETRY_GAP: Duration = Duration::from_secs(8);

pub(super) struct Vouching {
    to: Tier,
    giver: VoucherGiver,
    /// Whether a voucher has been lacking since the last try.
    has_fallen_short: bool,
    /// The spans that were rejected since, and when to try them again.
    postponed: Option<(Spans, Duration)>,
}

impl Vouching {
    pub fn new(to: Tier) -> Self {
        Self { to, giver: VoucherGiver::new(to), has_fallen_short: false, postponed: None }
    }

    pub fn has_fallen_short(&self) -> bool {
        self.has_fallen_short
    }

    /// Call it in the order in which the batches leave.
    pub fn for_batch(&mut self, parcels: &[Parcel], peer: &Mutex<FarEnd>, replica: &Replica) -> Vec<Voucher> {
        let is_known = |span: &Span, writes: &_| peer.lock().confirmed.covers(span, writes);
        let vouchers = self.giver.give(parcels.iter().map(Parcel::claim), is_known, replica);
        self.has_fallen_short |= self.giver.has_fallen_short();
        vouchers
    }

    /// An oversize frame is passed by later batches and may be withdrawn, so they cannot count on its vouchers.
    pub fn for_offer(&mut self, parcel: &Parcel, peer: &Mutex<FarEnd>, replica: &Replica) -> Vec<Voucher> {
        let of_batches = std::mem::replace(&mut self.giver, VoucherGiver::new(self.to));
        let vouchers = self.for_batch(std::slice::from_ref(parcel), peer, replica);
        self.giver = of_batches;
        vouchers
    }

    /// Asks the peer what it knows of the span. The rejected frame may have been unreadable, with its vouchers.
    pub fn handle_rejection(&mut self, span: Span, now: Duration, step: &mut Step) {
        self.giver = VoucherGiver::new(self.to);
        if self.has_fallen_short {
            self.postponed.get_or_insert_with(|| (Spans::new(), now + RETRY_GAP)).0.insert(span);
        } else {
            ask(span, step);
        }
    }

    pub fn ask_when_due(&mut self, now: Duration, step: &mut Step) {
        if let Some((spans, _)) = self.postponed.take_if(|(_, due_at)| now >= *due_at) {
            self.has_fallen_short = false;
            spans.into_iter().for_each(|span| ask(span, step));
        }
        self.postponed.iter().for_each(|(_, due_at)| step.again_at(*due_at));
    }
}
