//! What a link reports of itself.

use cellmesh_crdt::Span;
use cellmesh_replica::Source;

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
    /// Those of them that were packed once for many links.
    pub shared_frames_sent: u64,
    /// Frames sent from snapshots.
    pub chunks_sent: u64,
    /// Frames that the peer rejected.
    pub frames_rejected: u64,
    /// Batches with some part of a write that the peer has confirmed.
    pub pieces_confirmed: u64,
}

/// A span that a link has started again with no shortcuts, since it made no progress there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Repair {
    /// Where the link leads.
    pub peer: Source,
    /// The span.
    pub span: Span,
    /// What had gone wrong.
    pub trouble: Trouble,
}

/// Why a span is repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// A frame was rejected, and so was the next try.
    #[error("the peer rejected it twice")]
    RejectedTwice,
    /// All was sent, and not all has arrived.
    #[error("the peer lacks writes that counted as sent")]
    Stalled,
}
