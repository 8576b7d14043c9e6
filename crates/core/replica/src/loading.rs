//! Reading keys into the cache on the disk's own threads, so that a thread with many clients never waits for one's read.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;

use cellmesh_crdt::{Blob, Position};

use crate::{Replica, Rows};

/// The threads that wait for the store's disk. A disk does many reads at once in the time of one.
pub trait Readers: Send + Sync {
    /// Whether reads have lately gone to the disk. While none do, handing one over costs more than making it.
    fn is_disk_bound(&self) -> bool;

    /// The store's rows, where a read fails unless the store's own memory can answer it.
    fn in_memory(&self) -> &dyn Rows;

    /// Starts a read, and does not wait for it.
    fn spawn(&self, read: Box<dyn FnOnce() + Send>);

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
    /// Whether all have been read. The waker is woken when that becomes true.
    pub fn is_done(&self) -> bool {
        self.left.load(Ordering::Acquire) == 0
    }
}

impl Replica {
    /// Whether [`Replica::load`] is worth calling.
    pub fn is_disk_bound(&self) -> bool {
        self.cache.backing.readers.is_disk_bound()
    }

    /// Starts to read those of the keys that a command would wait for the disk for, if there are any.
    pub fn load(self: &Arc<Self>, wanted: Vec<Wanted>, waker: &Waker) -> Option<Arc<Loading>> {
        let placed = wanted.into_iter().map(|wanted| (Position::of(&wanted.key), wanted));
        let cold: Vec<_> = placed
            .filter(|(position, Wanted { key, units })| !self.cache.is_in_memory(*position, key, units.iter()))
            .collect();
        let loading =
            (!cold.is_empty()).then(|| Arc::new(Loading { left: cold.len().into(), waker: waker.clone() }))?;
        for (position, Wanted { key, units }) in cold {
            let (replica, loading) = (self.clone(), loading.clone());
            self.cache.backing.readers.spawn(Box::new(move || {
                replica.cache.preload(position, &key, units.iter());
                if loading.left.fetch_sub(1, Ordering::AcqRel) == 1 {
                    loading.waker.wake_by_ref();
                }
            }));
        }
        Some(loading)
    }
}
