//! What can go wrong on a disk, and why a replica may turn work away.

use std::io;

use cellmesh_crdt::Blob;

/// How much of a key an error shows.
const SHOWN_KEY_BYTES_MAX: usize = 128;
const CUT_SHORT: &str = "it filled up in a step that cannot be repeated; the cell starts again once it has room";

/// A failure of the store or of the log's device.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// There is no room. Nothing is lost, and the same call may succeed later.
    #[error("the disk is full")]
    Full,
    /// Stored bytes are not what was written.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// Stored bytes pass their checksum and make no sense. That is a fault of the program, so nothing may be given up for it.
    #[error("stored data cannot be read by this build, and is left as it is: {0}")]
    Malformed(String),
    /// The data was written in a format that this build cannot read.
    #[error("the {what} has format version {found}, and this build reads version {supported}")]
    Format {
        /// What was being read.
        what: &'static str,
        /// Its version.
        found: u8,
        /// The version that this build writes.
        supported: u8,
    },
    /// Any other failure, after which it is unknown what the disk holds.
    #[error("the disk failed: {0}")]
    Failed(String),
}

impl StorageError {
    /// What it means in a step that only a new start can finish or undo.
    #[must_use]
    pub fn cutting_short(self) -> Self {
        if self == Self::Full { Self::Failed(CUT_SHORT.to_owned()) } else { self }
    }

    /// Whether a mere lack of room has cut such a step short.
    pub fn is_cut_short(&self) -> bool {
        matches!(self, Self::Failed(cause) if cause == CUT_SHORT)
    }

    /// Whether the process was short of open files or of memory, which says nothing against the disk.
    pub fn is_shortage(&self) -> bool {
        // RocksDB passes the system's errors on only as text.
        matches!(self, Self::Failed(cause) if ["Too many open files", "Cannot allocate memory"].iter().any(|text| cause.contains(text)))
    }
}

impl From<io::Error> for StorageError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Failed(error.to_string()),
        }
    }
}

impl From<postcard::Error> for StorageError {
    fn from(error: postcard::Error) -> Self {
        Self::Malformed(format!("a record does not decode: {error}"))
    }
}

/// Why a command or a frame was not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// A key lies outside the served ranges.
    #[error("this cell does not serve the key")]
    NotServed,
    /// A frame reaches outside the accepted spans.
    #[error("this cell takes no frames for that span")]
    NotAccepted,
    /// The disk is behind. Try again after [`Event::Relieved`](crate::Event::Relieved).
    #[error("the disk is behind")]
    Busy,
    /// Writes are refused until there is room again. Reads are served.
    #[error("the disk is full, so this cell takes no writes until there is room")]
    DiskFull,
    /// The command was undone, because it would have taken the cell past its memory.
    #[error("the command does not fit this cell's --memory, and has changed nothing; read or change less at a time")]
    NoRoom,
    /// The write was undone, because a value would have grown past this many bytes.
    #[error(
        "the value would be larger than the limit of {0} bytes, so nothing was written; the limit follows the least --memory among the key's replicas"
    )]
    ValueTooLarge(usize),
    /// The write was undone, because it would have taken more than this many bytes of the log.
    #[error("the command would change more than the limit of {0} bytes at once, so nothing was written")]
    WriteTooLarge(usize),
    /// The write was undone, because what it had taken would have been in a reply of more than this many bytes.
    #[error("the reply is larger than the limit of {0} bytes, so nothing was written")]
    ReplyTooLarge(usize),
    /// The write was undone, because it added a unit whose name has more than this many bytes.
    #[error("a member, a field or an edge's nodes would be longer than the limit of {0} bytes, so nothing was written")]
    NameTooLong(usize),
    /// The write was undone, because its receipt at one key would have had more than this many bytes.
    #[error(
        "a token's record of its increments to one key would pass {0} bytes, so nothing was written; split the transaction"
    )]
    ReceiptTooLarge(usize),
    /// The transaction was undone, because it had held its keys for this long.
    #[error("the transaction ran for over {0:?}, and has changed nothing; split it")]
    TooSlow(std::time::Duration),
    /// The command was undone, because it needs a payload of this key that damage took.
    #[error(
        "damage to a disk took a value of the key '{}', and no other cell has sent it yet; try again, or replace or delete it",
        .0[..SHOWN_KEY_BYTES_MAX.min(.0.len())].escape_ascii()
    )]
    PayloadLost(Blob),
    /// The disk failed, and the cell must be restarted.
    #[error("this cell has stopped, because {0}")]
    Stopped(StorageError),
}

impl Refusal {
    /// The text of an error reply, unless the command should wait or go elsewhere.
    pub fn complaint(&self) -> Option<String> {
        match self {
            Self::NotServed | Self::NotAccepted | Self::Busy => None,
            Self::DiskFull | Self::Stopped(_) => Some(format!("MISCONF {self}")),
            Self::TooSlow(_) => Some(format!("EXECABORT {self}")),
            Self::PayloadLost(_) => Some(format!("NOTREADY {self}")),
            Self::NoRoom => Some(format!("OOM {self}")),
            Self::ValueTooLarge(_)
            | Self::WriteTooLarge(_)
            | Self::ReplyTooLarge(_)
            | Self::NameTooLong(_)
            | Self::ReceiptTooLarge(_) => Some(format!("ERR {self}")),
        }
    }
}

impl From<StorageError> for Refusal {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Full => Self::DiskFull,
            other => Self::Stopped(other),
        }
    }
}
