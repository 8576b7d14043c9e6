//! The data types and their commands: what reads and writes do with a key's versions.
//!
//! Replicas merge versions without knowing what they mean. All meaning is here: a [`Command`] runs over locked keys
//! and reads them the same way at every cell, so equal versions give equal answers. `docs/merging.md` has the rules.

mod arguments;
mod blocking;
pub mod collect;
mod command;
mod commands;
mod copy;
mod deciding;
mod edge;
mod entry;
mod erasure;
mod events;
mod expiry;
mod failure;
mod fields;
mod finals;
mod glob;
pub mod globe;
mod index;
mod inspect;
mod json;
mod kind;
mod likely_units;
mod list;
mod lost;
mod memory_key;
mod number;
mod once;
pub mod parked;
mod payload;
mod precedents;
mod removal;
pub mod returned;
mod revival;
mod rights;
mod screened;
pub mod stock;
mod stream;
#[cfg(feature = "testing")]
pub mod testing;
mod traces;
mod undoing;
mod value;

pub use blocking::{Blocking, Look};
pub use command::{Command, KeyNames, Setting};
pub use commands::lifetimes::postpone_deadline;
pub use copy::KeyCopy;
pub use erasure::{ERASURE_UNIT, pledge_some, sweep_some};
pub use events::events;
pub use expiry::{
    EXPIRY_UNIT, LONG_BEFORE, claim_stragglers, counted_increments, deadline_ms, delete_expired, delete_some_expired,
    is_before_first_deadline, is_ended_by_this_write, key_rests_on, passed_deadlines, rests_on,
};
pub use fields::{Fields, Found, Prospect, TooBroad, with_units};
pub use finals::{
    KEY_SEAL_UNIT, SEALED_MEMBERS_UNIT, forget_unsealed, fuse_final, is_sealed, may_concern_seals, shown_change,
};
pub use glob::{check_pattern, glob_matches};
pub use index::derive;
pub use inspect::{
    Conflict, KeyInfo, conflicts, fingerprint, key_info, kind_needs, kind_of, needs_deleting, path_of, time_left_needs,
};
pub use kind::Kind;
pub use lost::{give_up_lost, has_lost, refuse_lost_records};
pub use once::{Recorder, settle_repeats};
pub use precedents::{Precedence, Precedent};
pub use revival::Merged;
pub use rights::KeyUse;
pub use traces::is_trace;
pub use undoing::{Place, Popped, Undoing};
