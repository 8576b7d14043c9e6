//! The data protocol of one link: what to send to a peer, and how to merge what it sends.
//!
//! A [`LinkSync`] has two halves that run side by side. The receiving half says which spans it wants and what it knows
//! of them. The sending half then tails the replica's history where that reaches back far enough, and sweeps a
//! snapshot elsewhere. Nothing here does IO or reads a clock, and nothing is stored: the replicas' knowledge is the
//! only record of progress, so a new link carries on where any other left off.

mod background;
mod borrower;
mod budget;
mod claims;
mod config;
mod difference;
mod estimate;
mod far_end;
pub mod fetch;
mod fingerprint;
mod flow;
mod inquiry;
mod link;
mod ration;
mod receipts;
mod receive;
mod send;
mod sieve;
mod sketch;
mod spans;
mod spool;
mod status;
mod weight;
mod wire;

pub use background::{Background, MIND_EVERY};
pub use budget::Budget;
pub use config::{Config, Pace, Sharing};
pub use estimate::backlog_bytes;
pub use flow::Flow;
pub use link::{Half, LinkSync, Path, Step, SyncLane, Urgency, source_of};
pub use ration::{Rationing, UNRATIONED_PRIORITY};
pub use spool::{Scratch, Scratches, Spool};
pub use status::{Backlog, Counters, Repair, Status, Trouble};
pub use wire::Malformed;

/// Why a link must end. A new one starts afresh.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The peer runs a release with another wire format.
    #[error("the peer speaks sync format {theirs}, and this cell speaks {}", wire::VERSION)]
    Version {
        /// The peer's format.
        theirs: u8,
    },
    /// The peer broke the protocol.
    #[error("bad sync message: {0}")]
    Malformed(#[from] Malformed),
    /// A field cell has kept reads waiting for too long.
    #[error("the field cell has not said in time what it has, and counts as dark for a while")]
    Withheld,
    /// A field cell's word would take too much memory.
    #[error("the field cell claims more knowledge than its quota; unless it is stolen, raise that with MESH LIMIT")]
    OverQuota,
    /// The disk failed under a frame that crosses in pieces.
    #[error("cannot keep a large value while it arrives: {0}")]
    Spool(#[from] std::io::Error),
    /// This cell's replica cannot go on.
    #[error(transparent)]
    Replica(#[from] cellmesh_replica::Refusal),
}
