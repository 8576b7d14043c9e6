//! Why a connection could not be made, or ended.

use std::io;

/// A failure of one connection, or of the keys that all of them use.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    /// The cell's own key or certificates cannot be used.
    #[error("the cell's key or certificates cannot be used: {0}")]
    Credentials(String),
    /// The socket or TLS failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer sent something that the protocol does not allow.
    #[error("the peer broke the link protocol: {0}")]
    Protocol(&'static str),
    /// The peer's messages would take more memory than this cell has for them.
    #[error("the peer's messages fill this cell's buffers, which are half of --memory")]
    Overfull,
    /// One side does not let the other in.
    #[error("refused: {0}")]
    Refused(String),
    /// The peer's own connection is to be the link.
    #[error("both cells dialed at once")]
    Crossed,
    /// The peer stopped answering.
    #[error("the peer does not answer")]
    Silent,
    /// The link ended without a fault.
    #[error("neither cell needs the link")]
    Unused,
    /// One side ended the link on purpose.
    #[error("closed: {0}")]
    Closed(String),
}
