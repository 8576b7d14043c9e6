//! What lives, claims and lapses have in common. Each is one version in a key's expiry unit.

use cellmesh_crdt::{Blob, Dot};
use smallvec::SmallVec;

use super::stretches::Stretches;

/// The end of a life that has none.
pub(super) const NEVER: u64 = u64::MAX;

/// Stored for a version's own dot, which has no number until the commit.
pub(super) const OWN_SEQUENCE: u64 = 0;

pub(super) type Dots = SmallVec<[Dot; 2]>;

/// Some writes, and when they end unless a longer life keeps them.
pub(super) struct Record {
    pub part: Blob,
    pub dot: Dot,
    pub end_ms: u64,
    pub writes: Stretches,
    /// The writes by which other records know that they are about the same key. See [`super::held`].
    pub held: Stretches,
    /// Whether `held` shows when the key began.
    pub is_dated: bool,
    /// The lives that the writes are under.
    pub named: Dots,
    /// A life and all that replace it, one after another, are a *line*. These are the first lives of their lines.
    pub roots: Dots,
    /// Whether it gives its time only to the writes that no life or lapse has. See [`super::claim`].
    pub is_fallback: bool,
}

impl Record {
    pub fn is_in_line(&self, roots: &Dots) -> bool {
        roots.iter().any(|root| self.roots.contains(root))
    }
}

/// No other cell can have heard of a dot that is still pending, so none is named.
pub(super) fn distinct<'a>(dots: impl Iterator<Item = &'a Dot>) -> Dots {
    let mut dots: Dots = dots.copied().filter(|dot| !dot.is_pending()).collect();
    dots.sort_unstable();
    dots.dedup();
    dots
}
