//! The 64-bit name of one version of one item, which a sweep's two sides compare to find removals.

use cellmesh_crdt::Dot;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Makes the fingerprints of one unit's versions.
#[derive(Clone, Copy)]
pub(crate) struct Fingerprinter(u64);

impl Fingerprinter {
    pub fn new(key: &[u8], unit: &[u8]) -> Self {
        Self(xxh3_64_with_seed(unit, xxh3_64(key)))
    }

    pub fn of(self, part: &[u8], dot: Dot) -> u64 {
        let dot = u128::from(dot.actor.0) << 64 | u128::from(dot.sequence);
        xxh3_64_with_seed(&dot.to_le_bytes(), xxh3_64_with_seed(part, self.0))
    }
}
