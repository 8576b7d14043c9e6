//! What a link reports of itself.

pub use crate::wire::parts::Backlog;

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

/// Totals since the link began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Frames sent from history.
    pub tail_frames_sent: u64,
    /// Frames sent from snapshots.
    pub chunks_sent: u64,
    /// Frames that the peer rejected.
    pub frames_rejected: u64,
}
