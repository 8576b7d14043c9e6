//! What cells say about payloads that damage took.

use cellmesh_crdt::Blob;
use cellmesh_replica::LostValue;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Send me these payloads. I have this many bytes of the first.
    Ask(Vec<LostValue>, usize),
    /// To the first of those, at least.
    Answers(Vec<Answer>),
    /// I have got back some payload since I told you that I had lost one too.
    Restored,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// The payload's last bytes.
    End(Blob),
    /// Its next bytes. No other answer follows.
    Piece(Blob),
    /// I have lost it too, or it has been replaced.
    Lacking,
    /// I cannot tell yet, as when its write has not come.
    NotYet,
}
