//! The bytes of the forwarding lane.
//!
//! A message is a version, a direction, a stream and then any number of items. Each ask has a number, and gets one
//! answer. The asks of one stream run in order. Different streams may run side by side.

use std::borrow::Cow;

use cellmesh_crdt::{Blob, Dot, Knowledge};
use cellmesh_map::Stretch;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::access::Credentials;
use crate::work::Work;

const VERSION: u8 = 1;
const HEADER_BYTES: usize = 3;

/// How many threads of a home one link can keep busy.
pub const STREAMS: usize = 4;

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
    /// Once a home has refused one request of an epoch it refuses the rest, so none overtakes an earlier one.
    Run {
        number: u64,
        epoch: Option<u64>,
        login: Option<u16>,
        resp3: bool,
        work: Cow<'a, Work>,
    },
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
        reply: Blob,
        dot: Option<Dot>,
    },
    /// It did not run, and would fail the same way elsewhere.
    Failed(String),
    /// It did not run, because the cell does not serve the range.
    NotServed,
    Probed(Sight),
}

/// A replica's state for one range. All of it is on that replica's disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sight {
    pub serves: bool,
    pub known: Knowledge,
}

/// Appends an item, after a header if it is the message's first.
pub(super) fn push(message: &mut Vec<u8>, direction: Direction, item: &impl Serialize) {
    if message.is_empty() {
        message.extend(match direction {
            Direction::Asks(stream) => [VERSION, 0, stream as u8],
            Direction::Answers => [VERSION, 1, 0],
        });
    }
    postcard::to_io(item, message).expect("a vector takes any bytes");
}

/// A message's items, in order.
pub(super) fn read<T: DeserializeOwned>(message: &[u8]) -> Result<Vec<T>, WireError> {
    Direction::of(message)?;
    let (mut items, mut rest) = (Vec::new(), &message[HEADER_BYTES..]);
    while !rest.is_empty() {
        let (item, after) = postcard::take_from_bytes(rest)?;
        items.push(item);
        rest = after;
    }
    Ok(items)
}
