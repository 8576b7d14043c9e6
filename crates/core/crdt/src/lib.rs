//! Ring positions, dots, knowledge, frames and the one merge rule.
//!
//! Causality belongs to places on the ring, not to slots or owners. This crate knows nothing of data types,
//! disks, links or the map.

mod cell;
mod chunks;
mod closing;
mod frame;
mod gathered;
mod index;
mod item;
mod key;
mod knowledge;
mod packed;
pub mod planted;
pub mod protocol;
mod removal;
mod retraction;
mod ring;
mod short_list;
mod spans;
mod squeezed;
mod stand_in;
mod stretches;
mod tier;
mod time;
mod vector;

pub use cell::CellId;
pub use closing::{Closing, Closings};
pub use frame::{Frame, Reach};
pub use gathered::Gathered;
pub use index::{Derive, Derived, Index, TALLIES};
pub use item::{COUNTS, CROWDED_VERSIONS, KeyDelta, Part, Unit, Version, Versions, compare_names};
pub use key::{KEY_BYTES_MAX, Key, Memo, NAME_BYTES, Step};
pub use knowledge::Knowledge;
pub use packed::Packed;
pub use removal::{Removal, Removals};
pub use ring::{Border, HASH_SLOTS, Position, RING, Span, hash_tag, overlap};
pub use short_list::short_list;
pub use spans::{Spans, without};
pub use tier::Tier;
pub use time::{Age, Now};
pub use vector::{Actor, Dot, Vector};

/// Immutable bytes: inline up to 20, and shared beyond that.
pub type Blob = byteview::ByteView;
