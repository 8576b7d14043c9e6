//! Fills an empty replica with the stored rows of all its other homes at once.
//!
//! The mesh [reserves](cellmesh_replica::Replica::reserve_for_fills) what a new home knows nothing of, so that links ask for
//! no frames there. The new home is the *taker*. One *giver* surveys each such span and cuts it into *pieces*. Every giver in
//! reach is then asked for one piece after another, and streams it from one snapshot. A piece is ingested with its knowledge
//! and *released*, upon which links bring it up to date. So the knowledge is the only record of progress.
//!
//! Whatever is small, unusual or keeps failing is released empty, and frames fill it. Nothing here does IO or reads a clock.

mod config;
mod giver;
mod link;
mod plan;
#[cfg(test)]
mod samples;
mod taker;
mod wire;

pub use config::Config;
pub use link::{FillLink, Role, Step};
pub use plan::Fills;
pub use wire::Malformed;
