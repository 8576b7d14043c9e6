//! Has homes send each other the receipts of writes that came through a holder which was spared them.

use std::time::Duration;

use cellmesh_crdt::{Spans, probe};
use cellmesh_replica::{ReceiptFloor, Replica, UnreadReceipts};

use super::{Claims, POLL_GAP, Page, QUEUED_BYTES_MAX};
use crate::wire::Message;
use crate::{Error, Path, Step, SyncLane};

/// How often a home with a floor asks. The peer may have got the writes, or their receipts, meanwhile.
const ASK_GAP: Duration = Duration::from_millis(500);

/// One end of a link between homes.
#[derive(Default)]
pub(crate) struct Refill {
    asks_at: Duration,
    /// The part of the peer's floor that is being filled, and the receipts that are still to be sent.
    answer: Option<(ReceiptFloor, UnreadReceipts)>,
}

impl Refill {
    pub fn is_answering(&self) -> bool {
        self.answer.is_some()
    }

    /// Asks for what lies under this cell's floor in the link's spans.
    pub fn ask(&mut self, spans: impl FnOnce() -> Spans, replica: &Replica, uptime: Duration, step: &mut Step) {
        let floor = Some(replica.receipt_floor()).filter(|floor| !floor.upto.is_empty());
        let Some(floor) = floor.map(|floor| floor.over(spans().iter())).filter(|it| !it.upto.is_empty()) else {
            return;
        };
        if uptime >= self.asks_at {
            self.asks_at = uptime + ASK_GAP;
            step.send(SyncLane::Control, &Message::ReceiptsWanted(floor));
        }
        step.again_at(self.asks_at);
    }

    /// Takes the peer's floor, unless an earlier one is still being filled.
    pub fn handle_wanted(&mut self, floor: &ReceiptFloor, replica: &Replica) {
        if self.answer.is_none() {
            self.answer = Some(replica.receipts_under(floor)).filter(|(whole, _)| !whole.upto.is_empty());
        }
    }

    /// Sends the next page. The last says which part of the floor is filled.
    pub fn answer(
        &mut self,
        (replica, page_receipts): (&Replica, usize),
        path: Path,
        uptime: Duration,
        step: &mut Step,
    ) -> Result<(), Error> {
        let Some((floor, unread)) = &mut self.answer else { return Ok(()) };
        if path.queued_bytes >= QUEUED_BYTES_MAX {
            step.again_at(uptime + POLL_GAP);
            return Ok(());
        }
        let mut receipts = replica.read_receipts(unread, page_receipts)?;
        receipts.retain(|receipt| floor.may_have(receipt));
        let filled = self.answer.take_if(|(_, unread)| unread.is_empty()).map(|(floor, _)| floor);
        filled.as_ref().inspect(|_| probe!("sync: a home fills another's floor of receipts"));
        if !receipts.is_empty() || filled.is_some() {
            step.send(SyncLane::Bulk, &Message::Receipts(Page::pack(receipts, Claims { filled, ..Claims::default() })));
        }
        step.again_at(uptime);
        Ok(())
    }
}
