//! The threads that wait for the store's disk. They exist only while reads go there.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread::Builder;
use std::time::{Duration, Instant};

use cellmesh_replica::{Readers, Rows};
use parking_lot::{Condvar, Mutex, MutexGuard};

/// How long a thread waits for another read before it ends.
const THREAD_IDLE_TIME: Duration = Duration::from_secs(1);
/// How often to ask the kernel whether the process has read from a disk.
const LOOK_GAP_MS: u64 = 10;
/// For how long the store counts as bound by the disk for each 512 bytes read, and at most. A file system reads a page
/// of its own now and then, which must count for little.
const BOUND_MS_PER_BLOCK: u64 = 6;
const BOUND_MS_MAX: u64 = 2000;

type Read = Box<dyn FnOnce() + Send>;

pub(crate) struct ReaderPool {
    in_memory: Box<dyn Rows>,
    threads_max: usize,
    queue: Arc<Queue>,
    started: Instant,
    next_look_ms: AtomicU64,
    blocks_read: AtomicU64,
    disk_bound_until_ms: AtomicU64,
}

#[derive(Default)]
struct Queue {
    state: Mutex<QueueState>,
    filled: Condvar,
}

#[derive(Default)]
struct QueueState {
    reads: VecDeque<Read>,
    threads: usize,
}

impl Queue {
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

/// How many blocks of 512 bytes the process has read from disks, as opposed to the page cache.
fn blocks_read() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0) / 512
}

fn reader_thread() -> Builder {
    Builder::new().name("reader".into())
}

impl ReaderPool {
    pub fn new(in_memory: Box<dyn Rows>, threads_max: usize) -> Self {
        let (queue, next_look_ms, disk_bound_until_ms) = Default::default();
        let (started, blocks_read) = (Instant::now(), blocks_read().into());
        Self { in_memory, threads_max, queue, started, next_look_ms, blocks_read, disk_bound_until_ms }
    }
}

impl Readers for ReaderPool {
    fn is_disk_bound(&self) -> bool {
        let now_ms = self.started.elapsed().as_millis() as u64;
        if now_ms >= self.next_look_ms.load(Ordering::Relaxed) {
            self.next_look_ms.store(now_ms + LOOK_GAP_MS, Ordering::Relaxed);
            let blocks = blocks_read();
            let new_blocks = blocks.saturating_sub(self.blocks_read.fetch_max(blocks, Ordering::Relaxed));
            let left_ms = self.disk_bound_until_ms.load(Ordering::Relaxed).saturating_sub(now_ms);
            let left_ms = (left_ms + new_blocks * BOUND_MS_PER_BLOCK).min(BOUND_MS_MAX);
            self.disk_bound_until_ms.store(if left_ms > 0 { now_ms + left_ms } else { 0 }, Ordering::Relaxed);
        }
        now_ms < self.disk_bound_until_ms.load(Ordering::Relaxed)
    }

    fn in_memory(&self) -> &dyn Rows {
        &*self.in_memory
    }

    fn spawn(&self, read: Read) {
        let mut state = self.queue.state.lock();
        state.reads.push_back(read);
        if self.queue.filled.notify_one() || state.threads >= self.threads_max {
            return;
        }
        state.threads += 1;
        drop(state);
        let queue = self.queue.clone();
        if reader_thread().spawn(move || queue.work_off(THREAD_IDLE_TIME)).is_err() {
            self.queue.work_off(Duration::ZERO);
        }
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
            let _ = (1..count.min(self.threads_max))
                .try_for_each(|_| reader_thread().spawn_scoped(scope, work_off).map(drop));
            work_off();
        });
    }
}
