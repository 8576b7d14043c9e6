//! The bytes of the forwarding lane.
//!
//! A message is a version, a direction and then any number of items. Asks are numbered by their order on the link,
//! and each gets one answer.

use std::borrow::Cow;

use cellmesh_crdt::{Blob, Dot, Knowledge};
use cellmesh_map::Stretch;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::access::Credentials;
use crate::work::Work;

const VERSION: u8 = 1;

/// Which half of the receiving cell a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Requests, for the link's [`Home`](crate::Home).
    Asks = 0,
    /// Replies, for [`Service::handle_answers`](crate::Service::handle_answers).
    Answers = 1,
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
            [VERSION, 0, ..] => Ok(Self::Asks),
            [VERSION, 1, ..] => Ok(Self::Answers),
            _ => Err(WireError::Header),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Ask<'a> {
    /// Names a client's credentials for the rest of the link. It takes no number and gets no answer.
    Login {
        login: u16,
        credentials: Credentials,
    },
    /// Once a home has refused one request of an epoch it refuses the rest, so none overtakes an earlier one.
    Run {
        epoch: Option<u64>,
        login: Option<u16>,
        resp3: bool,
        work: Cow<'a, Work>,
    },
    Probe(Stretch),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// The entries of the home's knowledge that have risen since it last reported on this link, over the ranges that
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
        message.extend([VERSION, direction as u8]);
    }
    postcard::to_io(item, message).expect("a vector takes any bytes");
}

/// A message's items, in order.
pub(super) fn read<T: DeserializeOwned>(message: &[u8], direction: Direction) -> Result<Vec<T>, WireError> {
    if Direction::of(message)? != direction {
        return Err(WireError::Header);
    }
    let (mut items, mut rest) = (Vec::new(), &message[2..]);
    while !rest.is_empty() {
        let (item, after) = postcard::take_from_bytes(rest)?;
        items.push(item);
        rest = after;
    }
    Ok(items)
}
