//! The threads that wait for the store's disk. They exist only while reads go there.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{Builder, Thread};
use std::time::{Duration, Instant};

use cellmesh_crdt::Blob;
use cellmesh_replica::{Readers, Rows, StorageError};
use parking_lot::{Mutex, MutexGuard};

use crate::impatient::InMemory;
use crate::waits::{Waits, read_bytes};

/// How long a thread waits for another read before it ends.
const THREAD_IDLE_TIME: Duration = Duration::from_secs(1);
/// So many files are written at once. More would only lengthen the log's syncs.
const WRITES_MAX: usize = 3;

type Read = Box<dyn FnOnce() + Send>;

pub(crate) struct ReaderPool {
    /// The rows as far as the page cache has them, and as far as the store itself does.
    in_memory: [InMemory; 2],
    queue: Arc<Queue>,
    writes: Arc<Queue>,
    waits: Arc<Waits>,
}

/// It calls one thread at a time, which calls the next if more reads wait. So quick reads share a thread, slow ones each get
/// their own, and few threads want a processor at once.
struct Queue {
    threads_max: usize,
    state: Mutex<QueueState>,
    /// The reads that wait or are under way.
    unfinished: AtomicUsize,
}

#[derive(Default)]
struct QueueState {
    reads: VecDeque<Read>,
    threads: usize,
    /// The threads that sleep. The last is called first, so that the others end.
    idle: Vec<Thread>,
    /// Whether a thread has been called, and has yet to look.
    has_called: bool,
}

impl Queue {
    fn new(threads_max: usize) -> Arc<Self> {
        Arc::new(Self { threads_max, state: Mutex::default(), unfinished: 0.into() })
    }

    fn is_full(&self) -> bool {
        self.unfinished.load(Ordering::Relaxed) >= self.threads_max
    }

    fn spawn(self: &Arc<Self>, read: Read) {
        self.unfinished.fetch_add(1, Ordering::Relaxed);
        let mut state = self.state.lock();
        state.reads.push_back(read);
        if !self.call(state) {
            self.state.lock().threads += 1;
            self.work_off(Duration::ZERO, false);
        }
    }

    /// Sees to it that a thread comes for the reads that wait. It fails if the system has no more to give.
    fn call(self: &Arc<Self>, mut state: MutexGuard<QueueState>) -> bool {
        if state.reads.is_empty() || state.has_called || (state.idle.is_empty() && state.threads >= self.threads_max) {
            return true;
        }
        state.has_called = true;
        if let Some(thread) = state.idle.pop() {
            drop(state);
            thread.unpark();
            return true;
        }
        state.threads += 1;
        drop(state);
        let queue = self.clone();
        let has_started = reader_thread().spawn(move || queue.work_off(THREAD_IDLE_TIME, true)).is_ok();
        if !has_started {
            let mut state = self.state.lock();
            (state.threads, state.has_called) = (state.threads - 1, false);
        }
        has_started
    }

    fn work_off(self: &Arc<Self>, idle_time: Duration, mut was_called: bool) {
        let (thread, mut has_slept) = (std::thread::current(), false);
        loop {
            let mut state = self.state.lock();
            if has_slept {
                let place = state.idle.iter().rposition(|it| it.id() == thread.id());
                was_called = place.map(|place| state.idle.remove(place)).is_none();
            }
            state.has_called &= !was_called;
            if let Some(read) = state.reads.pop_front() {
                // If none comes, this one does them all.
                self.call(state);
                read();
                self.unfinished.fetch_sub(1, Ordering::Relaxed);
                (was_called, has_slept) = (false, false);
            } else if has_slept && !was_called {
                state.threads -= 1;
                return;
            } else {
                state.idle.push(thread.clone());
                drop(state);
                std::thread::park_timeout(idle_time);
                has_slept = true;
            }
        }
    }
}

fn reader_thread() -> Builder {
    Builder::new().name("reader".into())
}

impl ReaderPool {
    pub fn new(in_memory: [InMemory; 2], waits: Arc<Waits>, threads_max: usize) -> Self {
        Self { in_memory, queue: Queue::new(threads_max), writes: Queue::new(WRITES_MAX), waits }
    }
}

impl Readers for ReaderPool {
    fn is_disk_bound(&self) -> bool {
        self.waits.is_disk_bound()
    }

    fn in_memory(&self) -> &dyn Rows {
        // Starting a read can itself wait, once the disk's own queue is full.
        &self.in_memory[usize::from(self.queue.is_full())]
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
    fn reads_that_wait_each_get_a_thread_and_none_is_left_behind() {
        let (queue, (tell, told)) = (Queue::new(8), mpsc::channel());
        for count in (1..=8).cycle().take(400) {
            let all = Arc::new(std::sync::Barrier::new(count));
            for (all, tell) in std::iter::repeat_n((all, tell.clone()), count) {
                queue.spawn(Box::new(move || _ = tell.send(all.wait())));
            }
            assert_eq!(told.iter().take(count).count(), count);
            assert!(queue.state.lock().threads <= 8);
        }
    }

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
