//! The map: which cells there are, and which of them replicate each range of the ring.
//!
//! It is a pure state machine. Consensus orders the [`Change`]s, and every other cell follows by [`Diff`]s.
//! This crate knows nothing of data, links or time.

mod apply;
mod awaited;
mod balance;
mod cell;
mod change;
mod diff;
mod joining;
mod limits;
mod lost_homes;
mod map;
mod membership;
mod placement;
mod policy;
mod range;
mod rate;
mod recall;
mod rounds;
#[cfg(test)]
mod samples;
mod settings;
mod slots;
mod stretch;
mod teams;
mod tokens;
mod unjoined;

pub use awaited::Awaited;
pub use balance::{BalanceConfig, LARGE_TAG_HOLDERS_MAX, MERGE_COST, Observations, Reason, Report, Room, Step};
pub use cell::{Cell, CellSpec, DiskId, Standing};
pub use change::{Change, Claim, Refusal};
pub use diff::{Diff, DiffError};
pub use limits::{Limit, Limits};
pub use lost_homes::LostHome;
pub use map::{ClusterId, Map, RANKS_PER_PRIORITY, Slot, SlotId, VOTERS_MAX, Version, generation_at, generation_of};
pub use membership::has_most_of;
pub use placement::first_voters;
pub use range::{Member, Range, Status};
pub use rate::Rate;
pub use rounds::{RoundStep, Rounds};
pub use settings::{FlushSwitch, Revision, Setting, Settings};
pub use stretch::{Stretch, StretchError};
