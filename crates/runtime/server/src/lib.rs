//! Assembles one cell. The decisions are made in crates that do no IO; each module here drives one of them with
//! threads, sockets and clocks, and [`Cell::start`] connects the drivers.

mod addresses;
mod archive;
mod archives;
mod background;
mod cell;
mod checkups;
mod clients;
mod clock;
mod consensus;
mod control;
mod displaced;
mod fill;
mod forward;
mod given_up;
mod http;
mod huge_pages;
mod keys;
mod link_policy;
mod listen;
mod mesh;
mod notify;
mod options;
mod read_ahead;
mod scheduling;
mod spec;
mod spool;
mod status;
mod storage;
mod sync;
mod unsent;
mod users;
mod workers;

pub use archive::{Archive, Holdings};
pub use archives::Archives;
pub use cell::Cell;
pub use cellmesh_session::check_rules;
pub use clock::Clock;
pub use control::{Channel, Report, Request};
pub use given_up::GivenUp;
pub use huge_pages::{allow_huge_pages, map_code_in_huge_pages};
pub use mesh::MeshHandle;
pub use options::Options;
pub use scheduling::give_way_to_commands;
pub use storage::Storage;
pub use sync::Syncer;
