//! Where routes have left their servers, so that later reads may have gone to another replica.

use std::ops::RangeInclusive;

use cellmesh_map::Stretch;

/// The ring is noted in parts, by this many of a position's first bits.
const PART_BITS: u32 = 10;

#[derive(Debug)]
pub(super) struct Turns {
    count: u64,
    /// For each part, the count after its last turn.
    last: Vec<u64>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { count: 0, last: vec![0; 1 << PART_BITS] }
    }
}

impl Turns {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn note(&mut self, stretch: Stretch) {
        self.count += 1;
        self.last[parts_of(stretch)].fill(self.count);
    }

    pub fn has_any_since(&self, count: u64, stretch: Stretch) -> bool {
        self.last[parts_of(stretch)].iter().any(|last| *last > count)
    }
}

fn parts_of(stretch: Stretch) -> RangeInclusive<usize> {
    let [first, last] = [stretch.start, stretch.end].map(|at| (at.0 >> (u64::BITS - PART_BITS)) as usize);
    first..=last
}
