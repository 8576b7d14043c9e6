//! Notes of deleted deadlines that had replaced or met another.
//!
//! A dark cell may have written under the other one. Without a note, that write would end at the time it was made
//! under, although a longer life had overruled it.

use cellmesh_crdt::{Blob, Dot, Unit};
use serde::{Deserialize, Serialize};

use super::stored::Dots;
use crate::payload;

/// The part that holds the notes. A claim's name is longer.
pub(super) const RETIRED: &[u8] = &[0];

/// While a cell is dark no note can go, and a rate limit may start its key anew every second.
const MOST_NOTES: usize = 16;

/// The deadlines that one deletion removed.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Retired {
    /// The latest time of these deadlines and of all that they replaced. No cell writes under any of them after that.
    pub(super) needed_until_ms: u64,
    /// The end of the longest life, or `None` for `PERSIST`.
    pub(super) at_ms: Option<u64>,
    pub(super) roots: Dots,
    pub(super) deadlines: Dots,
    /// The highest dot of each actor that their setters saw.
    pub(super) seen: Dots,
}

impl Retired {
    pub(super) fn read_all(expiry: &Unit) -> Vec<Self> {
        expiry.versions(RETIRED).iter().filter_map(payload::decode::<Vec<Self>>).flatten().collect()
    }

    /// The payload for those of the notes that are needed longest.
    pub(super) fn encode_all(mut notes: Vec<Self>) -> Blob {
        notes.sort_unstable_by(|first, second| second.cmp(first));
        notes.dedup();
        notes.truncate(MOST_NOTES);
        payload::encode(&notes)
    }

    pub(super) fn replaced(&self, deadline: Dot) -> bool {
        !self.deadlines.contains(&deadline)
            && self.seen.iter().any(|last| last.actor == deadline.actor && last.sequence >= deadline.sequence)
    }
}
