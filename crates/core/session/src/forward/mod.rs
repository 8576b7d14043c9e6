//! Forwarding: choosing the replica that answers for each range, and carrying requests to it and back.
//!
//! All connections of a cell use one replica per map range, and a replica's state only moves forward. So the session
//! guarantees cost nothing until that replica changes. [`settle`] holds the rules for a change.

mod deferral;
mod expiry;
mod home;
mod job;
mod ledger;
mod links;
mod logins;
mod mailbox;
mod patience;
mod peer;
mod preload;
mod route;
mod router;
mod settle;
mod spanning;
mod table;
mod wire;

pub use home::Home;
pub(crate) use job::{Failure, Goal, Job, Outcome, Ticket, Written, decode_value};
pub(crate) use links::Answers;
pub use links::Transmits;
pub(crate) use mailbox::{Letter, LockedRouter, Mailbox, Queue, Submission};
pub(crate) use patience::Arrival;
pub use peer::LinkFacts;
pub(crate) use router::{Router, SessionId};
pub(crate) use table::Table;
pub use wire::{Direction, STREAMS, WireError};
