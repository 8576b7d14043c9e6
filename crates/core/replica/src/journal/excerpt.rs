//! The journals' marks for rows that reach the store in sorted files.

use cellmesh_crdt::Knowledge;

use super::EpochRemovals;
use super::mark::Mark;
use super::written::Sizes;

/// What the two journals say of some rows.
#[derive(Default)]
pub struct Excerpt {
    pub(super) written: Vec<Mark>,
    pub(super) written_floor: Knowledge,
    /// The rows are not in the store yet, and the journals' budgets follow their size.
    pub(super) sizes: Sizes,
    pub(crate) removals: EpochRemovals,
}

impl From<EpochRemovals> for Excerpt {
    fn from(removals: EpochRemovals) -> Self {
        Self { removals, ..Self::default() }
    }
}
