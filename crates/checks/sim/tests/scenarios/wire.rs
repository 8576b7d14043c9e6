//! One direction of a data link, whose messages move only when they are told to.

use std::sync::Arc;

use bytes::Bytes;
use cellmesh_crdt::{Now, Spans, Tier};
use cellmesh_map::CellSpec;
use cellmesh_replica::Replica;
use cellmesh_sync::{Budget, Config, LinkSync, Path};

/// Enough polls for a half to do all that it can with a few small keys.
const POLLS: usize = 3;

#[derive(Clone)]
pub struct End {
    pub link: Arc<LinkSync>,
    replica: Arc<Replica>,
}

impl End {
    pub fn new(replica: &Arc<Replica>, peer: &CellSpec, spans: &Spans) -> Self {
        let config = Config { is_from_field: peer.tier == Tier::Field, ..Config::default() };
        let link = Arc::new(LinkSync::new(&peer.name, config, &Budget::new(64 << 20)));
        link.set_spans(spans.clone());
        Self { link, replica: replica.clone() }
    }

    /// Merges the messages, and returns the answers.
    pub fn receive(&self, messages: &[Bytes], now: Now) -> Vec<Bytes> {
        messages.iter().for_each(|message| _ = self.link.handle_message(message).expect("the message is good"));
        let mut answers = Vec::new();
        for _ in 0..POLLS + messages.len() {
            answers.extend(self.link.poll_receive(&self.replica, now).expect("the link goes on").messages);
            self.replica.settle().expect("the disk works");
        }
        answers.into_iter().map(|(_, answer)| answer).collect()
    }
}

pub struct Wire {
    pub sender: End,
    pub receiver: End,
    /// All that the sender has sent.
    pub sent: Vec<Bytes>,
    landed: usize,
}

impl Wire {
    /// A link on which the receiver has just said what it knows.
    pub fn new(sender: End, receiver: End, now: Now) -> Self {
        let mut wire = Self { sender, receiver, sent: Vec::new(), landed: 0 };
        wire.land(now);
        wire
    }

    /// Sends what is due, and says whether that was anything.
    pub fn push(&mut self, now: Now) -> bool {
        let End { link, replica } = &self.sender;
        let sent_before = self.sent.len();
        link.hurry();
        for _ in 0..POLLS {
            let path = Path { bytes_per_second: 1 << 30, ..Path::default() };
            let step = link.poll_send(replica, path, now).expect("the link goes on");
            self.sent.extend(step.messages.into_iter().map(|(_, message)| message));
        }
        self.sent.len() > sent_before
    }

    /// Delivers what was sent, and brings the answers back.
    pub fn land(&mut self, now: Now) {
        let messages = &self.sent[std::mem::replace(&mut self.landed, self.sent.len())..];
        for answer in self.receiver.receive(messages, now) {
            self.sender.link.handle_message(&answer).expect("the answer is good");
        }
    }
}
