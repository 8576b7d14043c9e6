//! The bytes of the forwarding lane.
//!
//! A message is a version, a direction, a stream and then any number of items. Each ask has a number, which is free
//! again after its one answer. The asks of one stream run in order. Different streams may run side by side.
//!
//! A message of answers has its replies between the header and the items, back to back and after their length in all.
//! So they are written where they stay, and read as pieces of one buffer.

use std::borrow::Cow;

use cellmesh_crdt::{Blob, Dot, Knowledge};
use cellmesh_map::Stretch;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::access::Credentials;
use crate::work::Work;

const VERSION: u8 = 2;
const HEADER_BYTES: usize = 3;
const REPLIES_START: usize = HEADER_BYTES + size_of::<u32>();

/// How many threads of a home one link can keep busy.
pub const STREAMS: usize = 4;

pub(super) type Epochs = SmallVec<[u64; 2]>;

/// Which half of the receiving cell a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Requests on one of the link's [`STREAMS`]. A driver may give each its own [`Home`](crate::Home), or share one.
    Asks(usize),
    /// Replies, for [`Service::handle_answers`](crate::Service::handle_answers).
    Answers,
}

/// A peer broke the protocol. The link must be closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The header is missing, or of another release.
    #[error("a forwarding message is not of version {VERSION}")]
    Header,
    /// An item does not decode.
    #[error("a forwarding message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    /// It is shorter than the replies that it names.
    #[error("a forwarding message lacks replies")]
    Short,
    /// An answer's bytes are not one whole reply.
    #[error("a forwarded reply is malformed")]
    BadReply,
    /// An answer fits nothing that was asked.
    #[error("a forwarded answer matches no request")]
    Unasked,
}

impl Direction {
    /// Reads a message's header.
    pub fn of(message: &[u8]) -> Result<Self, WireError> {
        match message {
            [VERSION, 0, stream, ..] if usize::from(*stream) < STREAMS => Ok(Self::Asks(usize::from(*stream))),
            [VERSION, 1, 0, ..] => Ok(Self::Answers),
            _ => Err(WireError::Header),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Ask<'a> {
    /// Names a client's credentials for the rest of the stream. It gets no answer.
    Login {
        login: u16,
        credentials: Credentials,
    },
    /// It has an epoch for each of its ranges. Once a home has refused one request of an epoch it refuses the rest, so
    /// none overtakes an earlier one.
    Run {
        number: u64,
        /// How long it has waited already, at its own cell and at other homes. A wait for a fetch is that much shorter.
        waited_ms: u16,
        epochs: Epochs,
        login: Option<u16>,
        resp3: bool,
        work: Cow<'a, Work>,
    },
    /// The ask with this number is refused if it is still waiting. It goes on every stream, and gets no answer.
    Withdraw(u64),
    Probe {
        number: u64,
        stretch: Stretch,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// The entries of the home's knowledge that have risen since this stream's last report, over the ranges that
    /// the answers after it touch.
    Report(Knowledge),
    Answer(u64, Answer),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    Done {
        /// How much of the message's remaining replies is this one.
        reply_bytes: usize,
        dot: Option<Dot>,
    },
    /// It did not run, and would fail the same way elsewhere.
    Failed(String),
    /// It did not run, because the cell does not serve the range.
    NotServed,
    Probed(Sight),
}

impl Answer {
    pub fn reply_bytes(&self) -> usize {
        if let Self::Done { reply_bytes, .. } = self { *reply_bytes } else { 0 }
    }
}

/// A replica's state for one range. All of it is on that replica's disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sight {
    pub serves: bool,
    pub known: Knowledge,
}

/// Makes it a message of asks, if it is still empty.
pub(super) fn start_asks(message: &mut Vec<u8>, stream: usize) {
    if message.is_empty() {
        message.extend([VERSION, 0, stream as u8]);
    }
}

/// The start of a message of answers, to append replies to.
pub(super) fn start_answers(capacity: usize) -> Vec<u8> {
    let mut message = Vec::with_capacity(capacity);
    message.extend([VERSION, 1, 0, 0, 0, 0, 0]);
    message
}

/// Ends the replies. Items follow.
pub(super) fn end_replies(message: &mut [u8]) {
    let length = u32::try_from(message.len() - REPLIES_START).expect("a reply is far shorter than 4 GiB");
    message[HEADER_BYTES..REPLIES_START].copy_from_slice(&length.to_le_bytes());
}

pub(super) fn push(message: &mut Vec<u8>, item: &impl Serialize) {
    postcard::to_io(item, message).expect("a vector takes any bytes");
}

pub(super) fn read_asks(message: &[u8], asks: &mut impl Extend<Ask<'static>>) -> Result<(), WireError> {
    Direction::of(message)?;
    read(&message[HEADER_BYTES..], asks)
}

/// The replies and the items of a message of answers.
pub(super) fn read_answers(message: &[u8]) -> Result<(Blob, Vec<Item>), WireError> {
    Direction::of(message)?;
    let (length, rest) = message[HEADER_BYTES..].split_first_chunk().ok_or(WireError::Short)?;
    let (replies, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(WireError::Short)?;
    let mut items = Vec::new();
    read(rest, &mut items)?;
    Ok((replies.into(), items))
}

fn read<T: DeserializeOwned>(mut rest: &[u8], items: &mut impl Extend<T>) -> Result<(), WireError> {
    while !rest.is_empty() {
        let (item, after) = postcard::take_from_bytes(rest)?;
        items.extend([item]);
        rest = after;
    }
    Ok(())
}
