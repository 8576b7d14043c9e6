//! The threads that wait for the store's disk. They exist only while reads go there.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::Builder;
use std::time::{Duration, Instant};

use cellmesh_crdt::Blob;
use cellmesh_replica::{Readers, Rows, StorageError};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::waits::{Waits, read_bytes};

/// How long a thread waits for another read before it ends.
const THREAD_IDLE_TIME: Duration = Duration::from_secs(1);
/// So many files are written at once. More would only lengthen the log's syncs.
const WRITES_MAX: usize = 3;

type Read = Box<dyn FnOnce() + Send>;

pub(crate) struct ReaderPool {
    in_memory: Box<dyn Rows>,
    queue: Arc<Queue>,
    writes: Arc<Queue>,
    waits: Arc<Waits>,
}

struct Queue {
    threads_max: usize,
    state: Mutex<QueueState>,
    filled: Condvar,
}

#[derive(Default)]
struct QueueState {
    reads: VecDeque<Read>,
    threads: usize,
}

impl Queue {
    fn new(threads_max: usize) -> Arc<Self> {
        Arc::new(Self { threads_max, state: Mutex::default(), filled: Condvar::new() })
    }

    fn spawn(self: &Arc<Self>, read: Read) {
        let mut state = self.state.lock();
        state.reads.push_back(read);
        if self.filled.notify_one() || state.threads >= self.threads_max {
            return;
        }
        state.threads += 1;
        drop(state);
        let queue = self.clone();
        if reader_thread().spawn(move || queue.work_off(THREAD_IDLE_TIME)).is_err() {
            self.work_off(Duration::ZERO);
        }
    }

    fn work_off(&self, idle_time: Duration) {
        let mut state = self.state.lock();
        loop {
            self.filled.wait_while_for(&mut state, |state| state.reads.is_empty(), idle_time);
            let Some(read) = state.reads.pop_front() else { break };
            MutexGuard::unlocked(&mut state, read);
        }
        state.threads -= 1;
    }
}

fn reader_thread() -> Builder {
    Builder::new().name("reader".into())
}

impl ReaderPool {
    pub fn new(in_memory: Box<dyn Rows>, waits: Arc<Waits>, threads_max: usize) -> Self {
        Self { in_memory, queue: Queue::new(threads_max), writes: Queue::new(WRITES_MAX), waits }
    }
}

impl Readers for ReaderPool {
    fn is_disk_bound(&self) -> bool {
        self.waits.is_disk_bound()
    }

    fn in_memory(&self) -> &dyn Rows {
        &*self.in_memory
    }

    fn spawn(&self, read: Read) {
        self.queue.spawn(read);
    }

    fn spawn_write(&self, write: Read) {
        self.writes.spawn(write);
    }

    fn for_each(&self, count: usize, read: &(dyn Fn(usize) + Sync)) {
        let next = AtomicUsize::new(0);
        let work_off = || {
            std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
                .take_while(|index| *index < count)
                .for_each(read);
        };
        std::thread::scope(|scope| {
            // If the system has no more threads to give, those that there are do it all.
            let _ = (1..count.min(self.queue.threads_max))
                .try_for_each(|_| reader_thread().spawn_scoped(scope, work_off).map(drop));
            work_off();
        });
    }
}

/// Fewer reads are not worth waking a thread for.
const SHARE_KEYS_MIN: usize = 8;

type Values = Result<Vec<Option<Blob>>, StorageError>;

/// Reads many rows for a sweep or a merge. It has its own threads, so that no command's read waits behind those.
pub(crate) struct BulkReader {
    queue: Arc<Queue>,
    /// Whether the last rows came from the disk, and how much the process had read from disks by then.
    is_disk_bound: AtomicBool,
    read_bytes: AtomicU64,
}

impl BulkReader {
    pub fn new(threads_max: usize) -> Self {
        Self { queue: Queue::new(threads_max), is_disk_bound: false.into(), read_bytes: 0.into() }
    }

    /// Has `read` get all the rows on this thread, or on many if such reads have lately waited for the disk.
    pub fn read(&self, keys: Vec<Vec<u8>>, read: impl Fn(&[Vec<u8>]) -> Values + Send + Sync + 'static) -> Values {
        /// A row from the page cache takes less time, and one from the disk more bytes.
        const ROW_TIME: Duration = Duration::from_micros(30);
        const ROW_BYTES: u64 = 512;
        let count = keys.len();
        if count <= SHARE_KEYS_MIN {
            return if count == 0 { Ok(Vec::new()) } else { read(&keys) };
        }
        let (started, is_disk_bound) = (Instant::now(), self.is_disk_bound.load(Ordering::Relaxed));
        let values = if is_disk_bound { self.read_on_many(keys, read) } else { read(&keys) };
        // A read is also slow when its thread loses the processor, and more threads would only make that worse.
        if is_disk_bound || started.elapsed() > ROW_TIME * count as u32 {
            let bytes = read_bytes();
            let gain = bytes.saturating_sub(self.read_bytes.swap(bytes, Ordering::Relaxed));
            self.is_disk_bound.store(gain >= ROW_BYTES * count as u64, Ordering::Relaxed);
        }
        values
    }

    fn read_on_many(&self, keys: Vec<Vec<u8>>, read: impl Fn(&[Vec<u8>]) -> Values + Send + Sync + 'static) -> Values {
        let count = keys.len();
        let (shared, share_keys) = (Arc::new((keys, read)), count.div_ceil(self.queue.threads_max).max(SHARE_KEYS_MIN));
        let start_share = |first: usize| {
            let (shared, (tell, told)) = (shared.clone(), mpsc::sync_channel(1));
            let share = first..count.min(first + share_keys);
            self.queue.spawn(Box::new(move || _ = tell.send(shared.1(&shared.0[share]))));
            told
        };
        let mut values = Vec::with_capacity(count);
        for told in Vec::from_iter((0..count).step_by(share_keys).map(start_share)) {
            values.extend(told.recv().expect("a reader does not panic")?);
        }
        Ok(values)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_are_read_on_many_threads_keep_their_order_and_their_failure() {
        let reader = BulkReader::new(4);
        let keys = || Vec::from_iter((0..=255).map(|byte| vec![byte]));
        let copy = |keys: &[Vec<u8>]| Ok(keys.iter().map(|key| Some(Blob::new(key))).collect());
        assert_eq!(reader.read_on_many(keys(), copy), copy(&keys()));
        assert!(reader.queue.state.lock().threads > 0);
        let fail_last =
            move |keys: &[Vec<u8>]| if keys.contains(&vec![255]) { Err(StorageError::Full) } else { copy(keys) };
        assert_eq!(reader.read_on_many(keys(), fail_last), Err(StorageError::Full));
    }
}
