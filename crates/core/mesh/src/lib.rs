//! A cell's duties under the map: passing it on, attaching, joining, leaving, and the check at start.
//!
//! [`Mesh`] decides which links a cell needs, what each of them syncs, and what the replica serves and accepts. It
//! moves no data, does no IO and reads no clock.
//!
//! Each duty is a module with its own state. `mesh.rs` runs them in order and hands each the others that it needs, and
//! `local.rs` has what they all work with.

mod allowance;
mod answers;
mod attach;
mod awaited;
mod balancing;
mod beat;
mod catch_up;
mod clock;
mod config;
mod detours;
mod fills;
mod fleet;
mod gossip;
mod guessed_lives;
mod handover;
mod homecoming;
mod inquiry;
mod kept_time;
mod lineage;
mod local;
mod lost_maps;
mod lost_values;
mod marks;
mod mesh;
mod message;
mod notebook;
mod peers;
mod petition;
mod proposals;
mod reach;
mod relays;
mod retired;
mod rounds;
#[cfg(test)]
mod samples;
mod seal;
mod settings;
mod spread;
mod stock;
mod view;
mod warrants;
mod wide_moves;
mod wire;

pub use clock::TimeSource;
pub use config::Config;
pub use fleet::{
    CHECKUP_PERIOD, Checkup, Contact, Fate, Finding, Fleet, LinkBacklog, Loss, LostDisk, LostDisks, Objection, Program,
    Release, Row, TransactionNotes, Usage, Versions, Vitals,
};
pub use kept_time::{Boot, TIME_SAVE_PERIOD, corrected_time_ms};
pub use mesh::{Effect, Identity, Mesh};
pub use message::{is_awaited, is_routine};
pub use notebook::{DiskHistory, NotebookError, may_be_data_of, saved_map, whole_spans};
pub use proposals::Ticket;
pub use retired::refusal_as_retired;
pub use rounds::{RoundStatus, RoundsConfig, note_courier_file};
pub use seal::Proof;
pub use stock::{Proofs, Shortage};
pub use view::{ProposalError, View};
