//! The Redis wire protocol, in both directions and both versions. It knows nothing of commands or sockets.
//!
//! A server reads with [`RequestParser`] and answers with [`Reply::write`]. A client does the opposite with
//! [`write_request`] and [`parse_reply`].

mod inline;
mod number;
mod reply;
mod reply_parser;
mod request;

pub use number::{format_double, parse_integer};
pub use reply::{Protocol, Reply, write_array_header, write_bulk};
pub use reply_parser::{is_one_reply, parse_reply};
pub use request::{Args, Request, RequestLimits, RequestParser, write_request};

/// Bytes that are not RESP, or that pass a limit. The stream cannot be read any further.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("Protocol error: {0}")]
pub struct ProtocolError(String);

impl ProtocolError {
    fn new(cause: impl Into<String>) -> Self {
        Self(cause.into())
    }
}
