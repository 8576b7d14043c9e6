//! What a link reports of itself.

use serde::{Deserialize, Serialize};

/// The state of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Whether both ends want all the link's spans and, as far as this end can tell, know the same of them.
    pub caught_up: bool,
    /// What this end has still to send or to get confirmed.
    pub outgoing: Backlog,
    /// What the peer says that it has still to send.
    pub incoming: Backlog,
    /// What the link has done so far.
    pub counters: Counters,
}

/// An estimate of what has still to cross a link in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Bytes on the wire.
    pub bytes: u64,
    /// The time that they will take at the recent rate.
    pub milliseconds: u64,
}

/// Totals since the link began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Frames sent from history.
    pub tail_frames_sent: u64,
    /// Those of them that left their items to shipments.
    pub claims_sent: u64,
    /// Frames sent from snapshots.
    pub chunks_sent: u64,
    /// Frames that the peer rejected.
    pub frames_rejected: u64,
}
