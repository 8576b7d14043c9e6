//! The threads that wait for the store's disk. They exist only while reads go there.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::Builder;
use std::time::Duration;

use cellmesh_replica::{Readers, Rows};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::waits::Waits;

/// How long a thread waits for another read before it ends.
const THREAD_IDLE_TIME: Duration = Duration::from_secs(1);

type Read = Box<dyn FnOnce() + Send>;

pub(crate) struct ReaderPool {
    in_memory: Box<dyn Rows>,
    threads_max: usize,
    queue: Arc<Queue>,
    waits: Arc<Waits>,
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

fn reader_thread() -> Builder {
    Builder::new().name("reader".into())
}

impl ReaderPool {
    pub fn new(in_memory: Box<dyn Rows>, waits: Arc<Waits>, threads_max: usize) -> Self {
        Self { in_memory, threads_max, queue: Arc::default(), waits }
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
