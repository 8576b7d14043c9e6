//! Both roles of one link between core cells: the handle that a driver feeds and polls.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Knowledge, Now, Spans};
use cellmesh_replica::Replica;
use parking_lot::Mutex;

use crate::giver::Giver;
use crate::taker::Taker;
use crate::wire::{Job, Message, ToGiver, ToTaker};
use crate::{Fills, Malformed};

/// A giver begins a message while it has any credit, and the answers to a few replaced requests may still be on their way.
const SLACK_BYTES: usize = 64 << 20;

/// One of the two things that an end of a link does. They can be polled at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// Filling the peer.
    Give,
    /// Being filled by it.
    Take,
}

impl Role {
    /// The two roles.
    pub const BOTH: [Self; 2] = [Self::Give, Self::Take];
}

/// What one poll did.
#[derive(Debug, Default)]
pub struct Step {
    /// To send in order, before this role is polled again.
    pub messages: Vec<Bytes>,
    /// The uptime at which to poll again even if nothing is fed to the link. It may be now.
    pub again: Option<Duration>,
    /// Whether the replica may accept frames for more than before.
    pub has_released: bool,
    /// How far the peer's transactions go, if it has said so. That must be saved before the next poll.
    pub transactions: Option<Knowledge>,
}

/// Dropping it leaves what it was taking to other links.
pub struct FillLink {
    replica: Arc<Replica>,
    waiting_bytes_max: usize,
    inbox: Mutex<Inbox>,
    giver: Mutex<Giver>,
    taker: Mutex<Taker>,
}

#[derive(Default)]
struct Inbox {
    offered: Option<Spans>,
    request: Option<(Job, ToGiver)>,
    credit_bytes: usize,
    /// Each with its size on the wire.
    answers: VecDeque<(Job, ToTaker, usize)>,
    answer_bytes: usize,
}

impl FillLink {
    /// A link that neither gives nor takes yet.
    pub fn new(fills: &Arc<Fills>, replica: Arc<Replica>) -> Self {
        let (giver, taker) = (Giver::new(fills.config).into(), Taker::new(fills.clone()).into());
        let waiting_bytes_max = fills.config.credit_bytes + SLACK_BYTES;
        Self { replica, waiting_bytes_max, inbox: Mutex::default(), giver, taker }
    }

    /// Says which spans the peer can fill, or with none that it may neither give nor take. Poll both roles after this.
    pub fn set_offered(&self, spans: Option<Spans>) {
        self.inbox.lock().offered = spans;
    }

    /// Takes a message, and returns the role to poll.
    pub fn handle_message(&self, bytes: &Bytes) -> Result<Role, Malformed> {
        let (message, mut inbox) = (Message::decode(bytes)?, self.inbox.lock());
        match message {
            Message::ToGiver(_, ToGiver::Credit(bytes)) => {
                inbox.credit_bytes = inbox.credit_bytes.saturating_add(bytes)
            }
            Message::ToGiver(job, request) => (inbox.request, inbox.credit_bytes) = (Some((job, request)), 0),
            Message::ToTaker(..) if inbox.answer_bytes > self.waiting_bytes_max => {
                return Err(Malformed("the peer sent more than its credit".to_owned()));
            }
            Message::ToTaker(job, answer) => {
                inbox.answer_bytes += bytes.len() + size_of::<ToTaker>();
                inbox.answers.push_back((job, answer, bytes.len()));
                return Ok(Role::Take);
            }
        }
        Ok(Role::Give)
    }

    /// Whether the role's next poll most likely only moves rows. It then holds no lock that a command needs.
    pub fn is_bulk_next(&self, role: Role) -> bool {
        match role {
            Role::Give => self.inbox.lock().request.is_none() && self.giver.lock().is_reading_rows(),
            Role::Take => matches!(self.inbox.lock().answers.front(), Some((_, ToTaker::Rows { .. }, _))),
        }
    }

    /// Does one message's work, which may wait for the disk. `queued_bytes` of earlier messages have yet to leave.
    pub fn poll(&self, role: Role, queued_bytes: usize, now: Now) -> Result<Step, Malformed> {
        let mut inbox = self.inbox.lock();
        if role == Role::Take {
            let (answer, offered) = (inbox.answers.pop_front(), inbox.offered.clone().unwrap_or_default());
            inbox.answer_bytes -= answer.as_ref().map_or(0, |(.., bytes)| bytes + size_of::<ToTaker>());
            drop(inbox);
            return self.taker.lock().poll(answer, &offered, &self.replica, now);
        }
        if inbox.offered.is_none() {
            return Ok(Step::default());
        }
        let (request, credit_bytes) = (inbox.request.take(), std::mem::take(&mut inbox.credit_bytes));
        drop(inbox);
        self.giver.lock().poll((request, credit_bytes), queued_bytes, &self.replica, now.uptime)
    }
}

impl Drop for FillLink {
    fn drop(&mut self) {
        self.taker.get_mut().give_back(&self.replica);
    }
}
