//! Sync through a file on a drive, for a backlog that a link would take days to carry.
//!
//! A file holds its writer's state of some spans as [`Chunk`]s: all of it, or what the core had not confirmed. From each
//! chunk the reader makes the frames that a sweep would have sent. So a file is harmless
//! when it is read twice, late, in part, or beside a live link, for the same reasons that a frame is.

mod chunk;
mod cut_keys;
mod difference;
mod file;
mod unstored;

pub use chunk::{Chunk, Limits, chunks};
pub use cut_keys::CutKeys;
pub use difference::frames;
pub use file::{Label, Reader, Record, Writer};
pub use unstored::unstored;

/// Why a file could not be written or read to its end. The chunks before the failure are good.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The drive failed.
    #[error(transparent)]
    Io(std::io::Error),
    /// The file is something else.
    #[error("this is not a courier file")]
    Foreign,
    /// A later release wrote the file.
    #[error("the file has format {0}, and this cellmesh reads formats up to {known}", known = cellmesh_crdt::protocol::latest())]
    Version(u8),
    /// The file ends before its end mark.
    #[error("the file is cut short")]
    CutShort,
    /// A record fails its authentication.
    #[error("the file is damaged, or was written in another cluster")]
    Damaged,
    /// A record is authentic, but no cell would have written it.
    #[error("the file holds a malformed chunk")]
    Malformed,
    /// The file holds only changes, and this cell lacks what came before them.
    #[error(
        "the file holds only changes, and this home lacks what came before them; try another home, or pack it without --changes"
    )]
    Behind,
    /// The writer's store is behind its log, and its memory does not have all that lies between.
    #[error(
        "the file would lack the latest writes, which this cell's disk keeps out of its store; make room, or copy data/ to a sound disk"
    )]
    Unstored,
    /// The cell's own replica cannot go on.
    #[error(transparent)]
    Replica(#[from] cellmesh_replica::Refusal),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        if error.kind() == std::io::ErrorKind::UnexpectedEof { Self::CutShort } else { Self::Io(error) }
    }
}
