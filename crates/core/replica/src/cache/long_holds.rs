//! The shards that are locked to merge or store a large unit, or to run a long transaction. A command waits for those as it does for the disk, so that
//! its thread goes on with other clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use crate::Loading;

#[derive(Default)]
pub(crate) struct LongHolds {
    count: AtomicUsize,
    holds: Mutex<BTreeMap<usize, Hold>>,
}

struct Hold {
    shards: Vec<usize>,
    waiting: Vec<Arc<Loading>>,
}

/// Ends its hold when it is dropped.
pub struct LongHold<'a> {
    all: &'a LongHolds,
    key: usize,
}

impl LongHolds {
    pub fn is_empty(&self) -> bool {
        self.count.load(Ordering::Relaxed) == 0
    }

    pub fn begin(&self, shards: Vec<usize>) -> LongHold<'_> {
        let mut holds = self.holds.lock();
        let key = holds.last_key_value().map_or(0, |(last, _)| last + 1);
        holds.insert(key, Hold { shards, waiting: Vec::new() });
        self.count.fetch_add(1, Ordering::Relaxed);
        LongHold { all: self, key }
    }

    /// Makes the loading wait for the present holds of a shard, and says whether there are any.
    pub fn hold_up(&self, shard: usize, loading: &Arc<Loading>) -> bool {
        if self.is_empty() {
            return false;
        }
        let mut is_held = false;
        for hold in self.holds.lock().values_mut().filter(|hold| hold.shards.contains(&shard)) {
            loading.begin_step();
            hold.waiting.push(loading.clone());
            is_held = true;
        }
        is_held
    }
}

impl Drop for LongHold<'_> {
    fn drop(&mut self) {
        let hold = self.all.holds.lock().remove(&self.key);
        self.all.count.fetch_sub(1, Ordering::Relaxed);
        hold.iter().flat_map(|hold| &hold.waiting).for_each(|loading| loading.end_step());
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn a_command_waits_for_the_holds_that_it_met_and_no_others() {
        let (holds, loading) = (LongHolds::default(), Loading::new(Waker::noop()));
        let [first, second, elsewhere] = [vec![1, 2], vec![2], vec![3]].map(|shards| holds.begin(shards));
        assert!(!holds.hold_up(0, &loading) && loading.is_done());
        assert!(holds.hold_up(2, &loading));
        let later = holds.begin(vec![2]);
        drop(first);
        assert!(!loading.is_done());
        drop(second);
        assert!(loading.is_done());
        drop((elsewhere, later));
        assert!(holds.is_empty());
    }
}
