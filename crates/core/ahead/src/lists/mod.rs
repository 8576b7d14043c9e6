//! Lists of changed keys, which spare every other key its fetch.
//!
//! A cell whose peer stays behind names the keys that the peer lacks a write to, a page at a time. Each page says up to
//! which writes the list is now complete there. Later rounds add what was written since, and what other peers have listed.
//! A list never becomes wrong: it only falls behind the goal.

mod heard;
mod mark;
mod pages;

use cellmesh_crdt::Span;
use serde::{Deserialize, Serialize};

pub(crate) use self::heard::{List, MARK_BYTES};
use self::mark::PackedMarks;
pub(crate) use self::pages::{Lister, Rounds};
use crate::knowledge::Packed;

/// A part of a list on the wire.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    span: Span,
    marks: PackedMarks,
    /// Of these writes, you lack none but to keys that this link has marked.
    listed: Packed,
}
