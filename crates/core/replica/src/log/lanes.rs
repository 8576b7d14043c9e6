//! Where in a segment a block and its twin go: blocks fill the first half, and twins the second.
//!
//! So one bad stretch of the disk takes only one copy. A replay finds blocks wherever they lie.

use super::block::Places;

/// What all places in a segment must keep to.
#[derive(Clone, Copy)]
pub(crate) struct Spacing {
    pub alignment_bytes: usize,
    /// The least that lies between the end of a block and its twin. It is a multiple of the alignment.
    pub gap_bytes: usize,
}

/// The free parts of the two halves.
#[derive(Clone, Copy)]
pub(crate) struct Lanes {
    spacing: Spacing,
    block: usize,
    middle: usize,
    twin: usize,
    end: usize,
}

impl Lanes {
    /// Those of an empty segment of this size.
    pub fn new(bytes: usize, spacing: Spacing) -> Self {
        let middle = bytes / 2 / spacing.alignment_bytes * spacing.alignment_bytes;
        Self { spacing, block: 0, middle, twin: middle, end: bytes }
    }

    pub fn have_room(&self, bytes: usize) -> bool {
        self.block + bytes <= self.middle && self.twin_of(bytes) + bytes <= self.end
    }

    /// The offsets of a block of this size and of its twin, and what is free after them. With no room the segment grows.
    pub fn place(mut self, bytes: usize) -> (Places, Self) {
        if !self.have_room(bytes) {
            let start = if self.block == 0 { 0 } else { self.twin };
            let half_bytes = bytes.max(self.spacing.gap_bytes) + self.spacing.gap_bytes;
            let middle = start + half_bytes;
            self = Self { block: start, middle, twin: middle, end: middle + half_bytes, ..self };
        }
        let twin = self.twin_of(bytes);
        ([self.block, twin], Self { block: self.block + bytes, twin: twin + bytes, ..self })
    }

    /// Where the next block and its twin will most likely go, if a segment of this size has room for them.
    pub fn next(&self, segment_bytes: usize) -> Option<Places> {
        let bytes = self.spacing.alignment_bytes;
        let places = [self.block, self.twin_of(bytes)];
        (self.have_room(bytes) && places[1] + bytes <= segment_bytes).then_some(places)
    }

    fn twin_of(&self, bytes: usize) -> usize {
        self.twin.max(self.block + bytes + self.spacing.gap_bytes)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_copies_overlap_and_each_twin_keeps_its_distance(
            (segment_bytes, gap) in (0..40_000_usize, 0..8_usize),
            sizes in prop::collection::vec(1..20_usize, 1..30),
        ) {
            let mut lanes = Lanes::new(segment_bytes, Spacing { alignment_bytes: 512, gap_bytes: gap * 512 });
            let mut taken = Vec::new();
            for bytes in sizes.into_iter().map(|size| size * 512) {
                let ([block, twin], rest) = lanes.place(bytes);
                lanes = rest;
                prop_assert!(block % 512 == 0 && twin % 512 == 0 && twin >= block + bytes + gap * 512);
                taken.extend([(block, block + bytes), (twin, twin + bytes)]);
            }
            prop_assert!(taken.into_iter().sorted().tuple_windows().all(|(left, right)| left.1 <= right.0));
        }
    }
}
