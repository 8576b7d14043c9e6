//! Reading keys into the cache on the disk's own threads, so that a thread with many clients never waits for one's read.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;

use cellmesh_crdt::{Blob, Position};

use crate::{LongHold, Replica, Rows};

/// The threads that wait for the store's disk. A disk does many reads at once in the time of one.
pub trait Readers: Send + Sync {
    /// Whether reads have lately gone to the disk. While none do, commands need not look ahead.
    fn is_disk_bound(&self) -> bool;

    /// The store's rows, where a read fails unless memory can answer it.
    fn in_memory(&self) -> &dyn Rows;

    /// Starts a read, and does not wait for it.
    fn spawn(&self, read: Box<dyn FnOnce() + Send>);

    /// Starts writing a file, on a thread that no read needs, and does not wait for it.
    fn spawn_write(&self, write: Box<dyn FnOnce() + Send>);

    /// Calls `read` with each index below `count`, many at once, and returns when all are done.
    fn for_each(&self, count: usize, read: &(dyn Fn(usize) + Sync));
}

/// A key that a command will open.
#[derive(Debug)]
pub struct Wanted {
    /// Its name.
    pub key: Blob,
    /// The units that the command is likely to look at, which a large key does not bring along.
    pub units: Vec<Blob>,
}

/// Keys on their way into the cache. They may be evicted again before they are used, which only costs time.
#[derive(Debug)]
pub struct Loading {
    left: AtomicUsize,
    waker: Waker,
}

impl Loading {
    pub(crate) fn new(waker: &Waker) -> Arc<Self> {
        Arc::new(Self { left: AtomicUsize::new(0), waker: waker.clone() })
    }

    /// Whether all have been read. The waker is woken when that becomes true.
    pub fn is_done(&self) -> bool {
        self.left.load(Ordering::Acquire) == 0
    }

    pub(crate) fn begin_step(&self) {
        self.left.fetch_add(1, Ordering::AcqRel);
    }

    pub(crate) fn end_step(&self) {
        if self.left.fetch_sub(1, Ordering::AcqRel) == 1 {
            self.waker.wake_by_ref();
        }
    }
}

impl Replica {
    /// Whether [`Replica::load`] is worth calling: reads go to the disk, or some keys are locked for long.
    pub fn is_disk_bound(&self) -> bool {
        self.cache.backing.readers.is_disk_bound() || !self.cache.long_holds.is_empty()
    }

    /// Says that a command of so many steps locks these keys. If that takes long, [`Replica::load`] waits until the result
    /// is dropped.
    pub fn expect_steps(&self, keys: &[&[u8]], count: usize) -> Option<LongHold<'_>> {
        self.cache.begin_long_hold(count, keys.iter().map(|key| Position::of(key)))
    }

    /// Reads the keys that memory has, and starts to wait for those that are on the disk or locked for long, if there are any.
    pub fn load(self: &Arc<Self>, wanted: Vec<Wanted>, waker: &Waker) -> Option<Arc<Loading>> {
        let (cache, loading, mut must_wait) = (&self.cache, Loading::new(waker), false);
        for Wanted { key, units } in wanted {
            let position = Position::of(&key);
            if cache.long_holds.hold_up(cache.index(position), &loading) {
                must_wait = true;
            } else if !cache.preload_at_once(position, &key, units.iter()) {
                must_wait = true;
                loading.begin_step();
                let (replica, loading) = (self.clone(), loading.clone());
                cache.backing.readers.spawn(Box::new(move || {
                    replica.cache.preload((position, &key), units.iter(), &replica.loan());
                    loading.end_step();
                }));
            }
        }
        must_wait.then_some(loading)
    }
}
