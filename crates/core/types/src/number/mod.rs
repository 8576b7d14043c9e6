//! Numbers that many cells change at once: counters, hash fields, scores and numbers in documents.
//!
//! A number is its winning assignment plus its increments, and this module keeps the increments. Each actor adds its
//! own up in a *run*. Whoever replaces or deletes the number leaves a *cut* on each other actor's run, so that only
//! what that actor adds unseen still counts, and a *stub* to say that it happened. Collection swaps old runs for a
//! *fold*, which counts while its *anchor* is live. A *mark* is a cut that waits for the key's deadline, and a *notch*
//! one that a longer life can undo. A *pledge* is one that waits for an erasure. A *void* takes back increments that were made twice.
//! An *estate* lists the increments that have come back from a backup.
//!
//! A unit can hold many numbers, each at its own *place*. Every type but the document has one, at [`WHOLE_UNIT`].

mod amount;
mod erasing;
mod estates;
mod long_double;
mod notches;
mod parts;
mod read;
mod stubs;
mod ties;
mod voids;
mod write;

pub(crate) use amount::Amount;
pub(crate) use erasing::{erasing, has_unpledged_run, is_erased_in_part, is_pledge, pledge};
pub(crate) use estates::{Estate, forfeit, renew_stubs};
pub(crate) use long_double::LongDouble;
pub(crate) use notches::{counts_of_windows, is_watched, renew_notches};
pub(crate) use parts::{
    Cut, Fold, Item, Role, Run, is_number_name, is_number_part, is_run_name, number_parts, parts_under, places,
};
pub(crate) use read::{Number, sum};
pub(crate) use stubs::{OwnStub, carried_over};
pub(crate) use ties::{Ties, tieable, tied};
pub(crate) use voids::{Increment, Point, Terms, Void, add_voids, made_sure};
pub(crate) use write::{anchors_at_end, edit, expire, has_unmarked_run, increment, increment_all, mark, reset, runs};

/// The place of a unit's only number.
pub(crate) const WHOLE_UNIT: &[u8] = b"";
