//! A cell's duties under the map: passing it on, attaching, joining, leaving, and the check at start.

mod view;

pub use view::{ProposalError, View};
