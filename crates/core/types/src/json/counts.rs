//! What would take a pass over a much edited array or object to work out. It is kept until another cell edits the
//! document.

use std::collections::BTreeMap;

use super::place::Place;

/// With fewer edits under a place than this, counting again is as quick.
pub(super) const EDITS_MIN: usize = 8;

#[derive(Default)]
pub(crate) struct Counts(BTreeMap<Place, u64>);

impl Counts {
    /// An array's length, or the order that puts a new member after all that an object has.
    pub(super) fn get(&self, place: &[u8]) -> Option<u64> {
        self.0.get(place).copied()
    }

    pub(super) fn keep(&mut self, place: &[u8], count: u64) {
        self.0.insert(place.into(), count);
    }

    pub(super) fn change(&mut self, place: &[u8], change: impl FnOnce(u64) -> u64) {
        if let Some(count) = self.0.get_mut(place) {
            *count = change(*count);
        }
    }

    /// Forgets all at and under a place.
    pub(super) fn forget(&mut self, place: &[u8]) {
        let later = self.0.range::<[u8], _>((std::ops::Bound::Included(place), std::ops::Bound::Unbounded));
        let under = Vec::from_iter(later.map(|(under, _)| under.clone()).take_while(|under| under.starts_with(place)));
        under.iter().for_each(|place| _ = self.0.remove(place));
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }
}
