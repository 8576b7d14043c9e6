//! Has homes send each other the receipts of writes that came through a holder which was spared them.

use std::time::Duration;

use cellmesh_crdt::{Spans, probe};
use cellmesh_replica::{ReceiptFloor, Replica, UnreadReceipts};

use super::{Claims, POLL_GAP, Page, QUEUED_BYTES_MAX};
use crate::wire::Message;
use crate::{Error, Path, Step, SyncLane};

/// The least time between two asks, and between two looks at what the peer still wants.
const GAP: Duration = Duration::from_millis(500);

/// One end of a link between homes. A floor that nobody can fill lasts for days, so each is told only once.
#[derive(Default)]
pub(crate) struct Refill {
    /// This cell's floor as the peer knows it.
    told: ReceiptFloor,
    asks_at: Duration,
    /// The peer's floor, less what this end has filled. It may yet get those writes, or their receipts.
    wanted: ReceiptFloor,
    looks_at: Duration,
    /// The part that is being filled, and the receipts that are still to be sent.
    answer: Option<(ReceiptFloor, UnreadReceipts)>,
}

impl Refill {
    pub fn is_answering(&self) -> bool {
        self.answer.is_some()
    }

    /// Asks for what lies under this cell's floor in the link's spans.
    pub fn ask(&mut self, spans: impl FnOnce() -> Spans, replica: &Replica, uptime: Duration, step: &mut Step) {
        let floor = replica.receipt_floor();
        let floor = if floor.upto.is_empty() { floor } else { floor.over(spans().iter()) };
        if floor == self.told || (floor.upto.is_empty() && self.told.upto.is_empty()) {
            return;
        }
        if uptime < self.asks_at {
            return step.again_at(self.asks_at);
        }
        (self.told, self.asks_at) = (floor.clone(), uptime + GAP);
        step.send(SyncLane::Control, &Message::ReceiptsWanted(floor));
    }

    /// Takes the peer's floor.
    pub fn handle_wanted(&mut self, floor: ReceiptFloor) {
        (self.wanted, self.looks_at) = (floor, Duration::ZERO);
    }

    /// Sends the next page. The last says which part of the floor is filled.
    pub fn answer(
        &mut self,
        (replica, page_receipts): (&Replica, usize),
        path: Path,
        uptime: Duration,
        step: &mut Step,
    ) -> Result<(), Error> {
        if self.answer.is_none() && !self.wanted.upto.is_empty() {
            if uptime >= self.looks_at {
                self.looks_at = uptime + GAP;
                self.answer = Some(replica.receipts_under(&self.wanted)).filter(|(whole, _)| !whole.upto.is_empty());
            }
            step.again_at(self.looks_at);
        }
        let Some((floor, unread)) = &mut self.answer else { return Ok(()) };
        if path.queued_bytes >= QUEUED_BYTES_MAX {
            step.again_at(uptime + POLL_GAP);
            return Ok(());
        }
        let mut receipts = replica.read_receipts(unread, page_receipts)?;
        receipts.retain(|receipt| floor.may_have(receipt));
        let filled = self.answer.take_if(|(_, unread)| unread.is_empty()).map(|(floor, _)| floor);
        if let Some(filled) = &filled {
            probe!("sync: a home fills another's floor of receipts");
            self.wanted.lower(filled);
        }
        if !receipts.is_empty() || filled.is_some() {
            step.send(SyncLane::Bulk, &Message::Receipts(Page::pack(receipts, Claims { filled, ..Claims::default() })));
        }
        step.again_at(uptime);
        Ok(())
    }
}
