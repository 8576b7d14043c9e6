//! Fetching single keys: what each is known to show, who waits for which, and the asking and answering on a link.

mod channel;
mod evidence;
mod fair;
mod foresight;
mod gifts;
mod responder;
mod wants;
mod wishes;

use cellmesh_crdt::Vector;
use cellmesh_sync::fetch::Receipts;
use serde::{Deserialize, Serialize};

pub(crate) use self::channel::{Ask, Fetcher};
pub(crate) use self::evidence::{Checked, Evidence};
pub(crate) use self::foresight::Foresight;
pub(crate) use self::responder::Said;
pub(crate) use self::wants::{Need, Progress, Wants};
pub(crate) use self::wishes::Wishes;

/// Who waits for a fetch. A later one is more pressing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claim {
    /// Nobody, but the key was read this often.
    Background(u16),
    /// A connection, by a short name, that waits for other keys too.
    Pipelined(u16),
    /// One that waits for nothing else.
    Alone(u16),
}

impl Claim {
    /// That of a fetch whose read was refused. It is likely to be sent again.
    const GIVEN_UP: Self = Self::Background(2);

    /// Keys that are read again and again go before others that nobody waits for, however large they are.
    fn rank(self) -> u8 {
        match self {
            Self::Background(reads) => u8::from(reads > 1),
            Self::Pipelined(_) => 2,
            Self::Alone(_) => 3,
        }
    }
}

/// What is said about one key, which comes as a frame.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// I know the frame's `base`, and need its `upto`. Send the key unless you have this digest for it. With no digest, I
    /// can take it only as frames.
    Ask { digest: Option<[u8; 8]>, claim: Claim },
    /// You lack none of the frame's `upto` in this key, unless you have a version of those that its `base` lacks.
    Same,
    /// The frame is the key, and it lacks none of these writes either. The receipts are those of its writes beyond the `base`.
    State(Vector, Receipts),
    /// Nobody waits any more for my fetch of this key, so answer it in the background.
    Withdraw,
    /// The frame is all of a key that I have fetched and cannot merge. The receipts are those beyond its `base`.
    Gift(Receipts),
    /// The answer to that. My disk has the frame's `upto` of the key.
    Taken,
}
