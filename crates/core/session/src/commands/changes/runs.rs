//! Tells a consumer that a replica has restarted. It may then be on a snapshot that nothing gives away, and have lost a write
//! that the consumer read for a page which it gave up. No cell knows that key any more.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::cursor::hash;
use crate::work::Source;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Runs {
    /// The run in which each replica last answered, both by a hash.
    met: BTreeMap<u32, u32>,
    /// Whether a lap has ended. Until then every replica is new.
    has_lapped: bool,
    is_restart_untold: bool,
}

impl Runs {
    /// A replica that the cursor has never met may have answered such a page too.
    pub fn meet(&mut self, source: &Source) {
        let run = hash(&source.actor) as u32;
        let earlier = self.met.insert(hash(&source.cell) as u32, run);
        self.is_restart_untold |= earlier.map_or(self.has_lapped, |earlier| earlier != run);
    }

    /// Returns whether the page must tell of a restart. That is once for the lap, since the consumer may read all its keys.
    pub fn end_lap(&mut self) -> bool {
        self.has_lapped = true;
        std::mem::take(&mut self.is_restart_untold)
    }

    pub fn entry_count(&self) -> usize {
        self.met.len()
    }
}
