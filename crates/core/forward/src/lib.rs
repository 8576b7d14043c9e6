//! Forwarding: it carries requests to a replica of their keys and the answers back, and runs no command itself.
//!
//! A replica reports what it knew when it answered. A cell sends each map range to one replica, and while that stays
//! the same there is nothing to check, since a replica only moves forward. When another takes over, what the clients
//! were shown is *owed*: it goes along with the requests, and the replica holds each one until it has that much of the
//! request's own keys. So a route is only a hint, and a wrong one costs time.
//!
//! If no cell in reach has some of what is owed, the cell ends the sessions that may have seen it, and owes it no more.
//!
//! A read also waits for the [`Causes`] of what its cell's clients were handed.
//!
//! Each cell tells its links when it lags or stops, and routes then turn to another replica before a request can fail.
//!
//! A depot that falls silent is left within tens of milliseconds, and given up much later.
//!
//! A write has a *lease*, after which its replica does not start it. If it is given up, later writes to its keys wait that out.
//!
//! | type | how many | job |
//! | --- | --- | --- |
//! | [`Forwarder`] | one per cell | sends the requests of the cell's sessions, also those that its own replica must hold |
//! | [`Inbox`], [`Outbox`] | one per link, or per stream of it | keep a peer's requests in order, and their answers until the log is synced |

mod asking;
mod config;
mod gauge;
mod job;
mod lists;
mod repeats;
#[cfg(test)]
mod samples;
mod serving;
mod succession;
mod table;
mod wire;

pub use asking::{
    CAUSE_LIFE, Causes, Forwarder, Letter, LinkFacts, Lull, Mailbox, Sectors, SessionId, Setup, Submission, Targets,
    Transmits, is_one_key,
};
pub use config::Config;
pub use gauge::LagGauge;
pub use job::{Failure, Goal, Job, Login, Outcome, Ticket, Work, Written, decode_value};
pub use lists::{begin_message, decode_metered, metered_list};
pub use repeats::{KeptChunks, SentChunks};
pub use serving::{Asked, Batch, Batches, Inbox, Outbox};
pub use succession::{piece_at, succession_at, successions};
pub use table::Table;
pub use wire::{Answer, Ask, Cause, Direction, Handout, Run, STREAMS, Sight, WireError, greeting, limit_requests};
