//! The side of a link that runs the peer's requests.

mod inbox;
mod outbox;
mod reported;

pub use inbox::{Asked, Inbox};
pub use outbox::{Batch, Batches, Outbox};
