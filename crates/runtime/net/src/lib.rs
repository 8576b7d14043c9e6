//! Links between cells: one mutual-TLS connection for each pair, shared by prioritised lanes.
//!
//! A [`Network`] dials the cells that somebody [wants](Network::want), accepts those that dial in, and tells each
//! [`Handler`] about the links and the messages on its lanes. Lanes carry opaque bytes, in order and reliably, until
//! the link ends. The crate also finds dead links and paces bulk data, so its users need no heartbeats of their own.
//!
//! Each peer has one task (`peer`), which owns the dialing (`dial`, `budget`, `names`, `detour`, `handshake`) and the current connection
//! (`connection`), and on a lossy link another (`second`). The byte format (`wire`), the queues (`outbox`) and the timing rules (`flow`, `pacer`)
//! do no IO. A connection that is busy with requests is lent to the thread that runs them (`loan`).

mod beat;
mod budget;
mod buffers;
mod congestion;
mod connection;
mod connector;
mod delay;
mod detour;
mod dial;
mod error;
mod finish;
mod flow;
mod handshake;
mod lane;
mod link;
mod loan;
mod lobby;
mod lull;
mod meter;
mod names;
mod narrow;
mod network;
mod order;
mod outbox;
mod pacer;
mod phrasebook;
mod pulse;
mod refused;
mod repair;
#[cfg(test)]
mod samples;
mod second;
mod socket;
mod tcp;
mod tcp_info;
mod tls;
mod wire;

pub use beat::{BULK_BYTES, Beat};
pub use dial::HANDSHAKE_TIME_MAX;
pub use error::NetError;
pub use lane::Lane;
pub use link::{Contact, Handler, Hearing, Link, LinkId};
pub use loan::Loan;
pub use lobby::Lobby;
pub use names::{Names, Working};
pub use network::{Network, PAUSE_AFTER_ACCEPT_ERROR, PeerStatus, PendingListener, Want};
pub use tcp_info::{quiet_time_before_close, received_data};
pub use tls::crypto_provider;
