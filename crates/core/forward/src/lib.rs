//! Forwarding: it carries requests to a replica of their keys and the answers back, and runs no command itself.
//!
//! A replica reports what it knew when it answered. The cell keeps that as the *floor* of the answer's keys, or as the *base* of
//! their whole range. Each request goes with its floor and base, and any replica holds it until it has that much of the request's
//! own keys. So the choice of a replica is only a hint, and a wrong one costs time.
//!
//! Each map range has a *server*, which gets its requests in the calm. A depot *steers* a plain request to another home that it
//! expects to answer sooner, and takes it back from one that is late.
//!
//! If no cell in reach has some of what was shown, the cell ends the sessions that may have seen it, and lowers the floors.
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
    Transmits, Uptake, is_one_key,
};
pub use config::Config;
pub use gauge::LagGauge;
pub use job::{Failure, Goal, Job, Login, Nature, Outcome, Ticket, Work, Written, decode_value};
pub use lists::{begin_message, decode_metered, metered_list};
pub use repeats::{KeptChunks, SentChunks};
pub use serving::{Asked, Batch, Batches, Inbox, Outbox};
pub use succession::{piece_at, succession_at, successions};
pub use table::Table;
pub use wire::{
    Answer, Ask, Cause, Direction, Handout, Origin, Run, STREAMS, Sight, WireError, greeting, limit_requests,
};
