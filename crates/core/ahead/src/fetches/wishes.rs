//! The keys that reads did not wait for, counted so that the hottest are fetched first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::Name;

const KEYS_MAX: usize = 4096;

/// Once so many keys have found no room, the cooler ones are not even looked at.
const REFUSALS_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Wishes(Mutex<BTreeMap<Name, u16>>);

impl Wishes {
    /// A read that would have to wait for another is not counted. A hot key soon has the next.
    pub fn note_read(&self, name: &Name) {
        let Some(mut reads) = self.0.try_lock() else { return };
        if let Some(count) = reads.get_mut(name) {
            *count = count.saturating_add(1);
        } else if reads.len() < KEYS_MAX {
            reads.insert(name.clone(), 1);
        }
    }

    /// Offers each key with its reads, the hottest first. It keeps those that `fetch` returns false for, but leaves room for new ones.
    pub fn pursue(&self, mut fetch: impl FnMut(&Name, u16) -> bool) {
        let (mut keys, mut refusals) = (Vec::from_iter(std::mem::take(&mut *self.0.lock())), 0);
        keys.sort_by_key(|(_, count)| Reverse(*count));
        keys.retain(|(name, count)| {
            let is_kept = refusals >= REFUSALS_MAX || !fetch(name, *count);
            refusals += usize::from(is_kept);
            is_kept
        });
        keys.truncate(KEYS_MAX / 2);
        self.0.lock().extend(keys);
    }
}
