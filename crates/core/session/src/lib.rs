//! Client sessions. It makes a cell look like one Redis server that has every key, and does no IO.
//!
//! | type | how many | what the driver does with it |
//! | --- | --- | --- |
//! | [`Service`] | one per cell | feeds it views, link events and answers; sends what [`Service::poll`] returns |
//! | [`Connection`] | one per client | feeds it the client's bytes; sends its [`Connection::output`] |
//! | [`Home`] | one per link, or per stream of it | feeds it the peer's requests; sends its [`Home::poll_transmit`] |
//! | [`OwnHome`] | one per cell | polls it on a thread that runs commands |
//!
//! Each `poll` takes a waker, which is woken when another call has made work for it. A driver that polls everything
//! after every event may pass one that does nothing. Output is held back until the log is synced, so a driver also
//! looks for output whenever that has advanced.

mod access;
mod commands;
mod config;
mod connection;
mod crowd;
mod directory;
mod forward;
mod home;
mod host;
mod leaders;
mod loan;
mod notify;
mod refusals;
#[cfg(test)]
mod samples;
mod service;
mod settings;
mod stats;
mod wire;
mod work;

pub use access::{FirstUser, LinkUsers, Passwords, RulesError, Secret, Users, UsersSetup, check_rules};
pub use cellmesh_forward::{
    Direction, KeptChunks, LagGauge, LinkFacts, Lull, STREAMS, SentChunks, Transmits, Uptake, WireError, greeting,
    limit_requests,
};
pub use commands::{Entrance, FlushEvent, stretch_of_pattern};
pub use config::Config;
pub use connection::Connection;
pub use home::{Home, OwnHome};
pub use host::{Host, Pending};
pub use notify::{Notifier, NotifierOutput};
pub use service::{Service, Setup};
pub use stats::Latencies;
