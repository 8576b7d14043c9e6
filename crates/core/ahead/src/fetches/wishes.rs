//! The keys that reads did not wait for, counted so that the hottest are fetched first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cellmesh_crdt::Blob;
use parking_lot::Mutex;

const KEYS_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Wishes(Mutex<BTreeMap<Blob, u16>>);

impl Wishes {
    /// A read that would have to wait for another is not counted. A hot key soon has the next.
    pub fn note_read(&self, key: &[u8]) {
        let Some(mut reads) = self.0.try_lock() else { return };
        if let Some(count) = reads.get_mut(key) {
            *count = count.saturating_add(1);
        } else if reads.len() < KEYS_MAX {
            reads.insert(key.into(), 1);
        }
    }

    /// Offers each key with its reads, the hottest first. It keeps those that `fetch` returns false for, but leaves room for new ones.
    pub fn pursue(&self, mut fetch: impl FnMut(&Blob, u16) -> bool) {
        let mut keys = Vec::from_iter(std::mem::take(&mut *self.0.lock()));
        keys.sort_by_key(|(_, count)| Reverse(*count));
        keys.retain(|(key, count)| !fetch(key, *count));
        keys.truncate(KEYS_MAX / 2);
        self.0.lock().extend(keys);
    }
}
